package replication

import (
	"fmt"
	"time"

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
	// contact is the last node that sent a Raft message. It knows the membership if this replica does not.
	contact *peer
}

type voterReport struct {
	rejoin.Voter[uint64]
	receivedAt time.Duration
}

// start is called at most once, directly after the replica is loaded.
func (c *rejoinCheck) start() {
	c.closedAt = c.host.Now()
	c.reports = map[uint64]voterReport{}
	c.Start()
}

func (c *rejoinCheck) buildView() rejoin.View[uint64] {
	view := rejoin.View[uint64]{IsLearner: true, IsFirstBoot: c.host.isFirstBoot()}
	view.Own.Term, view.Own.LogEnd = c.term, c.getLogEnd().toRejoinLogEnd()
	view.Own.HasCheckedBucket = c.host.HasVerifiedWitness()
	for _, member := range c.knownMembership.Members {
		if member.ReplicaId == c.replicaID {
			view.IsLearner = member.IsLearner
		} else if !member.IsLearner {
			report := c.reports[member.ReplicaId]
			isAwaited := !report.HasReported && c.host.Now() < c.startWait.deadline
			report.IsSilent = !isAwaited && c.host.Now()-max(c.closedAt, report.receivedAt) >= timeouts.RejoinSilence
			view.OtherVoters = append(view.OtherVoters, report.Voter)
		}
	}
	return view
}

func (c *rejoinCheck) addReport(report *rpb.ReplicaReport) {
	c.updateStartWait(report)
	voter := c.reports[report.ReplicaId].Voter
	voter.AddReport(rejoin.Report[uint64]{
		Term:             report.Term,
		LogEnd:           rejoin.LogEnd[uint64]{Term: report.LastTerm, Index: report.LastIndex},
		HasCheckedBucket: report.HasCheckedBucket,
	})
	c.reports[report.ReplicaId] = voterReport{voter, c.host.Now()}
}

// describeWait explains why the replica does not take part in its group, or returns "".
func (c *rejoinCheck) describeWait() string {
	if !c.IsPending() {
		return ""
	}
	var silent []string
	for _, member := range c.knownMembership.Members {
		if !member.IsLearner && member.ReplicaId != c.replicaID && !c.reports[member.ReplicaId].HasReported {
			silent = append(silent, c.host.GetAddress(member))
		}
	}
	if !c.host.HasVerifiedWitness() {
		return fmt.Sprintf(
			"after its start the replica needs an answer from %v, or from the object store and a majority", silent)
	}
	return fmt.Sprintf("after its start the replica needs answers from a majority; no answer from %v", silent)
}
