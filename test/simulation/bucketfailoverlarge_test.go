package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
)

// findSessionGroup returns the first hash and the leader of the partition of sessionID.
func (s *scenario) findSessionGroup(sessionID string) (firstHash uint64, leader *machine) {
	for _, view := range s.inspectGroups() {
		if view.id <= uint64(keyspace.HashSessionID(sessionID)) {
			firstHash, leader = view.id, view.findLeader().machine
		}
	}
	return firstHash, leader
}

// The replica of the bucket is current for all partitions of the nodes that flush.
func TestNodeWithoutOutdatedPartitionDetectsFailover(t *testing.T) {
	configure := func(s *settings) {
		s.FlushInterval, s.nodeCount, s.partitionCount, s.sessionCount = time.Second, 6, 6, 24
	}
	runScenario(t, configure, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(3 * time.Minute) // The splits and the maintenance publish their last manifests.
		original, replica := s.store.content, memstore.New()
		for key, data := range s.readObjects("") {
			s.requireSuccess(replica.Put(context.Background(), key, []byte(data)))
		}
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.requireFlush()
		s.sleep(5 * time.Second) // The nodes report to the controller.
		s.store.content = replica
		outdatedHash, _ := s.findSessionGroup(s.sessions[0].id)
		writeCount := 0
		for _, session := range s.sessions {
			if _, leader := s.findSessionGroup(session.id); leader.node.Host().GetGroup(outdatedHash) == nil {
				s.requireWrite(s.newAppend(session.id))
				writeCount++
			}
		}
		if writeCount == 0 {
			s.fail("every leader has a replica of partition %016x", outdatedHash)
		}
		s.sleep(10 * time.Second)
		s.store.content = original
		s.waitUntil("a flush", func() error { return s.flushSessions("", 1) })
		s.recordExport()
	})
}
