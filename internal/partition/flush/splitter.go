package flush

import (
	"cmp"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A split flushes again, up to maxSplitRetryCount times, while it would copy more than maxSplitCopySize.
// Each flush is shorter than the one before.
const (
	maxSplitCopySize   = 2 << 20
	maxSplitRetryCount = 2
)

// splitter chooses the time of a requested split, and proposes it.
type splitter struct {
	flushTerm
	startedAt time.Duration
	// hasCollectedAncestors reports whether the maintenance has deleted the unused objects of earlier ranges.
	hasCollectedAncestors func() bool
	// requestedAt is 0 unless a split is requested. firstRequestAt is its value before any retry.
	requestedAt, firstRequestAt time.Duration
	retryCount                  int
	// awaitedRemovalTime belongs to awaitsErasureRound.
	awaitedRemovalTime int64
	isProposed         bool
}

// getSealDelay returns the extension of the flush interval. A requested split waits until no memtable is sealed, which
// would never be true if each flush took longer than the interval.
func (s *splitter) getSealDelay() time.Duration {
	if s.requestedAt == 0 || s.state.GetMemtableCount() == 1 {
		return 0
	}
	return timeouts.SplitDelay
}

// proposeSplit waits for the end of a flush, because every replica copies the unflushed log.
func (s *splitter) proposeSplit(hasPendingSeal bool) {
	active := s.state.GetActiveMemtable()
	if s.requestedAt == 0 || s.state.GetMemtableCount() > 1 || len(s.state.Unpublished) > 0 ||
		hasPendingSeal || active.Size > 0 && active.FirstWriteAt < s.requestedAt {
		return
	}
	membership := s.state.Group.Membership()
	if len(membership.Members) != s.state.Group.GetVoterCount() || s.state.Group.HasPendingMembership() ||
		s.state.Group.HasSurplusVoter() || len(s.state.Group.GetStatus().LaggingNodeIDs) > 0 {
		return
	}
	s.firstRequestAt = cmp.Or(s.firstRequestAt, s.requestedAt)
	if s.shouldDelaySplit() {
		return
	}
	if s.shouldFlushAgain(active) {
		s.requestedAt = s.host.Now()
		s.retryCount++
		return
	}
	s.isProposed = true
	s.proposeMessage(logentry.Split, &rpb.Membership{Members: membership.Members})
	left, _ := format.SplitManifest(s.state.Manifest, s.state.Manifest.LogIndex)
	s.writer.LimitRange(left.LastHash)
}

// shouldFlushAgain is false if the last flush has postponed the early seal of active: the next one would take as long,
// and its backlog could start the throttling.
func (s *splitter) shouldFlushAgain(active *session.Memtable) bool {
	return active.Size > maxSplitCopySize && s.retryCount < maxSplitRetryCount &&
		!s.owner.flusher.uploader.needsEarlySeal(s.host.Now()-active.FirstWriteAt, 0)
}

// shouldDelaySplit reports whether a split, which restarts all maintenance, could make an erasure miss
// its deadline. That may also be an erasure of another partition, in the objects of a common ancestor.
func (s *splitter) shouldDelaySplit() bool {
	schedule, now := s.node.Settings.Get().GetEraseSchedule(), s.host.Now()
	if delay := now - s.firstRequestAt; delay >= min(timeouts.SplitDelay, schedule.GetCollectionStart()) {
		return delay < min(timeouts.SplitDelay, schedule.Deadline) && s.awaitsErasureRound(schedule.BatchStage)
	}
	removalTime := format.GetOldestPendingErasure(s.state.Manifest)
	if removalTime != 0 && s.node.Runtime.Now().Sub(time.UnixMicro(removalTime)) > schedule.BatchStage {
		return true
	}
	hasAncestorKeys := format.HasAncestorObjects(s.state.Manifest) || !s.hasCollectedAncestors()
	return hasAncestorKeys && now-s.startedAt > schedule.CheckInterval
}

// awaitsErasureRound reports whether any removal that was due at its first call is pending. Continuous
// removals keep an erasure due, so later ones do not count.
func (s *splitter) awaitsErasureRound(dueAge time.Duration) bool {
	cutoff := s.node.Runtime.Now().Add(-dueAge).UnixMicro()
	s.awaitedRemovalTime = cmp.Or(s.awaitedRemovalTime, cutoff)
	removalTime := format.GetOldestPendingErasure(s.state.Manifest)
	return removalTime != 0 && removalTime < s.awaitedRemovalTime
}
