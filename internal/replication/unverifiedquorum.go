package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// An unverified quorum consists of restarted voters, and continues without a report from the last voter. No running
// process has observed their disks, so all of them can be snapshots from an exclusion that are newer than the bucket.
// The absent voter then has the only copy of acknowledged commits. See journal/cold-starts.md.
//
//  1. The quorum waits timeouts.LateVoter for that voter, whose log then wins the election.
//  2. Otherwise it skips TermGap terms, so that no entry can be mistaken for one of the lost history.
//  3. A replica never accepts a log or a snapshot that contradicts its committed entries. Its node
//     keeps the WAL for an operator, as does a node of the quorum whose disk later proves old.
const (
	// TermGap is the number of terms in rule 2.
	TermGap = 1000
	// maxRecordedStartCount bounds the starts of each kind that a checkpoint records.
	maxRecordedStartCount = 16
)

// ErrDivergedLog is passed to Host.Fail when the log may hold the only copy of acknowledged commits.
var ErrDivergedLog = errors.New("the log may hold acknowledged commits that the cluster lacks")

// unverifiedQuorumStarts follows the applied entries of one replica.
type unverifiedQuorumStarts struct {
	// firstEntries holds the first committed entry after each term gap, in log order.
	firstEntries []*rpb.EntryPosition
	// termStarts does so for every term. A quorum of old disks needs no gap if all voters have restarted.
	termStarts  []*rpb.EntryPosition
	appliedTerm uint64
	// commitRecordTime is when the commit index is due to be stored, or 0.
	commitRecordTime time.Duration
}

func (c *unverifiedQuorumStarts) recordAppliedEntry(entry *raftpb.Entry) {
	if entry.GetTerm() >= c.appliedTerm+TermGap {
		c.firstEntries = appendStart(c.firstEntries, entry)
	}
	if entry.GetTerm() > c.appliedTerm {
		c.termStarts = appendStart(c.termStarts, entry)
	}
	c.appliedTerm = entry.GetTerm()
}

// appendStart ignores an entry that a replay repeats.
func appendStart(starts []*rpb.EntryPosition, entry *raftpb.Entry) []*rpb.EntryPosition {
	if len(starts) > 0 && entry.GetTerm() <= starts[len(starts)-1].Term {
		return starts
	}
	starts = append(starts, &rpb.EntryPosition{Term: entry.GetTerm(), Index: entry.GetIndex()})
	return slices.Delete(starts, 0, max(0, len(starts)-maxRecordedStartCount))
}

// takeDueCommitRecord reports whether to store the commit index, so that the last commits before an idle period count
// as committed after a crash. On a full disk, it leaves the reserve to the records that release space.
func (c *unverifiedQuorumStarts) takeDueCommitRecord(now time.Duration, store *logstore.Store) bool {
	if c.commitRecordTime == 0 || now < c.commitRecordTime || store.GetWritableBytes() <= 0 {
		return false
	}
	c.commitRecordTime = 0
	return true
}

// startWait is the state of rule 1 during a rejoin check.
type startWait struct {
	// isQuorumUnverified is true if the first voter to report was not serving either.
	isQuorumUnverified bool
	deadline           time.Duration
}

// checkCommittedEntries returns ErrDivergedLog if a leader's message contradicts them.
func (g *Group) checkCommittedEntries(message *raftpb.Message) error {
	isReplication := message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgSnap
	term := message.GetTerm()
	if !isReplication || term <= g.unverifiedQuorumStarts.appliedTerm || term < g.node.BasicStatus().GetTerm() {
		return nil
	}
	commitTerm, commitIndex := g.log.GetLastCommitted()
	for _, entry := range listLeaderEntries(message) {
		if entry.Index <= commitIndex && entry.Term > commitTerm {
			return fmt.Errorf(
				"%w: it has committed index %d in term %d, and the leader has index %d in term %d",
				ErrDivergedLog, commitIndex, commitTerm, entry.Index, entry.Term)
		}
	}
	return nil
}

// listLeaderEntries returns the entries that message proves to be in its sender's log.
func listLeaderEntries(message *raftpb.Message) []*rpb.EntryPosition {
	if message.GetType() == raftpb.MsgSnap {
		checkpoint, _ := decodeCheckpoint(message.GetSnapshot().GetData()) // Group.restore reports the error.
		return slices.Concat(checkpoint.GetUnverifiedQuorumStarts(), checkpoint.GetTermStarts())
	}
	positions := []*rpb.EntryPosition{{Term: message.GetLogTerm(), Index: message.GetIndex()}}
	for _, entry := range message.GetEntries() {
		if entry.GetTerm() != positions[len(positions)-1].Term {
			positions = append(positions, &rpb.EntryPosition{Term: entry.GetTerm(), Index: entry.GetIndex()})
		}
	}
	return positions
}

// ClassifyFailure adds ErrDivergedLog if an old disk has served in an unverified quorum, or else ErrUnflushedWrites if
// the node is revoked and any of its replicas hasUnflushedWrites.
func ClassifyFailure(err error, state *peers.NodeState, hasUnflushedWrites func() bool) error {
	if state.HasUnverifiedQuorumStart() && errors.Is(err, ErrOldDisk) {
		return fmt.Errorf("%w: %w", ErrDivergedLog, err)
	}
	if errors.Is(err, ErrRevoked) && hasUnflushedWrites() {
		return fmt.Errorf("%w: %w", ErrUnflushedWrites, err)
	}
	return err
}

func (c *RejoinCheck) updateStartWait(report *rpb.ReplicaReport) {
	if report.IsReady {
		// The last voter may have completed that replica's check, and then its own report is imminent.
		c.startWait.deadline = min(c.startWait.deadline, c.host.Now()+timeouts.RejoinSilence)
	} else if len(c.reports) == 0 {
		c.startWait = startWait{isQuorumUnverified: true, deadline: c.host.Now() + timeouts.LateVoter}
	}
}

// chooseStartTerm returns the term that the replica enters when its check has passed.
func (c *RejoinCheck) chooseStartTerm() (term uint64, isUnverifiedQuorumStart bool) {
	view := c.buildView()
	for _, voter := range view.OtherVoters {
		if !voter.HasReported && c.startWait.isQuorumUnverified && !view.IsLearner {
			return c.AdoptedTerm() + TermGap, true
		}
	}
	return c.AdoptedTerm(), false
}
