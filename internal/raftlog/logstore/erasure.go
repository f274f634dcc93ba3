package logstore

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

const erasurePollInterval = 50 * time.Millisecond

// ErasureBarrier follows the entries that were discarded before its creation. One task uses it.
type ErasureBarrier struct {
	runtime sched.Runtime
	// Each of the remaining stages reports whether it still has work from before cutoff, when it became the first.
	stages []func(cutoff time.Duration) bool
	cutoff time.Duration
}

// NewErasureBarrier returns a barrier for the entries that are discarded by now.
func (s *Store) NewErasureBarrier() *ErasureBarrier {
	s.mutex.Lock()
	lastSequence := s.lastSequence
	s.mutex.Unlock()
	isUnsynced := func(time.Duration) bool { return s.log.SyncedSequence() < lastSequence }
	// The entries are synced, then their segments are released, and then those are overwritten.
	stages := []func(time.Duration) bool{isUnsynced, s.hasGarbage, s.log.HasStaleBytes}
	return &ErasureBarrier{runtime: s.options.Runtime, stages: stages}
}

// Poll advances the barrier without blocking, and reports whether its entries have left the disk.
func (b *ErasureBarrier) Poll() bool {
	for len(b.stages) > 0 && !b.stages[0](b.cutoff) {
		b.stages, b.cutoff = b.stages[1:], b.runtime.Elapsed()
	}
	return len(b.stages) == 0
}

// WaitUntilErased returns once the entries that were discarded before the call have left the disk.
func (s *Store) WaitUntilErased(ctx context.Context) error {
	for barrier := s.NewErasureBarrier(); !barrier.Poll(); {
		if err := sched.Sleep(ctx, s.options.Runtime, erasurePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// hasGarbage reports whether an unreleased segment or an archive may hold an entry that was discarded by cutoff.
func (s *Store) hasGarbage(cutoff time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, group := range s.groups {
		if len(group.archives) > 0 && group.archives[0].hadGarbageAt(cutoff) {
			return true
		}
	}
	return slices.ContainsFunc(s.segments, func(usage *segmentUsage) bool { return usage.hadGarbageAt(cutoff) }) ||
		slices.ContainsFunc(s.archiver.obsoleteFiles, func(file obsoleteFile) bool {
			return file.hadGarbageAt(cutoff)
		})
}

// GetCreatedGroupCount returns the number of groups that were recovered or created, including deleted ones.
func (s *Store) GetCreatedGroupCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.createdGroupCount
}
