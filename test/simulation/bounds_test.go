package simulation

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// oversizedEntrySize is that of a manifest edit with a million keys.
const oversizedEntrySize = 72_000_000

// editStoppedLog calls edit with the log of a machine that is down.
func (m *machine) editStoppedLog(edit func(*logstore.Store)) error {
	process := m.sim.scheduler.NewProcess("log editor")
	defer process.Kill()
	store, err := logstore.Open(logstore.Options{
		FS: m.disk.Mount(), Runtime: process, SegmentSize: m.sim.settings.SegmentSize,
	})
	if err != nil {
		return err
	}
	edit(store)
	return store.Close()
}

// appendToStoppedLog adds uncommitted entries to the first partition's log on a machine that is down.
func (m *machine) appendToStoppedLog(contents ...[]byte) error {
	return m.editStoppedLog(func(store *logstore.Store) {
		log := store.Groups()[0]
		index, _ := log.LastIndex()
		term, _ := log.Term(index)
		for _, data := range contents {
			index++
			log.Append(nil, []*raftpb.Entry{{Term: new(term), Index: new(index), Data: data}})
		}
	})
}

// With C down, only A can be elected, because its log is the longest.
func TestPartitionRecoversFromAnEntryThatNoPeerCanReceive(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.commitToAllSessions()
		releaseC := s.c.holdDown(false)
		s.sleep(exclusionDelay)
		releaseA, releaseB := s.a.holdDown(false), s.b.holdDown(false)
		sealEntry := []byte{1, 2}
		if err := s.a.appendToStoppedLog(make([]byte, oversizedEntrySize), sealEntry); err != nil {
			s.fail("append the entries: %w", err)
		}
		releaseA()
		releaseB()
		s.commitToAllSessions()
		releaseC()
		s.loseAllPower()
		s.commitToAllSessions()
	})
}

func TestOversizedProposalIsRefused(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		s.a.node.Host().Post(func() {
			leader := s.a.getReplica(0)
			if _, isAccepted := leader.Propose(make([]byte, oversizedEntrySize)); isAccepted || !leader.CanPropose() {
				s.fail("isAccepted is %t and CanPropose %t, expected a leader's refusal",
					isAccepted, leader.CanPropose())
			}
		})
		s.commitToAllSessions()
	})
}

func TestFlushWaitsUntilAFullManifestHasShrunk(t *testing.T) {
	runScenario(t, func(s *settings) {
		s.Layout.ManifestSizeLimit, s.FlushInterval, s.DedupWindow = 2000, 500*time.Millisecond, 90*time.Second
	}, func(s *scenario) {
		for range 80 {
			s.commitToAllSessions()
			s.sleep(time.Second)
		}
		status, err := s.getStatus(s.a)
		if err != nil || !strings.Contains(status.String(), "has reached its limit of 2000") {
			s.fail("the status %v does not name the limit of the manifest: %w", status, err)
		}
		s.requireFlush()
	})
}

func TestBurstOfWritesIsDividedIntoEntriesAndFlushes(t *testing.T) {
	const messageSize, maxEntrySize = 16 << 10, 257 << 10
	runScenario(t, func(s *settings) {
		s.FragmentSize, s.MemtableSize = 128<<10, 128<<10
	}, func(s *scenario) {
		s.waitForInitialSplits()
		g, largestSize, indexKeys := s.selectGroup(0), 0, map[string]bool{}
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool {
			for _, entry := range message.Entries {
				largestSize = max(largestSize, len(entry.Data))
			}
			return true
		}
		s.store.intercept = func(call storeCall) storeOutcome {
			if !call.isPut(format.ObjectPrefix+"0000000000000000") || !strings.HasSuffix(call.key, ".index0") {
				return storeOutcome{}
			}
			indexKeys[call.key] = true
			return storeOutcome{effectDelay: time.Second, responseDelay: 12 * time.Second}
		}
		content, requests := rand.NewChaCha8([32]byte{}), make([]writeRequest, 30*maxEntrySize/messageSize)
		for index := range requests {
			message := make([]byte, messageSize)
			_, _ = content.Read(message) // It never fails.
			requests[index] = s.newAppend(s.sessions[0].id)
			requests[index].commit.Messages = append(requests[index].commit.Messages, message)
		}
		s.submitWrites(s.a, 0, requests...)
		s.sleep(10 * time.Second)
		if largestSize < maxEntrySize/2 || largestSize > maxEntrySize || len(indexKeys) == 0 || len(indexKeys) > 3 {
			s.fail("the largest entry has %d bytes and %d flushes run, expected about %d and 1 to 3",
				largestSize, len(indexKeys), maxEntrySize)
		}
		s.store.intercept = nil
	})
}
