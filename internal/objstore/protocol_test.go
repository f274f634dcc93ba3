package objstore_test

import (
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
)

const gatewayPage = "<html><code>NoSuchKey</code><body>Down for maintenance</body></html>"

func writeStoreError(writer http.ResponseWriter, status int, code string) {
	http.Error(writer, "<Error><Code>"+code+"</Code></Error>", status)
}

func TestGatewayResponseIsNeverAResult(t *testing.T) {
	newHandler := func(status int, contentType, body string) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", contentType)
			writer.WriteHeader(status)
			fmt.Fprint(writer, body)
		}
	}
	newFileHandler := func(name, content string) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("ETag", `"5f3a-44"`)
			http.ServeContent(writer, request, name, time.Time{}, strings.NewReader(content))
		}
	}
	var calls sync.WaitGroup
	for name, handle := range map[string]http.HandlerFunc{
		"HTML with 200":      newHandler(http.StatusOK, "text/html", gatewayPage),
		"HTML with 404":      newHandler(http.StatusNotFound, "text/html; charset=utf-8", gatewayPage),
		"HTML as plain text": newHandler(http.StatusOK, "text/plain", gatewayPage),
		"JSON with 200":      newHandler(http.StatusOK, "application/json", `{"status":"maintenance"}`),
		"empty with 200":     newHandler(http.StatusOK, "text/html", ""),
		"empty with 204":     newHandler(http.StatusNoContent, "", ""),
		"empty with 404":     newHandler(http.StatusNotFound, "", ""),
		"static HTML file":   newFileHandler("index.html", gatewayPage),
	} {
		store, _ := openMockStore(t, objstore.Options{},
			func(_ int64, writer http.ResponseWriter, request *http.Request) {
				clear(writer.Header())
				handle(writer, request)
			})
		get := func(length int64) error {
			_, err := store.Get(t.Context(), "key", 0, length)
			return err
		}
		for operation, call := range map[string]func() error{
			"put":       func() error { return store.Put(t.Context(), "key", []byte("value")) },
			"get":       func() error { return get(objstore.WholeObject) },
			"get range": func() error { return get(4) },
			"list":      func() error { return objstore.ListAll(t.Context(), store, "", nil) },
			"delete":    func() error { return store.Delete(t.Context(), []string{"key"}) },
		} {
			calls.Go(func() {
				err := call()
				if err == nil || errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrInvalidRange) {
					t.Errorf("%s, %s: error is %v, expected a store failure", name, operation, err)
				}
			})
		}
	}
	calls.Wait()
}

// serveWithMD5 responds like a store that verifies Content-MD5 and knows no other checksum.
func serveWithMD5(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	digest := md5.Sum(body)
	writer.Header().Del(checksumHeader)
	writer.Header().Set("ETag", fmt.Sprintf(`"%x"`, digest))
	checksum := request.Header.Get("Content-MD5")
	isDelete := request.Method == http.MethodPost
	if (isDelete || checksum != "") && checksum != base64.StdEncoding.EncodeToString(digest[:]) {
		writeStoreError(writer, http.StatusBadRequest, "MissingContentMD5")
	} else if isDelete {
		fmt.Fprint(writer, "<DeleteResult><Deleted><Key>key</Key></Deleted></DeleteResult>")
	}
}

func TestStoreWithoutCRC32CGetsMD5(t *testing.T) {
	for code, status := range map[string]int{
		"NotImplemented": 501, "ExcessHeaderValues": 400, "SignatureDoesNotMatch": 403, "ignored header": 200,
	} {
		store, requestCount := openMockStore(t, objstore.Options{},
			func(_ int64, writer http.ResponseWriter, request *http.Request) {
				signature := request.Header.Get("Authorization")
				switch {
				case strings.Contains(signature, "accept-encoding"):
					writeStoreError(writer, http.StatusForbidden, "SignatureDoesNotMatch")
				case strings.Contains(signature, "checksum") && status != http.StatusOK:
					writeStoreError(writer, status, code)
				default:
					serveWithMD5(writer, request)
				}
			})
		for range 3 {
			requireSuccess(t, store.Put(t.Context(), "key", []byte("value")))
		}
		requireSuccess(t, store.Delete(t.Context(), []string{"key"}))
		if requestCount.Load() != 5 {
			t.Errorf("%s: got %d requests, expected 4 and one retry", code, requestCount.Load())
		}
	}
}

func TestOpaqueETagCountsOnlyIfTheObjectHasIt(t *testing.T) {
	heads := []struct{ etag, size string }{{`"older"`, "5"}, {`"mock"`, "4"}, {`"mock"`, "5"}}
	store, requestCount := openMockStore(t, objstore.Options{},
		func(number int64, writer http.ResponseWriter, request *http.Request) {
			writer.Header().Del(checksumHeader)
			if request.Method == http.MethodHead {
				writer.Header().Set("ETag", heads[number/2-1].etag)
				writer.Header().Set("Content-Length", heads[number/2-1].size)
			}
		})
	requireSuccess(t, store.Put(t.Context(), "key", []byte("value")))
	if requestCount.Load() != 7 {
		t.Errorf("got %d requests, expected a PUT with CRC-32C and 3 pairs of PUT and HEAD", requestCount.Load())
	}
}

func TestUploadWithWrongConfirmedChecksumIsRetried(t *testing.T) {
	store, requestCount := openMockStore(t, objstore.Options{},
		func(number int64, writer http.ResponseWriter, _ *http.Request) {
			if number == 1 {
				writer.Header().Set(checksumHeader, "AAAAAA==")
			}
		})
	requireSuccess(t, store.Put(t.Context(), "key", []byte("value")))
	if requestCount.Load() != 2 {
		t.Errorf("got %d requests, expected 2", requestCount.Load())
	}
}

func TestOnlyTheVersionIDOfAGetShowsVersioning(t *testing.T) {
	for method, expected := range map[string]bool{http.MethodPut: false, http.MethodGet: true} {
		health := new(objstore.Health)
		store, _ := openMockStore(t, objstore.Options{Health: health},
			func(_ int64, writer http.ResponseWriter, request *http.Request) {
				if request.Method == method {
					writer.Header().Set("X-Amz-Version-Id", "version-1")
				}
			})
		putError := store.Put(t.Context(), "key", []byte("value"))
		_, getError := store.Get(t.Context(), "key", 0, objstore.WholeObject)
		if err := errors.Join(putError, getError); err != nil || health.HasVersioning() != expected {
			t.Errorf("%s: HasVersioning = %t with the error %v; expected %t",
				method, health.HasVersioning(), err, expected)
		}
	}
}
