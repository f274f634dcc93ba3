package objstore_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/objstore/s3test"
)

var externalURL = flag.String("store", "", "URL of an empty prefix for TestStoreContract")

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func startFakeStore(t testing.TB, options fakestore.Options) *fakestore.Server {
	s3test.SetCredentials(t)
	server, err := fakestore.Start(options)
	requireSuccess(t, err)
	t.Cleanup(server.Close)
	return server
}

func openStore(t testing.TB, url string, options objstore.Options) objstore.Store {
	store, err := objstore.Open(t.Context(), url, options)
	requireSuccess(t, err)
	return store
}

func listKeys(t *testing.T, store objstore.Store, prefix string) (keys []string) {
	requireSuccess(t, objstore.ListAll(t.Context(), store, prefix, func(object objstore.ObjectInfo) error {
		keys = append(keys, object.Key)
		return nil
	}))
	return keys
}

func TestStoreContract(t *testing.T) {
	startFake := func(t *testing.T, options fakestore.Options) string {
		return "s3://qcommit/a/b?endpoint=" + startFakeStore(t, options).Endpoint()
	}
	t.Run("memstore", func(t *testing.T) { checkStore(t, memstore.New()) })
	for name, startStore := range map[string]func(*testing.T) (storeURL string){
		"fakestore memory": func(t *testing.T) string { return startFake(t, fakestore.Options{}) },
		"fakestore disk": func(t *testing.T) string {
			return startFake(t, fakestore.Options{Directory: t.TempDir()})
		},
		"fakestore faults": func(t *testing.T) string {
			return startFake(t, fakestore.Options{Faults: fakestore.Faults{
				FailureRate: 0.02, LostResponseRate: 0.02, TruncatedGetRate: 0.05, DeleteKeyFailureRate: 0.02,
			}})
		},
		"external": func(t *testing.T) string {
			if *externalURL == "" {
				t.Skip("-store is not set")
			}
			return *externalURL
		},
		"versitygw": func(t *testing.T) string { return s3test.StartVersityGW(t) },
	} {
		t.Run(name, func(t *testing.T) {
			storeURL := startStore(t)
			checkStore(t, openStore(t, storeURL, objstore.Options{}))
			t.Run("copy", func(t *testing.T) { checkCopy(t, storeURL) })
		})
	}
}

func checkStore(t *testing.T, store objstore.Store) {
	t.Run("put and get", func(t *testing.T) { checkPutAndGet(t, store) })
	t.Run("errors", func(t *testing.T) { checkErrors(t, store) })
	t.Run("list and delete", func(t *testing.T) { checkListAndDelete(t, store) })
}

func checkCopy(t *testing.T, storeURL string) {
	const key = "copy/a b+c%2F&é"
	parsed, err := url.Parse(storeURL)
	requireSuccess(t, err)
	source := openStore(t, storeURL, objstore.Options{})
	target := openStore(t, parsed.JoinPath("target").String(), objstore.Options{})
	for _, size := range []int64{1, 3<<20 + 17} {
		expected := generateBytes(int(size))
		requireSuccess(t, source.Put(t.Context(), key, expected))
		requireSuccess(t, objstore.CopyObject(t.Context(), source, target, key, size))
		requireSuccess(t, source.Delete(t.Context(), []string{key}))
		if err := objstore.CopyObject(t.Context(), source, target, key, size); !errors.Is(err, objstore.ErrNotFound) {
			t.Errorf("missing source: error is %v, expected ErrNotFound", err)
		}
		actual, err := target.Get(t.Context(), key, 0, objstore.WholeObject)
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("size %d: the copy has %d bytes and error %v, expected the stored bytes", size, len(actual), err)
		}
	}
}

func checkPutAndGet(t *testing.T, store objstore.Store) {
	const key = "data/a b+c%2F&é"
	for _, size := range []int64{0, 1, 4096, 256 << 10, 3<<20 + 17, 5} {
		expected := generateBytes(int(size))
		buffer := slices.Clone(expected)
		requireSuccess(t, store.Put(t.Context(), key, buffer))
		clear(buffer)
		for _, bounds := range [][2]int64{
			{0, -1}, {0, size}, {size / 3, size / 2}, {size / 2, -1}, {size, 0}, {size - min(size, 1), min(size, 1)},
		} {
			offset, length := bounds[0], bounds[1]
			actual, err := store.Get(t.Context(), key, offset, length)
			if length == objstore.WholeObject {
				length = size - offset
			}
			if err != nil || !bytes.Equal(actual, expected[offset:offset+length]) {
				t.Fatalf("size %d, range %v: got %d bytes and error %v, expected the stored bytes",
					size, bounds, len(actual), err)
			}
		}
		objects, hasMore, err := store.List(t.Context(), "data/", "")
		if err != nil || hasMore || len(objects) != 1 || objects[0].Key != key || objects[0].Size != size {
			t.Fatalf("size %d: List = %v, %v, %v", size, objects, hasMore, err)
		}
	}
}

func checkErrors(t *testing.T, store objstore.Store) {
	requireSuccess(t, store.Put(t.Context(), "ten", generateBytes(10)))
	if _, err := store.Get(t.Context(), "missing", 0, 1); !errors.Is(err, objstore.ErrNotFound) {
		t.Errorf("missing key: error is %v, expected ErrNotFound", err)
	}
	for _, bounds := range [][2]int64{{0, 11}, {5, 6}, {10, 1}, {10, -1}, {20, 1}, {-1, 1}, {0, -2}, {1, 1<<63 - 1}} {
		if _, err := store.Get(t.Context(), "ten", bounds[0], bounds[1]); !errors.Is(err, objstore.ErrInvalidRange) {
			t.Errorf("range %v: error is %v, expected ErrInvalidRange", bounds, err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := store.Put(ctx, "canceled", nil); !errors.Is(err, context.Canceled) {
		t.Errorf("canceled Put: error is %v, expected context.Canceled", err)
	}
}

func checkListAndDelete(t *testing.T, store objstore.Store) {
	var keys []string
	for index := range 1010 {
		keys = append(keys, fmt.Sprintf("list/%d/%04d", index/500, index))
	}
	for _, key := range append([]string{"lisa", "listing"}, keys...) {
		requireSuccess(t, store.Put(t.Context(), key, []byte(key)))
	}
	if actual := listKeys(t, store, "list/"); !slices.Equal(actual, keys) {
		t.Fatalf("listed %d keys, expected the %d stored keys in order", len(actual), len(keys))
	}
	objects, hasMore, err := store.List(t.Context(), "list/2", keys[1007])
	if err != nil || hasMore || len(objects) != 2 || objects[0].Key != keys[1008] {
		t.Fatalf("List after %q = %v, %v, %v", keys[1007], objects, hasMore, err)
	}
	requireSuccess(t, store.Delete(t.Context(), nil))
	requireSuccess(t, store.Delete(t.Context(), append(keys[1:], "missing")))
	if actual := strings.Join(listKeys(t, store, "lis"), " "); actual != "lisa list/0/0000 listing" {
		t.Fatalf("keys after Delete: %s", actual)
	}
}
