package logstore

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

const erasurePollInterval = 50 * time.Millisecond

// WaitUntilErased returns once the entries that were discarded before the call have left the disk.
func (s *Store) WaitUntilErased(ctx context.Context) error {
	s.mutex.Lock()
	lastSequence := s.lastSequence
	s.mutex.Unlock()
	isUnsynced := func(time.Duration) bool { return s.log.SyncedSequence() < lastSequence }
	// The entries are synced, then their segments are released, and then those are overwritten.
	for _, isPending := range []func(cutoff time.Duration) bool{isUnsynced, s.hasGarbage, s.log.HasStaleBytes} {
		for cutoff := s.options.Runtime.Elapsed(); isPending(cutoff); {
			if err := sched.Sleep(ctx, s.options.Runtime, erasurePollInterval); err != nil {
				return err
			}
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
		slices.ContainsFunc(s.obsoleteFiles, func(file obsoleteFile) bool { return file.hadGarbageAt(cutoff) })
}

// GetCreatedGroupCount returns the number of groups that were recovered or created, including deleted ones.
func (s *Store) GetCreatedGroupCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.createdGroupCount
}
