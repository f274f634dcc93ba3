package simulation

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/shard"
)

// drawShardCount is called for each start of a process, so nodes differ and a restart moves replicas between shards.
func (sim *simulatedCluster) drawShardCount() int {
	if sim.settings.ShardCount != 0 {
		return sim.settings.ShardCount
	}
	if sim.settings.capacityDivisor != 0 {
		return 1 // The scenarios at peak load model one core per node, for which this is the default.
	}
	return drawElement(sim.random, 1, 2, 2, 3, 5)
}

// stallShard lets one event loop fall behind the others of its node, whose iterations otherwise take no time.
func (sim *simulatedCluster) stallShard(target *machine) {
	if target.node == nil {
		return
	}
	duration := sim.drawFaultDuration()
	target.stallLoop(drawElement(sim.random, target.node.Host().Loops()...), duration)
	sim.sleep(duration)
}

func (m *machine) stallLoop(loop *shard.Loop, duration time.Duration) {
	process := m.process
	loop.Post(func() { _ = sched.Sleep(context.Background(), process, duration) }) // The context never ends.
}
