package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// scenario is a cluster of three nodes. It has one partition until the controller splits it after
// about 10 s. assignRoles makes a the leader of the first session.
type scenario struct {
	*client
	a, b, c *machine
}

// runScenario runs script and the final checks with several seeds, which vary the latencies and the
// order of tasks. configure, unless nil, changes the settings.
func runScenario(t *testing.T, configure func(*settings), script func(*scenario)) {
	runScenarioWithin(t, timeLimit, configure, script)
}

func runScenarioWithin(t *testing.T, limit time.Duration, configure func(*settings), script func(*scenario)) {
	t.Parallel()
	for offset := range max(1, *seedCount/20) {
		if _, err := runScriptWithin(limit, *firstSeed+offset, getLogOutput(), func(sim *simulatedCluster) {
			sim.settings.nodeCount, sim.settings.partitionCount, sim.settings.sessionCount = replicaCount, 1, 4
			sim.settings.BufferLimit, sim.settings.MemtableSize, sim.settings.largeMessageProbability = 64<<20, 1<<20, 0
			sim.settings.FlushInterval, sim.settings.EraseDeadline = time.Minute, 24*time.Hour
			sim.settings.DedupWindow, sim.settings.DeadNodeTimeout = time.Hour, time.Hour
			if configure != nil {
				configure(&sim.settings)
			}
			sim.startCluster()
			sim.sleep(3 * time.Second) // The leadership moves to its target.
			s := &scenario{client: sim.newClient()}
			s.timeout = time.Second
			s.assignRoles()
			script(s)
		}); err != nil {
			t.Fatal(err)
		}
	}
}

// useShortErasure makes compaction and garbage collection finish within seconds.
func useShortErasure(s *settings) { s.EraseDeadline = 10 * time.Second }

// useDiskCache makes the commits exceed the memory cache.
func useDiskCache(s *settings) {
	s.DiskCacheSize, s.MemoryCacheSize, s.largeMessageProbability = 16<<20, 64<<10, 1
}

func (s *scenario) assignRoles() {
	s.waitUntil("the repair of all groups", s.checkReplication)
	for _, view := range s.inspectGroups() {
		if view.id <= uint64(keyspace.HashSessionID(s.sessions[0].id)) {
			s.a = view.findLeader().machine
		}
	}
	followers := slices.DeleteFunc(s.getMembers(), func(m *machine) bool { return m == s.a })
	first := s.random.IntN(2)
	s.b, s.c = followers[first], followers[1-first]
}

func (s *scenario) requireWrite(request writeRequest) (response *pb.Response) {
	s.waitUntil("a write to "+request.getSessionID(), func() (err error) {
		response, err = s.writeSession(request, 1)
		return err
	})
	return response
}

func (s *scenario) commitToAllSessions() {
	for _, committed := range s.sessions {
		s.requireWrite(s.newAppend(committed.id))
	}
}

func (s *scenario) deleteSession(index int) {
	s.requireWrite(writeRequest{
		delete: &pb.DeleteRequest{SessionId: s.sessions[index].id, CommitId: s.generateCommitID()},
	})
}

func (s *scenario) requireFlush() {
	s.waitUntil("a flush", func() error { return s.flushSessions("", 1) })
	s.recordExport()
}

// probeEveryNode sends a read and a commit to each node. The history check verifies the answers.
func (s *scenario) probeEveryNode() (successCount int) {
	for _, s.pinnedMachine = range s.machines {
		_, readErr := s.readSession(&pb.ReadRequest{SessionId: s.sessions[0].id}, 1)
		_, writeErr := s.writeSession(s.newAppend(s.sessions[0].id), 1)
		if readErr == nil || writeErr == nil {
			successCount++
		}
	}
	s.pinnedMachine = nil
	return successCount
}

func (s *scenario) requireNoService(duration time.Duration) {
	for end := s.scheduler.Elapsed() + duration; s.scheduler.Elapsed() < end; s.sleep(pollInterval) {
		if s.probeEveryNode() > 0 {
			s.fail("a node served a request without a quorum of intact disks")
		}
	}
}

func (s *scenario) requireAbsence(key string) {
	s.waitUntil("the deletion of "+key, func() error {
		_, err := s.store.content.Get(context.Background(), key, 0, objstore.WholeObject)
		if !errors.Is(err, objstore.ErrNotFound) {
			return fmt.Errorf("get returned the error %w", err)
		}
		return nil
	})
}

// loseAllPower stops every machine at one instant, and restarts them.
func (s *scenario) loseAllPower() {
	for _, m := range s.machines {
		s.scheduler.AfterFunc(s.random.drawDuration(time.Millisecond, time.Second), m.holdDown(true))
	}
}
