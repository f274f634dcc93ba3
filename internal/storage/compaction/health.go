package compaction

import (
	"fmt"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/scrub"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// reportedFailureCount is the number of consecutive failures from which a task's error is reported.
const reportedFailureCount = 3

// maxReportedErrorLength is in characters.
const maxReportedErrorLength = 2000

// FormatReportedError bounds err for a report to the controller, because it can quote a response of the store.
func FormatReportedError(err error) string { return fmt.Sprintf("%.*s", maxReportedErrorLength, err) }

// Health describes what a partition's background work has found, and what keeps it from working.
type Health struct {
	// Damage is nil if no session is known to be damaged.
	Damage *pb.BucketDamage
	// Each error is empty unless its task fails repeatedly.
	CompactionError, CollectionError, ScrubError string
}

// task is the state of one repeated step of a Maintainer.
type task struct {
	// releaseTree lets the running step release its tree before it returns.
	releaseTree func()
	// isDue, unless nil, is checked first, because each request for a tree wakes an idle event loop.
	isDue        func() bool
	failureCount int
	// skipsPause is set by a step whose successor is due at once.
	skipsPause bool
	// lastError is nil unless the step fails repeatedly. Any task may read it.
	lastError atomic.Pointer[string]
}

func (t *task) recordResult(err error) {
	if err == nil {
		t.failureCount = 0
		t.lastError.Store(nil)
		return
	}
	t.failureCount++
	t.reportFailure(t.failureCount, err)
}

// reportFailure takes the consecutive failures of the step, or of one of its store calls. Any task may call it.
func (t *task) reportFailure(failureCount int, err error) {
	if failureCount >= reportedFailureCount {
		t.lastError.Store(new(FormatReportedError(err)))
	}
}

func getFirstError(tasks ...*task) string {
	for _, candidate := range tasks {
		if message := candidate.lastError.Load(); message != nil {
			return *message
		}
	}
	return ""
}

// GetHealth never blocks, and any task may call it. A nil Maintainer knows only manifest.
func (m *Maintainer) GetHealth(manifest *format.Manifest) Health {
	if m == nil {
		return Health{Damage: scrub.DescribeQuarantine(manifest)}
	}
	health := Health{
		Damage:          m.scrubber.GetDamage(manifest),
		CompactionError: getFirstError(&m.compactionTask),
		CollectionError: getFirstError(&m.collectionTask),
		ScrubError:      getFirstError(&m.inspectionTask, &m.scanTask, &m.sharingTask),
	}
	if health.CollectionError == "" && m.collector.hasRetainedObjects.Load() {
		health.CollectionError = "a restore has retained the objects of a lost partition, whose messages are not " +
			"erased until the keys init/retained-* are deleted"
	}
	return health
}

// HasCollectedAncestors reports whether the last search has left no key of an ancestor that an erasure could
// wait for. Any task may call it. A nil Maintainer has not searched yet.
func (m *Maintainer) HasCollectedAncestors() bool {
	return m != nil && m.collector.hasCollectedAncestors.Load()
}

// IsAncestorCollectionLate reports whether a failing or slow search may have left keys of an ancestor. Any
// task may call it, also on a nil Maintainer.
func (m *Maintainer) IsAncestorCollectionLate() bool {
	if m == nil || m.collector.hasCollectedAncestors.Load() {
		return false
	}
	return int64(m.options.Runtime.Elapsed()-m.options.schedule.JobDuration) > m.collector.searchedAt.Load()
}

// GetOldestAncestor returns the widest range of which the last search has left keys, which is the partition's own
// if it has left none. isKnown is false before a search has succeeded. Any task may call it, also on a nil Maintainer.
func (m *Maintainer) GetOldestAncestor() (ancestor keyspace.Range, isKnown bool) {
	if m == nil || m.collector.oldestAncestor.Load() == nil {
		return keyspace.Range{}, false
	}
	return *m.collector.oldestAncestor.Load(), true
}
