package replication

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/replication/rejoin"
)

// logEnd identifies the last entry of a log.
type logEnd struct{ term, index uint64 }

func (e logEnd) toRejoinLogEnd() rejoin.LogEnd[uint64] {
	return rejoin.LogEnd[uint64]{Term: e.term, Index: e.index}
}

// RejoinCheck supplies package rejoin with reports and timeouts.
type RejoinCheck struct {
	rejoin.Check[uint64]
	*replicaState
	host    nodeView
	options *Options
	group   interface{ getLogEnd() logEnd }

	// isNewReplica is true if no earlier boot of the node can have had this replica.
	isNewReplica    bool
	isLogUnverified bool
	evidence        []*reporterEvidence

	// announcedVoterIDs is that field of the metadata when the replica was loaded.
	announcedVoterIDs []uint64
	// excludedAtStartID is the replica that the record on the disk excluded when this one was loaded, or 0.
	excludedAtStartID    uint64
	verificationLossTime time.Duration

	closedAt  time.Duration
	startWait startWait
	reports   map[uint64]voterReport // by replica ID
	// reportMembership is the known membership to which the reports belong.
	reportMembership *rpb.Membership
	// replicaIDs holds, by node ID, the replica in that node's last report, or 0 if it has none.
	replicaIDs map[uint64]uint64
	// round increases whenever the reports become outdated.
	round uint64
	// contact is the last node that sent a Raft message. It knows the membership if this replica does not.
	contact *peers.Peer
}

type voterReport struct {
	rejoin.Voter[uint64]
	receivedAt    time.Duration
	pendingVoters []*rpb.Member
}

// start is called at most once, directly after the replica is loaded.
func (c *RejoinCheck) start(isNewReplica bool) {
	c.isNewReplica, c.isLogUnverified = isNewReplica, true
	c.closedAt, c.round = c.host.Now(), 1
	c.reports, c.replicaIDs = map[uint64]voterReport{}, map[uint64]uint64{}
	c.reportMembership = c.knownMembership
	c.Start()
}

// discardOutdatedReports starts a new round if the voters have changed. A voter's earlier report need not cover what
// the new quorums have done.
func (c *RejoinCheck) discardOutdatedReports() {
	previous := c.reportMembership
	c.reportMembership = c.knownMembership
	if len(c.reports) == 0 || previous == c.knownMembership || haveSameVoters(previous, c.knownMembership) {
		return
	}
	c.round++
	for replicaID, report := range c.reports {
		c.reports[replicaID] = voterReport{receivedAt: report.receivedAt}
	}
}

// listMembers returns the known members, in which the pending voters of all reports count as voters.
func (c *RejoinCheck) listMembers() []*rpb.Member {
	c.discardOutdatedReports()
	members := c.knownMembership.Members
	for _, member := range c.knownMembership.Members {
		if member.IsLearner && c.mayHaveUnreportedPromotion(member) {
			members = changeMember(members, raftpb.ConfChangeAddNode, member)
		}
	}
	for _, replicaID := range slices.Sorted(maps.Keys(c.reports)) {
		for _, voter := range c.reports[replicaID].pendingVoters {
			members = changeMember(members, raftpb.ConfChangeAddNode, voter)
		}
	}
	return members
}

// mayHaveUnreportedPromotion reports whether learner can be a voter although no report names it as a pending one. In a
// group that lacks a voter, one entry promotes it. A sole voter commits that entry alone, and the reports of release
// 0.4.0 have no pending voters.
func (c *RejoinCheck) mayHaveUnreportedPromotion(learner *rpb.Member) bool {
	if !isVoter(c.knownMembership, c.replicaID) {
		return false
	}
	switch countVoters(c.knownMembership) {
	case 1:
		return slices.Contains(c.announcedVoterIDs, learner.ReplicaId)
	case 2:
		return !c.options.Formats.IsActive(clusterformat.Exclusions)
	}
	return false
}

func (c *RejoinCheck) buildView() rejoin.View[uint64] {
	view := rejoin.View[uint64]{IsLearner: true, IsNewReplica: c.isNewReplica}
	view.Own.Term, view.Own.LogEnd = c.term, c.group.getLogEnd().toRejoinLogEnd()
	view.Own.HasCheckedBucket = c.options.Verifier.GetState(c.host.Now()).IsVerified
	// A slow store must have time to reveal a revoked or old disk.
	awaitsStore := !view.Own.HasCheckedBucket &&
		c.host.Now()-c.closedAt < timeouts.RejoinSilence+timeouts.UnverifiedStart
	for _, member := range c.listMembers() {
		if member.ReplicaId == c.replicaID {
			view.IsLearner = member.IsLearner
		} else if !member.IsLearner {
			report := c.reports[member.ReplicaId]
			isAwaited := awaitsStore || !report.HasReported && c.host.Now() < c.startWait.deadline && !c.isLost(member)
			report.IsSilent = !isAwaited && c.host.Now()-max(c.closedAt, report.receivedAt) >= timeouts.RejoinSilence
			report.IsLost, report.IsCovered = c.isLost(member), c.isCovered(member, false)
			report.IsPending = !isVoter(c.knownMembership, member.ReplicaId) &&
				!hasMembershipAfterPromotion(report.pendingVoters, member.ReplicaId)
			view.OtherVoters = append(view.OtherVoters, report.Voter)
		}
	}
	return view
}

// IsLogVerified is false while every voter may have started from an old disk. Their reports would agree, and only the
// bucket could reveal the newer state. It becomes true once the state machine is ready, which then takes a comparison
// with the bucket, or once another voter reports a verified log.
func (c *RejoinCheck) IsLogVerified() bool { return !c.isLogUnverified }

// GetVerificationLossTime returns 0, or the time before which comparisons with the bucket no longer count.
func (c *RejoinCheck) GetVerificationLossTime() time.Duration { return c.verificationLossTime }

// MarkLogVerified makes IsLogVerified true.
func (c *RejoinCheck) MarkLogVerified() { c.isLogUnverified = false }

// inheritVerification ignores a voter that was excluded, and so has not seen whether the others continued.
// For the same reason, that voter gives up its own verification.
func (c *RejoinCheck) inheritVerification(report *rpb.ReplicaReport) {
	if report.ExcludedAtStartId == c.replicaID && !report.IsLogVerified && c.IsLogVerified() && !c.isLeading {
		c.isLogUnverified, c.verificationLossTime = true, c.host.Now()
	}
	if isVoter(c.knownMembership, report.ReplicaId) && report.ReplicaId != c.excludedAtStartID &&
		(report.IsLogVerified || report.IsReady) {
		c.MarkLogVerified()
	}
}

// isLost reports whether the cluster has removed the node of member, that node has no such replica, or it has retired
// with an old disk. That is the one disk fault of the fault model, so this replica's disk is then intact. An empty
// node at the same address shows nothing, because the member's disk may still exist. A node that has deleted the
// replica reports the membership without it, whose voters the check then needs.
func (c *RejoinCheck) isLost(member *rpb.Member) bool {
	replicaID, hasAnswered := c.replicaIDs[member.NodeId]
	isRetired := c.host.HasRetiredAtAddress(member) && !c.host.GetMemberPeer(member).IsLive(c.host.Now())
	return c.host.IsNodeRemoved(member.NodeId) || isRetired || hasAnswered && replicaID != member.ReplicaId
}

// addReport reports whether a new round has started.
func (c *RejoinCheck) addReport(report *rpb.ReplicaReport) bool {
	if c.discardOutdatedReports(); report.GetRound() != c.round {
		return false
	}
	c.updateStartWait(report)
	voter := c.reports[report.ReplicaId].Voter
	if c.addEvidence(report) {
		voter = rejoin.Voter[uint64]{}
	}
	outdatesOthers := voter.AddReport(rejoin.Report[uint64]{
		Term:             report.Term,
		LogEnd:           rejoin.LogEnd[uint64]{Term: report.LastTerm, Index: report.LastIndex},
		HasCheckedBucket: report.HasCheckedBucket,
	})
	c.reports[report.ReplicaId] = voterReport{voter, c.host.Now(), report.PendingVoters}
	if !outdatesOthers || c.isNewReplica {
		return false
	}
	c.round++
	for replicaID, other := range c.reports {
		other.IsOutdated = replicaID != report.ReplicaId
		c.reports[replicaID] = other
	}
	return true
}

// listUnreportedVoters returns the IDs of the voters without whose current reports the replica would not vote, even
// if it is a learner that follows a leader.
func (c *RejoinCheck) listUnreportedVoters() (replicaIDs []uint64) {
	if !c.NeedsReports() || c.isNewReplica {
		return nil
	}
	for _, member := range c.listMembers() {
		report := c.reports[member.ReplicaId]
		if !member.IsLearner && member.ReplicaId != c.replicaID && (!report.HasReported || report.IsOutdated) &&
			!c.isLost(member) {
			replicaIDs = append(replicaIDs, member.ReplicaId)
		}
	}
	return replicaIDs
}

// listAwaitedVoters returns the silent voters that may hold what this disk has lost. It omits a voter that the
// evidence will cover if the store has no tombstone.
func (c *RejoinCheck) listAwaitedVoters() (voters []*rpb.Member) {
	if !c.NeedsReports() || c.leaderID != raft.None {
		return nil
	}
	view, index := c.buildView(), 0
	for _, member := range c.listMembers() {
		if member.IsLearner || member.ReplicaId == c.replicaID {
			continue
		}
		if voter := view.OtherVoters[index]; voter.IsSilent && view.MayNeedLog(voter) && !c.isCovered(member, true) {
			voters = append(voters, member)
		}
		index++
	}
	return voters
}

// describeWait explains why the replica does not take part in its group, or returns "".
func (c *RejoinCheck) describeWait() string {
	var awaited, nodeIDs, silent []string
	for _, voter := range c.listAwaitedVoters() {
		awaited = append(awaited, c.host.GetAddress(voter))
		nodeIDs = append(nodeIDs, fmt.Sprintf("%016x", voter.NodeId))
	}
	if len(awaited) > 0 {
		reason := "needs the log of " + strings.Join(awaited, " and ")
		if !c.options.Formats.IsActive(clusterformat.Exclusions) { // The status of release 0.4.0 shows only this text.
			reason += "; if that is lost, run qcommit recover " + strings.Join(nodeIDs, " ")
		}
		return reason
	}
	if !c.IsPending() {
		return ""
	}
	for _, member := range c.knownMembership.Members {
		if !member.IsLearner && member.ReplicaId != c.replicaID && !c.reports[member.ReplicaId].HasReported {
			silent = append(silent, c.host.GetAddress(member))
		}
	}
	if len(silent) == 0 && c.GetVoterCount() == 1 {
		return "after its start the only voter needs an answer from the object store and from each promoted learner"
	}
	if !c.options.Verifier.GetState(c.host.Now()).IsVerified ||
		slices.ContainsFunc(c.evidence, (*reporterEvidence).needsStore) {
		return fmt.Sprintf(
			"after its start the replica needs an answer from %v, or from the object store and a majority", silent)
	}
	return fmt.Sprintf("after its start the replica needs answers from a majority; no answer from %v", silent)
}
