package backup

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/objstore/s3test"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func newRetryingStore(store objstore.Store) objstore.Store {
	return &bucket.RetryingStore{
		Store: store, Runtime: sched.NewSystemRuntime(), Timeout: time.Hour, OnOutage: func(error) {},
	}
}

// openFailingStore returns an empty S3 store. A request fails with the HTTP status of selectStatus, unless that is 0.
func (f *fixture) openFailingStore(t *testing.T, selectStatus func(method, body string) int) objstore.Store {
	s3test.SetCredentials(t)
	server, err := fakestore.Start(fakestore.Options{})
	f.Check(err)
	t.Cleanup(server.Close)
	endpoint, err := url.Parse(server.Endpoint())
	f.Check(err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(strings.NewReader(string(body)))
		if status := selectStatus(request.Method, string(body)); status != 0 {
			http.Error(writer, "<Error><Code>Injected</Code></Error>", status)
			return
		}
		httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	store, err := objstore.Open(f.ctx, "s3://qcommit/backups?endpoint="+proxy.URL, objstore.Options{})
	f.Check(err)
	return newRetryingStore(store)
}

func TestBackupRefusesAPrefixWithAnUnconfirmedDelete(t *testing.T) {
	f := newFixture(t)
	var failureStatus atomic.Int64
	store := f.openFailingStore(t, func(method, body string) int {
		if method == http.MethodPost && strings.Contains(body, format.ObjectPrefix) {
			return int(failureStatus.Swap(0))
		}
		return 0
	})
	for _, status := range []int64{0, http.StatusGatewayTimeout} {
		_, err := CreateBackup(f.ctx, f.Store, store, CreateOptions{}, &Progress{})
		failureStatus.Store(status)
		f.Check(cmp.Or(err, DeleteRepository(f.ctx, store)))
	}
	_, err := CreateBackup(f.ctx, f.Store, store, CreateOptions{}, &Progress{})
	f.requireError(err, "can still delete objects")
}

func TestLateDeleteOfTheNewestBackupDamagesNoLaterOne(t *testing.T) {
	f := newFixture(t)
	f.createBackup()
	f.repository.advanceClock(time.Hour)
	flushSessions(f.Cluster)
	deletedID := f.createBackup().ID
	f.repository.advanceClock(time.Hour)
	f.Check(DeleteBackup(f.ctx, f.repository, deletedID))
	store := &delayingStore{Store: f.repository, putPrefix: recordPrefix}
	_, err := PruneBackups(f.ctx, store, PruneOptions{KeepCount: 1})
	f.Check(err)
	f.createBackup()
	for _, runCall := range store.lateCalls {
		f.Check(runCall(f.ctx))
	}
	f.requireRestore(LatestID, f.exportSessions(f.Store))
}

func TestLateDeleteOfAWorkersObjectsDamagesNoBackup(t *testing.T) {
	f := newFixture(t)
	f.createBackup()
	flushLargeRuns(f.Cluster, 1, 6)
	f.runBackup(f.Store, f.repository, workerOptions)
	store := &delayingStore{Store: f.repository, putPrefix: recordPrefix}
	_, err := PruneBackups(f.ctx, store, PruneOptions{KeepCount: 1})
	f.Check(err)
	f.createBackup()
	for _, runCall := range store.lateCalls {
		f.Check(runCall(f.ctx))
	}
	f.requireRestore(LatestID, f.exportSessions(f.Store))
}

func TestDuplicatePutInADeletedRepositoryBlocksNoBackup(t *testing.T) {
	for _, prefix := range []string{leasePrefix, acquiredPrefix, releasedPrefix, taskPrefix, format.ObjectPrefix} {
		f := newLargeFixture(t, 1, 6)
		lateObjects := memstore.New()
		store := interceptedStore{f.repository, func(key string, data []byte) ([]byte, error) {
			return data, lateObjects.Put(f.ctx, key, data)
		}}
		f.runBackup(f.Store, store, mainOptions)
		f.Check(DeleteRepository(f.ctx, store))
		for key, content := range f.readObjects(lateObjects) {
			if strings.HasPrefix(key, prefix) {
				f.Check(f.repository.Put(f.ctx, key, []byte(content)))
			}
		}
		// Another cluster uses the same object keys for different content.
		other := newLargeFixture(t, 2, 4)
		f.runBackup(other.Store, f.repository, mainOptions)
		f.requireRestore(LatestID, f.exportSessions(other.Store))
	}
}

func TestDuplicatePutListsNoPrunedBackup(t *testing.T) {
	for _, prefix := range []string{recordPrefix, catalogPrefix} {
		f := newFixture(t)
		f.createBackup()
		objects, keptID := f.readObjects(f.repository), f.createBackup().ID
		f.pruneBackups(PruneOptions{KeepCount: 1}, keptID)
		for key, content := range objects {
			if strings.HasPrefix(key, prefix) {
				f.Check(f.repository.Put(f.ctx, key, []byte(content)))
			}
		}
		f.pruneBackups(PruneOptions{KeepCount: 9}, keptID)
	}
}

func TestDuplicatePutListsNoBackupOfADeletedRepository(t *testing.T) {
	for _, prefix := range []string{recordPrefix, catalogPrefix} {
		f := newFixture(t)
		f.createBackup()
		objects := f.readObjects(f.repository)
		f.Check(DeleteRepository(f.ctx, f.repository))
		for key, content := range objects {
			if strings.HasPrefix(key, prefix) {
				f.Check(f.repository.Put(f.ctx, key, []byte(content)))
			}
		}
		f.pruneBackups(PruneOptions{KeepCount: 9}, f.createBackup().ID)
	}
}

// outageStore fails every PUT before endTime.
type outageStore struct {
	objstore.Store
	endTime time.Time
}

func (s outageStore) Put(ctx context.Context, key string, data []byte) error {
	if time.Now().Before(s.endTime) {
		return treetest.ErrInjected
	}
	return s.Store.Put(ctx, key, data)
}

func TestRestoreStoresItsLeaseAndNoteAfterAnOutage(t *testing.T) {
	f := newFixture(t)
	id := f.createBackup().ID
	synctest.Test(t, func(t *testing.T) {
		startOutage := func() objstore.Store {
			store := newRetryingStore(outageStore{f.repository, time.Now().Add(time.Minute)})
			f.Check(requireRepository(t.Context(), store)) // Only a store that has answered is retried.
			return store
		}
		release, err := AcquireRestoreLease(t.Context(), startOutage(), id, false)
		if err != nil {
			t.Fatal(err)
		}
		defer release()
		if DeleteBackup(t.Context(), f.repository, id) == nil {
			t.Error("the backup was deleted during its restore")
		}
		if err := RecordRestore(t.Context(), startOutage(), id); err != nil {
			t.Error(err)
		}
	})
}

func TestReadOnlyRestoreMustOmitItsLeaseExplicitly(t *testing.T) {
	f := newFixture(t)
	var isReadOnly atomic.Bool
	store := f.openFailingStore(t, func(method, _ string) int {
		if isReadOnly.Load() && method != http.MethodGet {
			return http.StatusForbidden
		}
		return 0
	})
	_, err := CreateBackup(f.ctx, f.Store, store, CreateOptions{}, &Progress{})
	f.Check(err)
	isReadOnly.Store(true)
	repository := newRetryingStore(store.(*bucket.RetryingStore).Store)
	_, err = RestoreCluster(f.ctx, repository, memstore.New(), LatestID, RestoreOptions{}, &Progress{})
	f.requireError(err, "--without-lease")
	_, err = RestoreCluster(f.ctx, repository, memstore.New(), LatestID, RestoreOptions{OmitsLease: true}, &Progress{})
	f.Check(err)
}
