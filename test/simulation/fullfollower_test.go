package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// C becomes full when it has the whole sealed log, so it needs no snapshot afterwards.
func TestFullFollowerOfIdlePartitionCatchesUp(t *testing.T) {
	runScenario(t, useThreePartitions, func(s *scenario) {
		s.store.outageCount++
		s.requireWrite(s.newAppend(s.sessions[0].id))
		_ = s.flushSessions("", 1) // It only seals the memtable.
		isFull := true
		s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
			if route.from == s.c.address && isFull {
				frame.BufferFill = 1.1
			}
			for _, message := range frame.Messages {
				if route.to == s.c.address && hasType(message, raftpb.MsgApp) && len(message.Entries) > 0 {
					isFull = false
				}
			}
			return true
		}
		s.sleep(2 * time.Second)
		s.store.outageCount--
		s.requireFlush()
		s.sleep(2 * time.Second)
		s.waitUntil("the catch-up of the full follower", s.checkReplication)
		s.network.filterFrame = nil
	})
}
