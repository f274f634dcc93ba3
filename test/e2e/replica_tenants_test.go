package e2e

import (
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

func TestLastCompleteKeepsHoldsBeforeABatchWithoutItsSnapshot(t *testing.T) {
	t.Parallel()
	f := startCluster(t, devcluster.Options{InitArguments: []string{"--partitions=1"}})
	f.commitMessages("t/1", "held")
	_, err := f.client.SetPolicy(f.ctx, &client.SetPolicyRequest{Prefix: "t/", Hold: new(true)})
	requireNoError(t, err)
	f.flushAll()
	f.KillNodes()
	store, _ := f.listStoreKeys()
	table, err := bucket.ReadTenantTable(f.ctx, store)
	requireNoError(t, err)
	laterBatch := tenanttable.NewBatch(table.GetVersion()+1, table.GetVersion()+2, nil)
	requireNoError(t, bucket.WriteTenantBatch(f.ctx, sched.NewSystemRuntime(), store, laterBatch))

	f.requireInitRefusal(f.StoreURL, "the store is incomplete", "--restore")
	restored := startCluster(t, devcluster.Options{
		StoreURL: f.StoreURL, InitArguments: []string{"--restore", "--last-complete"},
	})
	_, err = restored.client.Delete(f.ctx, &client.DeleteRequest{SessionId: "t/1"})
	requireError(t, err, client.ErrPermissionDenied)
}
