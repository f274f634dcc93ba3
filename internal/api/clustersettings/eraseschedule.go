package clustersettings

import "time"

// EraseSchedule divides the erase deadline, and no other code does. A removal passes through four stages,
// whose durations sum to the deadline. The other fields cap the waits within a stage, and take effect only
// with a deadline that is too short for their users' usual intervals.
type EraseSchedule struct {
	Deadline time.Duration

	// BatchStage gathers removals for one round of jobs. Their flush also happens within it.
	BatchStage time.Duration
	// RewriteStage replaces the objects that hold removed bytes.
	RewriteStage time.Duration
	// CollectionStage deletes those objects, orphans and expired deduplication sections.
	CollectionStage time.Duration
	// DiskStage removes the bytes from each node's log, cache and index directory.
	DiskStage time.Duration

	// JobDuration is the time allowed for the rewrites of one round, and for one search for orphans.
	JobDuration time.Duration
	// CheckInterval caps the period of the store calls that a stage repeats until they have a result.
	CheckInterval time.Duration
	// MaxPause caps each poll, retry delay, grace period and wait for other work.
	MaxPause time.Duration
}

// NewEraseSchedule returns the schedule for deadline.
func NewEraseSchedule(deadline time.Duration) EraseSchedule {
	stage := deadline / 4
	return EraseSchedule{
		Deadline:   deadline,
		BatchStage: stage, RewriteStage: stage, CollectionStage: stage, DiskStage: stage,
		JobDuration: stage / 2, CheckInterval: stage / 4, MaxPause: stage / 10,
	}
}

// GetEraseSchedule returns the schedule for v.EraseDeadline.
func (v Values) GetEraseSchedule() EraseSchedule { return NewEraseSchedule(v.EraseDeadline) }

// GetCollectionStart returns the age at which a removal's objects must be ready for deletion. From then on,
// its erasure takes precedence over readers.
func (s EraseSchedule) GetCollectionStart() time.Duration { return s.BatchStage + s.RewriteStage }
