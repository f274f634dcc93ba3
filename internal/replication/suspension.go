package replication

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// suspensionCheck treats a process that was suspended for timeouts.Takeover like one that starts. It could not
// answer a restore or a recovery, so it reads the store's owner and its witness record before it takes part in Raft.
//
// If those reads do not succeed within timeouts.UnverifiedStart, a restored cluster has had the time to send its fence
// notice, and the other members decide for each group. The survivors of a recovery ignore the node, and the other
// revoked nodes were suspended or stopped too. So an answer from all members, or from a voter with a current record,
// shows that the group has not continued without the node.
type suspensionCheck struct {
	// deadline is the time.Duration until which no such suspension can have ended, or 0 before run.
	deadline atomic.Int64
	// count is the number of suspensions, and verifiedCount its value at the start of the last successful read.
	count, verifiedCount atomic.Uint64

	// answers has, by node ID, the HasCheckedBucket of each report in answerRound. Both belong to the event loop.
	answers     map[uint64]bool
	answerRound uint64
}

// isUnverified reports whether the record has not been read since the last suspension. Any task may call it.
func (c *suspensionCheck) isUnverified(now time.Duration) bool {
	return c.isPending(now) || c.verifiedCount.Load() != c.count.Load()
}

// getRound returns the round of the queries after the last suspension. No rejoin check has it.
func (c *suspensionCheck) getRound() uint64 { return math.MaxUint64 - c.count.Load() }

func (c *suspensionCheck) getAnswers() map[uint64]bool {
	if round := c.getRound(); c.answerRound != round {
		c.answers, c.answerRound = map[uint64]bool{}, round
	}
	return c.answers
}

// addReport accepts a report of release 0.3, which has no round, once the input from the suspension has been consumed.
func (c *suspensionCheck) addReport(now time.Duration, nodeID uint64, report *rpb.ReplicaReport) {
	if c.isPending(now) || !c.isUnverified(now) {
		return
	}
	if answers := c.getAnswers(); report.Round == nil || *report.Round == c.answerRound {
		answers[nodeID] = report.HasCheckedBucket
	}
}

// passSuspensionCheck reports whether the replica may process a Raft message, and otherwise queries the other members.
func (g *Group) passSuspensionCheck() bool {
	h, c := g.host, &g.host.witness.suspensionCheck
	if h.options.Store.HasFenceNotice() {
		return false
	} else if !c.isUnverified(h.now) {
		return true
	} else if c.isPending(h.now) {
		return false
	}
	answers, hasAllAnswers := c.getAnswers(), true
	// A recovery can continue from a learner alone.
	otherMembers := slices.DeleteFunc(slices.Clone(g.knownMembership.GetMembers()), func(member *rpb.Member) bool {
		return member.NodeId == h.nodeID
	})
	for _, member := range otherMembers {
		hasCheckedBucket, hasAnswered := answers[member.NodeId]
		if hasCheckedBucket && !member.IsLearner {
			return true
		}
		hasAllAnswers = hasAllAnswers && hasAnswered
	}
	if hasAllAnswers {
		return true
	}
	for _, member := range otherMembers {
		frame := h.getFrame(h.getMemberPeer(member), true)
		frame.Queries = append(frame.Queries, &rpb.ReplicaQuery{GroupId: g.id, Round: c.answerRound})
	}
	return false
}

// readRecord reports whether the record has stopped the node.
func (c *suspensionCheck) readRecord(ctx context.Context, w *witness, timeout time.Duration) (hasFailed bool) {
	count := c.count.Load()
	err := sched.RunWithTimeout(ctx, w.host.options.Runtime, timeout, func(ctx context.Context) error {
		if err := w.host.options.Store.VerifyOwner(ctx); err != nil {
			return err
		}
		return w.verify(ctx)
	})
	if errors.Is(err, ErrOldDisk) {
		w.host.Post(func() { w.host.Fail(err) })
		return true
	}
	// The read for an earlier suspension can finish last.
	for verified := c.verifiedCount.Load(); err == nil && verified < count; verified = c.verifiedCount.Load() {
		c.verifiedCount.CompareAndSwap(verified, count)
	}
	return false
}

// repeatReads continues after the first read has timed out.
func (c *suspensionCheck) repeatReads(ctx context.Context, w *witness, count uint64) {
	for c.count.Load() == count && c.verifiedCount.Load() != count {
		if c.readRecord(ctx, w, routineWitnessInterval) ||
			sched.Sleep(ctx, w.host.options.Runtime, witnessInterval) != nil {
			return
		}
	}
}

// isPending may be called by any task.
func (c *suspensionCheck) isPending(now time.Duration) bool {
	deadline := time.Duration(c.deadline.Load())
	return deadline != 0 && now >= deadline
}

// run returns when ctx is canceled or the record does not agree with the disk.
func (c *suspensionCheck) run(ctx context.Context, w *witness) {
	runtime := w.host.options.Runtime
	readers := sched.NewGroup(runtime, 0)
	defer func() { _ = readers.Wait() }() // The tasks return no error.
	for {
		now := runtime.Elapsed()
		if c.isPending(now) {
			count := c.count.Add(1)
			if c.readRecord(ctx, w, timeouts.UnverifiedStart) {
				return
			}
			readers.Go(func() error {
				c.repeatReads(ctx, w, count)
				return nil
			})
			noticeDelay := max(0, now+timeouts.UnverifiedStart-runtime.Elapsed())
			if c.verifiedCount.Load() != count && sched.Sleep(ctx, runtime, noticeDelay) != nil {
				return
			}
		}
		c.deadline.Store(int64(now + timeouts.Takeover))
		if sched.Sleep(ctx, runtime, witnessInterval) != nil {
			return
		}
	}
}
