package compaction

import (
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// minObjectLimit bounds the reduction of interrupted jobs, each of which also merges the index.
const minObjectLimit = 16

// History holds the timers of one node's maintainers. Each election and each split starts a new
// maintainer, and frequent ones would postpone forever whatever it timed by itself. A History is safe
// for concurrent use, and keeps a small entry for each partition that the node has led.
type History struct {
	mutex sync.Mutex // guards the maps and their values
	// inheritedAt holds, by the range of an ancestor, when a run that needs its objects was first seen.
	inheritedAt map[keyspace.Range]time.Duration
	// partitions is indexed by first hash, so a left half continues the entry of its parent.
	partitions map[uint64]*partitionHistory
	// sharedDamage describes the last manifest that was read of each range that shares objects with those partitions.
	sharedDamage map[keyspace.Range]sharedDamage
}

// sharedDamage is format.ListDamagedSharedObjects of one manifest. It is immutable.
type sharedDamage struct {
	manifestID format.ManifestID
	objectIDs  []format.ObjectID
}

type periodicWork int

const (
	orphanSearch periodicWork = iota
	sharingCheck
	periodicWorkCount
)

type partitionHistory struct {
	// sectionsSeenAt holds when each deduplication section was first seen.
	sectionsSeenAt map[format.ObjectID]time.Duration
	// dueTimes holds when each periodicWork is due, or 0.
	dueTimes [periodicWorkCount]time.Duration
	// objectLimit bounds the objects that one job rewrites after an interrupted job. 0 means no limit.
	objectLimit int
}

// NewHistory returns an empty History.
func NewHistory() *History {
	return &History{
		inheritedAt: map[keyspace.Range]time.Duration{}, partitions: map[uint64]*partitionHistory{},
		sharedDamage: map[keyspace.Range]sharedDamage{},
	}
}

func (h *History) getSharedDamage(hashRange keyspace.Range) sharedDamage {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.sharedDamage[hashRange]
}

func (h *History) setSharedDamage(damage sharedDamage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sharedDamage[damage.manifestID.Range] = damage
}

func (h *History) getPartitionLocked(manifest *format.Manifest) *partitionHistory {
	if h.partitions[manifest.FirstHash] == nil {
		h.partitions[manifest.FirstHash] = &partitionHistory{}
	}
	return h.partitions[manifest.FirstHash]
}

// observeInheritance returns for how long the node has known that manifest needs an ancestor's objects.
func (h *History) observeInheritance(manifest *format.Manifest, now time.Duration) (age time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	observe := func(writer keyspace.Range) {
		if writer == keyspace.GetRange(manifest) {
			return
		}
		if _, ok := h.inheritedAt[writer]; !ok {
			h.inheritedAt[writer] = now
		}
		age = max(age, now-h.inheritedAt[writer])
	}
	for _, run := range manifest.Runs {
		observe(keyspace.GetRange(run.File))
		for _, dataRange := range run.DataRanges {
			observe(keyspace.GetRange(dataRange))
		}
	}
	return age
}

// observeDedupSections returns when the node first saw each section of manifest. The result is immutable.
func (h *History) observeDedupSections(manifest *format.Manifest, now time.Duration) map[format.ObjectID]time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	partition := h.getPartitionLocked(manifest)
	sectionsSeenAt := make(map[format.ObjectID]time.Duration, len(manifest.DedupSections))
	for _, section := range manifest.DedupSections {
		id := format.GetFileID(section.File)
		seenAt, ok := partition.sectionsSeenAt[id]
		if !ok {
			seenAt = now
		}
		sectionsSeenAt[id] = seenAt
	}
	partition.sectionsSeenAt = sectionsSeenAt
	return sectionsSeenAt
}

// limitDueTime returns when work is next due, which is at latest or earlier.
func (h *History) limitDueTime(manifest *format.Manifest, work periodicWork, latest time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	dueTime := &h.getPartitionLocked(manifest).dueTimes[work]
	if *dueTime == 0 || latest < *dueTime {
		*dueTime = latest
	}
	return *dueTime
}

func (h *History) clearDueTime(manifest *format.Manifest, work periodicWork) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.getPartitionLocked(manifest).dueTimes[work] = 0
}

func (h *History) getObjectLimit(manifest *format.Manifest) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getPartitionLocked(manifest).objectLimit
}

// recordJob halves the next job after an interrupted one, so that jobs come to fit into a term, and
// doubles it after a finished one.
func (h *History) recordJob(manifest *format.Manifest, objectCount int, isInterrupted bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	partition := h.getPartitionLocked(manifest)
	if isInterrupted {
		partition.objectLimit = max(minObjectLimit, objectCount/2)
		return
	}
	partition.objectLimit *= 2
	if partition.objectLimit > maxErasedObjectCount {
		partition.objectLimit = 0
	}
}
