package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
)

// backUpUnobserved copies B's disk. Until rollBack restores the copy, neither the bucket nor C
// learns a newer position of B.
// All PUTs fail until the script resets the store's intercept.
func (g *groupScenario) backUpUnobserved() (rollBack func()) {
	g.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.method == "put"} }
	g.isLinkDown = func(from, to *machine) bool { return from == g.b && to == g.c }
	backup := g.b.disk.Clone()
	return func() {
		g.b.replaceDisk(backup)
		g.isLinkDown = nil
	}
}

func (g *groupScenario) waitForRejoinCheck(m *machine) {
	g.waitForState("the rejoin of "+m.address, func() bool {
		replica := m.getReplica(g.groupID)
		return replica != nil && replica.GetStatus().WaitReason == ""
	})
}

// isCampaignMessage reports whether message belongs to an attempt of candidate to get B's vote.
func (g *groupScenario) isCampaignMessage(candidate, from, to *machine, message *rpb.RaftMessage) bool {
	if hasType(message, raftpb.MsgPreVote, raftpb.MsgVote) {
		return from == candidate && to == g.b
	}
	return hasType(message, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp)
}

// B's rollback erases its vote for A, and A loses its only entry of that term, so no vote bound stops C.
func TestOldDiskDoesNotVoteTwiceInOneTerm(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		g := s.selectGroup(0)
		rollBack := g.backUpUnobserved()
		g.filter = loseAllMessages
		g.waitForState("the leader's resignation", func() bool { return !s.a.getReplica(0).IsElected() })
		g.filter = func(from, to *machine, message *rpb.RaftMessage) bool {
			if !hasType(message, raftpb.MsgVoteResp) {
				return g.isCampaignMessage(s.a, from, to, message)
			}
			// A's disk stalls after the sync of its own vote, and before its election.
			host, deliverVote := s.a.node.Host(), g.deliverFrame
			host.Post(func() {
				host.AfterSync(func() {
					s.a.disk.SetStalled(true)
					deliverVote()
				})
			})
			return false
		}
		term := g.waitForElection(s.a).getReplica(0).Term()
		g.filter = func(from, to *machine, message *rpb.RaftMessage) bool {
			return g.isCampaignMessage(s.c, from, to, message)
		}
		s.a.holdDown(true)()
		s.a.disk.SetStalled(false)
		rollBack()
		if g.waitForElection(s.c).getReplica(0).Term() == term {
			s.fail("term %d has the leaders %s and %s", term, s.a.address, s.c.address)
		}
		g.filter, s.store.intercept = nil, nil
	})
}

// B's response to an append arrives after B has lost the entry and has passed the rejoin check.
func TestResponseFromEarlierBootDoesNotCommit(t *testing.T) {
	t.Run("new boot in contact", func(t *testing.T) { checkResponseFromEarlierBoot(t, false) })
	t.Run("new boot silent", func(t *testing.T) { checkResponseFromEarlierBoot(t, true) })
}

func checkResponseFromEarlierBoot(t *testing.T, isNewBootSilent bool) {
	runScenario(t, useUnfragmentedCommits, func(s *scenario) {
		g := s.selectGroup(0)
		rollBack := g.backUpUnobserved()
		g.isLinkDown = func(from, _ *machine) bool { return from == s.b }
		var deliverResponse func()
		g.filter = func(from, to *machine, message *rpb.RaftMessage) bool {
			if from == s.b && hasType(message, raftpb.MsgAppResp) && message.Index > g.getLastIndex(s.c) {
				deliverResponse = g.deliverFrame
			}
			return !hasType(message, raftpb.MsgApp) || to == s.b && deliverResponse == nil
		}
		proposed, _ := g.proposeCommit()
		g.waitForState("the response to the append", func() bool { return deliverResponse != nil })
		rollBack()
		g.waitForRejoinCheck(s.b)
		if isNewBootSilent {
			g.isLinkDown = func(from, _ *machine) bool { return from == s.b }
			s.a.endpoint.handlers[transport.Replication].HandleDisconnect(s.b.address)
			defer func() { g.isLinkDown = nil }()
		}
		if proposed.hasLeaderResponse {
			s.fail("the leader answered before the delayed response arrived")
		}
		s.b.mayRetire = true // The position in the delayed frame reveals the rollback.
		deliverResponse()
		s.sleep(time.Second)
		if proposed.outcome.GetCommit() != nil {
			s.fail("a commit was acknowledged while only the leader's disk had it")
		}
		g.filter, s.store.intercept = nil, nil
	})
}

// B's backup predates a split, so B creates the right half a second time, without its commits.
func TestOldDiskDoesNotElectShorterLogInRepeatedSplit(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		const rightHalfID = 1 << 63
		g := s.selectGroup(rightHalfID)
		s.requireFlush()
		s.sleep(time.Second)
		rollBack := g.backUpUnobserved()
		g.filter = excludeMachines(s.c)
		s.a.node.Host().Post(func() { s.a.node.Partitions().RequestSplit(0, 0) })
		g.waitForRejoinCheck(s.c)
		s.commitToAllSessions()
		g.filter = excludeMachines(s.a)
		s.a.holdDown(true)()
		rollBack()
		g.waitForRejoinCheck(s.b)
		if g.getLastIndex(s.b) == 0 {
			s.fail("B skipped the split through a snapshot, expected that it applies the entry again")
		}
		s.requireNoService(5 * time.Second)
		g.filter, s.store.intercept = nil, nil
	})
}

// B passes the rejoin check with C while A, the only node that has observed a later position of B, is silent.
func TestOldDiskFormsNoQuorumWithUncheckedPeer(t *testing.T) {
	runExclusionScenario(t, func(s *groupScenario) {
		s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
			if route.to == s.c.address {
				frame.Position.Sequence = 0
			}
			return route.from != s.a.address
		}
		s.requireExclusionRecords(true, s.b, s.c)
		backup := s.b.disk.Clone()
		s.commitToAllSessions()
		s.sleep(2 * time.Second)
		s.b.replaceDisk(backup)
		s.commitToAllSessions()
		s.sleep(time.Second)
		release := s.c.holdDown(false)
		s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
			if route.from == s.a.address {
				frame.Reports = nil
			}
			return true
		}
		s.requireNoService(10 * time.Second)
		s.b.mayRetire = true
		s.network.filterFrame, s.store.intercept = nil, nil
		release()
		s.waitForState("the retirement of "+s.b.address, func() bool { return !s.b.mayRetire })
	})
}
