package replication

import (
	"fmt"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/replication/rejoin"
)

// logEnd identifies the last entry of a log.
type logEnd struct{ term, index uint64 }

func (e logEnd) toRejoinLogEnd() rejoin.LogEnd[uint64] {
	return rejoin.LogEnd[uint64]{Term: e.term, Index: e.index}
}

// rejoinCheck supplies package rejoin with reports and timeouts.
type rejoinCheck struct {
	rejoin.Check[uint64]
	*replicaState
	host      nodeView
	getLogEnd func() logEnd

	closedAt  time.Duration
	startWait startWait
	reports   map[uint64]voterReport // by replica ID
	// replicaIDs holds, by node ID, the replica in that node's last report, or 0 if it has none.
	replicaIDs map[uint64]uint64
	// round increases whenever the reports become outdated.
	round uint64
	// hasIntactVoter is true once a voter has reported a complete disk, and no suspicion of a rollback.
	hasIntactVoter bool
	// contact is the last node that sent a Raft message. It knows the membership if this replica does not.
	contact *peer
}

type voterReport struct {
	rejoin.Voter[uint64]
	receivedAt time.Duration
}

// start is called at most once, directly after the replica is loaded.
func (c *rejoinCheck) start() {
	c.closedAt, c.round = c.host.Now(), 1
	c.reports, c.replicaIDs = map[uint64]voterReport{}, map[uint64]uint64{}
	c.Start()
}

func (c *rejoinCheck) buildView() rejoin.View[uint64] {
	view := rejoin.View[uint64]{IsLearner: true, IsFirstBoot: c.host.isFirstBoot()}
	view.Own.Term, view.Own.LogEnd = c.term, c.getLogEnd().toRejoinLogEnd()
	view.Own.HasCheckedBucket = c.host.hasCurrentWitness()
	view.IsDiskComplete = c.host.isDiskComplete()
	// A slow store must have time to reveal a revoked or old disk.
	awaitsStore := !view.Own.HasCheckedBucket &&
		c.host.Now()-c.closedAt < timeouts.RejoinSilence+timeouts.UnverifiedStart
	for _, member := range c.knownMembership.Members {
		if member.ReplicaId == c.replicaID {
			view.IsLearner = member.IsLearner
		} else if !member.IsLearner {
			report := c.reports[member.ReplicaId]
			isAwaited := awaitsStore || !report.HasReported && c.host.Now() < c.startWait.deadline
			report.IsSilent = !isAwaited && c.host.Now()-max(c.closedAt, report.receivedAt) >= timeouts.RejoinSilence
			report.IsLost = c.isLost(member)
			view.OtherVoters = append(view.OtherVoters, report.Voter)
		}
	}
	return view
}

// isLost reports whether the cluster has removed the node of member, or that node has no such replica.
func (c *rejoinCheck) isLost(member *rpb.Member) bool {
	replicaID, hasAnswered := c.replicaIDs[member.NodeId]
	return c.host.isNodeRemoved(member.NodeId) || hasAnswered && replicaID != member.ReplicaId
}

// addReport reports whether a new round has started.
func (c *rejoinCheck) addReport(report *rpb.ReplicaReport) bool {
	if report.Round != nil && *report.Round != c.round {
		return false
	}
	c.updateStartWait(report)
	voter := c.reports[report.ReplicaId].Voter
	outdatesOthers := voter.AddReport(rejoin.Report[uint64]{
		Term:             report.Term,
		LogEnd:           rejoin.LogEnd[uint64]{Term: report.LastTerm, Index: report.LastIndex},
		HasCheckedBucket: report.HasCheckedBucket,
	})
	c.reports[report.ReplicaId] = voterReport{voter, c.host.Now()}
	if !outdatesOthers || c.host.isDiskComplete() {
		return false
	}
	c.round++
	for replicaID, other := range c.reports {
		other.IsOutdated = replicaID != report.ReplicaId
		c.reports[replicaID] = other
	}
	return true
}

// listAwaitedVoters returns the silent voters that may hold what this disk has lost.
func (c *rejoinCheck) listAwaitedVoters() (addresses, nodeIDs []string) {
	if !c.NeedsReports() || c.leaderID != raft.None {
		return nil, nil
	}
	view, index := c.buildView(), 0
	for _, member := range c.knownMembership.Members {
		if member.IsLearner || member.ReplicaId == c.replicaID {
			continue
		}
		if voter := view.OtherVoters[index]; voter.IsSilent && view.MayNeedLog(voter) {
			addresses = append(addresses, c.host.GetAddress(member))
			nodeIDs = append(nodeIDs, fmt.Sprintf("%016x", member.NodeId))
		}
		index++
	}
	return addresses, nodeIDs
}

// describeWait explains why the replica does not take part in its group, or returns "".
func (c *rejoinCheck) describeWait() string {
	if addresses, arguments := c.listAwaitedVoters(); len(addresses) > 0 {
		return fmt.Sprintf("needs the log of %s; if that is lost, run qcommit recover %s",
			strings.Join(addresses, " and "), strings.Join(arguments, " "))
	}
	if !c.IsPending() {
		return ""
	}
	var silent []string
	for _, member := range c.knownMembership.Members {
		if !member.IsLearner && member.ReplicaId != c.replicaID && !c.reports[member.ReplicaId].HasReported {
			silent = append(silent, c.host.GetAddress(member))
		}
	}
	if !c.host.hasCurrentWitness() {
		return fmt.Sprintf(
			"after its start the replica needs an answer from %v, or from the object store and a majority", silent)
	}
	return fmt.Sprintf("after its start the replica needs answers from a majority; no answer from %v", silent)
}
