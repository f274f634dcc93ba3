package partition

import (
	"cmp"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxSplitDelay bounds the wait of a requested split for an erasure, and that of a seal for the split.
const maxSplitDelay = time.Minute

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

// MaySplit implements replication.StateMachine. A group's ID is its first hash.
func (p *partition) MaySplit(childID uint64) bool { return p.containsHash(childID) }

// getSealDelay returns the extension of the flush interval. A requested split waits until no memtable is sealed, which
// would never be true if each flush took longer than the interval.
func (s *splitter) getSealDelay() time.Duration {
	if s.requestedAt == 0 || s.partition.getMemtableCount() == 1 {
		return 0
	}
	return maxSplitDelay
}

// proposeSplit waits for the end of a flush, because every replica copies the unflushed log.
func (s *splitter) proposeSplit(hasPendingSeal bool) {
	p := s.partition
	active := p.getActiveMemtable()
	if s.requestedAt == 0 || p.getMemtableCount() > 1 || len(p.unpublished) > 0 ||
		hasPendingSeal || active.Size > 0 && active.FirstWriteAt < s.requestedAt {
		return
	}
	membership := p.group.Membership()
	if len(membership.Members) != p.group.GetVoterCount() || p.group.HasPendingMembership() ||
		p.group.HasSurplusVoter() || len(p.group.GetStatus().LaggingNodeIDs) > 0 {
		return
	}
	s.firstRequestAt = cmp.Or(s.firstRequestAt, s.requestedAt)
	if s.shouldDelaySplit() {
		return
	}
	if s.shouldFlushAgain(active) {
		s.requestedAt = p.manager.host.Now()
		s.retryCount++
		return
	}
	s.isProposed = true
	s.proposeMessage(logentry.Split, &rpb.Membership{Members: membership.Members})
	left, _ := format.SplitManifest(p.manifest, p.manifest.LogIndex)
	p.writer.lastHash = left.LastHash
}

// shouldFlushAgain is false if the last flush has postponed the early seal of active: the next one would take as long,
// and its backlog could start the throttling.
func (s *splitter) shouldFlushAgain(active *session.Memtable) bool {
	p := s.partition
	return active.Size > maxSplitCopySize && s.retryCount < maxSplitRetryCount &&
		!p.flusher.uploader.needsEarlySeal(p.manager.host.Now()-active.FirstWriteAt, 0)
}

// shouldDelaySplit reports whether a split, which restarts all maintenance, could make an erasure miss
// its deadline. That may also be an erasure of another partition, in the objects of a common ancestor.
func (s *splitter) shouldDelaySplit() bool {
	p, m := s.partition, s.partition.manager
	schedule, now := m.options.Settings.Get().GetEraseSchedule(), m.host.Now()
	if delay := now - s.firstRequestAt; delay >= min(maxSplitDelay, schedule.GetCollectionStart()) {
		return delay < min(maxSplitDelay, schedule.Deadline) && s.awaitsErasureRound(schedule.BatchStage)
	}
	removalTime := format.GetOldestPendingErasure(p.manifest)
	if removalTime != 0 && m.options.Runtime.Now().Sub(time.UnixMicro(removalTime)) > schedule.BatchStage {
		return true
	}
	hasAncestorKeys := format.HasAncestorObjects(p.manifest) || !s.hasCollectedAncestors()
	return hasAncestorKeys && now-s.startedAt > schedule.CheckInterval
}

// awaitsErasureRound reports whether any removal that was due at its first call is pending. Continuous
// removals keep an erasure due, so later ones do not count.
func (s *splitter) awaitsErasureRound(dueAge time.Duration) bool {
	cutoff := s.partition.manager.options.Runtime.Now().Add(-dueAge).UnixMicro()
	s.awaitedRemovalTime = cmp.Or(s.awaitedRemovalTime, cutoff)
	removalTime := format.GetOldestPendingErasure(s.partition.manifest)
	return removalTime != 0 && removalTime < s.awaitedRemovalTime
}
