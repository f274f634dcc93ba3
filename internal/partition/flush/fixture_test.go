package flush

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
)

// newTestFlusher returns the flusher of a node that leads two of its three partitions, and whose buffer has fill.
func newTestFlusher(flushInterval time.Duration, fill float64) *flusher {
	const limit = 4 << 30
	runtime := sched.NewSystemRuntime()
	node := replica.NewNode(context.Background(), replica.Options{
		Runtime: runtime, Scheduler: pacing.NewScheduler(runtime), FlushInterval: flushInterval,
		MemtableSize: 32 << 20, BufferLimit: limit, ResidentLimit: limit,
		Settings: clustersettings.NewCurrent(clustersettings.GetDefaults()),
	}, limit)
	node.ReplicaCount.Store(3)
	node.LeaderCount.Store(2)
	node.Budget.AddBytes(int64(fill*limit), 0, true)
	node.Budget.Update(0, 1)
	state := &replica.State{
		Node: node, Host: &shard.Loop{}, Group: &replication.Group{}, Manifest: &formatpb.Manifest{},
	}
	r := (&Service{node: node}).NewReplica(nil, state, nil)
	r.StartTerm(nil)
	return r.flusher
}
