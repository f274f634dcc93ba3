package simulation

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// oversizedEntrySize is that of a manifest edit with a million keys.
const oversizedEntrySize = 72_000_000

// appendToStoppedLog adds uncommitted entries to the first partition's log on a machine that is down.
func (m *machine) appendToStoppedLog(contents ...[]byte) error {
	process := m.sim.scheduler.NewProcess("log editor")
	defer process.Kill()
	store, err := logstore.Open(logstore.Options{
		FS: m.disk.Mount(), Runtime: process, SegmentSize: m.sim.settings.SegmentSize,
	})
	if err != nil {
		return err
	}
	log := store.Groups()[0]
	index, _ := log.LastIndex()
	term, _ := log.Term(index)
	for _, data := range contents {
		index++
		log.Append(nil, []*raftpb.Entry{{Term: new(term), Index: new(index), Data: data}})
	}
	return store.Close()
}

// With C down, only A can be elected, because its log is the longest.
func TestPartitionRecoversFromAnEntryThatNoPeerCanReceive(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		releaseA, releaseB, releaseC := s.a.holdDown(false), s.b.holdDown(false), s.c.holdDown(false)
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
