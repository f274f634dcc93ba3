package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The retry depends on the uncommitted write, so it waits, and its timeout does not fail the reads.
func TestReadWaitsForNoSync(t *testing.T) {
	runScenario(t, useUnfragmentedCommits, func(s *scenario) {
		g := s.selectGroup(0)
		version := g.readVersion()
		s.b.disk.SetStalled(true)
		s.c.disk.SetStalled(true)
		proposed, _ := g.proposeCommit()
		retry := g.newClient().submitWrites(s.a, 0, proposed.request)[0]
		s.pinnedMachine = s.a
		for round := 0; retry.outcome == nil; round++ {
			s.swapsReadPath = round%2 == 0
			page, err := s.readSession(&pb.ReadRequest{SessionId: s.sessions[0].id}, 1)
			if err != nil || page.Version != version {
				s.fail("a read returned version %d and the error %v, expected version %d",
					page.GetVersion(), err, version)
			}
			s.sleep(20 * time.Millisecond)
		}
		if retry.outcome.GetCommit() != nil {
			s.fail("the retry of an uncommitted write was acknowledged")
		}
		s.pinnedMachine = nil
		s.b.disk.SetStalled(false)
		s.c.disk.SetStalled(false)
	})
}

// A response that a follower sent before the read arrived shows nothing about the time of the read.
func TestDelayedHeartbeatResponseConfirmsNoLaterRead(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		g := s.selectGroup(0)
		var plainResponse, roundResponse func()
		g.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			if to != s.a || !hasType(message, raftpb.MsgHeartbeatResp) {
				return true
			}
			if len(message.Context) == 0 {
				plainResponse = g.deliverFrame
				return true
			}
			roundResponse = g.deliverFrame
			return false
		}
		successCount := 0
		startStat := func() {
			reader := g.newClient()
			reader.pinnedMachine, reader.timeout = s.a, 2*timeouts.Barrier
			g.main.Go(func() {
				if _, err := reader.statSession(s.sessions[0].id, 1); err == nil {
					successCount++
				}
			})
		}
		g.waitForState("a response to a periodic heartbeat", func() bool { return plainResponse != nil })
		startStat()
		g.waitForState("a response to the first round", func() bool { return roundResponse != nil })
		g.filter = excludeMachines(s.a)
		g.main.Go(func() {
			for g.filter != nil {
				plainResponse() // These duplicates keep A from stepping down.
				g.sleep(timeouts.TickInterval)
			}
		})
		s.pinnedMachine = g.waitForElection(s.b, s.c)
		s.commitToAllSessions()
		if !s.a.getReplica(g.groupID).IsLeading() {
			s.fail("A has stepped down before the second read")
		}
		startStat()
		s.sleep(10 * time.Millisecond)
		roundResponse()
		s.sleep(timeouts.Barrier)
		if successCount != 1 {
			s.fail("the replaced leader has answered %d reads, expected only the first", successCount)
		}
		g.filter, s.pinnedMachine = nil, nil
	})
}
