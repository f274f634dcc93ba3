package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
)

// The replica of the bucket lacks one flush of one partition, and no node restarts.
func TestFailoverToOutdatedBucketLosesNoCommit(t *testing.T) {
	configure := func(s *settings) { s.FlushInterval, s.partitionCount, s.sessionCount = time.Second, 4, 12 }
	runScenario(t, configure, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(2 * time.Minute) // The maintenance publishes its last manifests.
		original, replica := s.store.content, memstore.New()
		for key, data := range s.readObjects("") {
			s.requireSuccess(replica.Put(context.Background(), key, []byte(data)))
		}
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.requireFlush()
		s.sleep(time.Second)
		s.store.content = replica
		for _, session := range s.sessions {
			// The outdated partition stays idle, so it does not detect the gap.
			if keyspace.HashSessionID(session.id)>>63 != keyspace.HashSessionID(s.sessions[0].id)>>63 {
				s.requireWrite(s.newAppend(session.id))
			}
		}
		s.sleep(10 * time.Second)
		s.store.content = original
		s.waitUntil("a flush", func() error { return s.flushSessions("", 1) })
		s.recordExport()
	})
}
