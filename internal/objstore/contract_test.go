package objstore_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/url"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/contract"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/objstore/s3test"
)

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
	for _, requirement := range contract.Requirements {
		t.Run(requirement.Name, func(t *testing.T) { requireSuccess(t, requirement.Check(t.Context(), store)) })
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := store.Put(ctx, "canceled", nil); !errors.Is(err, context.Canceled) {
		t.Errorf("canceled Put: error is %v, expected context.Canceled", err)
	}
}

func checkCopy(t *testing.T, storeURL string) {
	parsed, err := url.Parse(storeURL)
	requireSuccess(t, err)
	source := openStore(t, storeURL, objstore.Options{})
	target := openStore(t, parsed.JoinPath("target").String(), objstore.Options{})
	requireSuccess(t, contract.CheckCopy(t.Context(), source, target))
}
