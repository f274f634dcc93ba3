package objstore_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"

	"github.com/qcommit/qcommit/internal/objstore"
)

// A transient 400 must not count as the refusal of the CRC-32C header, after which a process would only use MD5.
func TestTransientCodesAreRetriedWithTheSameChecksum(t *testing.T) {
	statuses := map[string]int{
		"ClientDisconnect": 400, "ExpiredRequest": 400, "KMS.ThrottlingException": 400, "RequestTimeoutException": 400,
		"TooManyRequests": 429, "TemporaryRedirect": 307, "Unauthorized": 401, "InvalidSecurity": 403,
	}
	for code := range retry.DefaultThrottleErrorCodes {
		statuses[code] = http.StatusBadRequest
	}
	for code, status := range statuses {
		store, _ := openMockStore(t, objstore.Options{},
			func(number int64, writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				switch {
				case number%2 == 1:
					writeStoreError(writer, status, code)
				case request.Header.Get("Content-MD5") != "":
					t.Errorf("%s: the retry has Content-MD5, expected CRC-32C", code)
				}
			})
		if _, err := store.Get(t.Context(), "key", 0, objstore.WholeObject); err != nil {
			t.Errorf("%s: %v", code, err)
		} else if err := store.Put(t.Context(), "key", []byte("value")); err != nil {
			t.Errorf("%s: %v", code, err)
		}
	}
}

func TestRetryIsSignedWithTheClockOfTheStore(t *testing.T) {
	store, _ := openMockStore(t, objstore.Options{}, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		storeTime := time.Now().Add(time.Hour).UTC()
		writer.Header().Set("Date", storeTime.Format(http.TimeFormat))
		signingTime, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
		if err != nil || storeTime.Sub(signingTime).Abs() > 15*time.Minute {
			writeStoreError(writer, http.StatusForbidden, "RequestTimeTooSkewed")
		}
	})
	requireSuccess(t, store.Put(t.Context(), "key", []byte("value")))
}

func TestRetryWaitsForTheRequestedDelay(t *testing.T) {
	store, _ := openMockStore(t, objstore.Options{}, func(number int64, writer http.ResponseWriter, _ *http.Request) {
		if number == 1 {
			writer.Header().Set("X-Amz-Retry-After", "300")
			writeStoreError(writer, http.StatusServiceUnavailable, "SlowDown")
		}
	})
	startTime := time.Now()
	requireSuccess(t, store.Put(t.Context(), "key", nil))
	if elapsed := time.Since(startTime); elapsed < 300*time.Millisecond {
		t.Errorf("the retry was sent after %v, expected at least 300ms", elapsed)
	}
}
