package tree

import (
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// KeyAllocator issues the object IDs of one partition in one term. It is safe for concurrent use.
type KeyAllocator struct {
	manifest *format.Manifest
	term     uint64

	mutex        sync.Mutex // guards the fields below
	nextSequence uint64
	// jobs holds the unfinished jobs, oldest first.
	jobs []*Job
}

// Job is a flush or a compaction whose objects may still become referenced.
type Job struct {
	allocator     *KeyAllocator
	firstSequence uint64
	// sequences holds those of the job's objects, in ascending order. The allocator's mutex guards it.
	sequences []uint64
}

// NewKeyAllocator returns the allocator of the range and generation of manifest.
func NewKeyAllocator(manifest *format.Manifest, term uint64) *KeyAllocator {
	return &KeyAllocator{
		manifest: format.NewManifest(manifest.Generation, manifest.FirstHash, manifest.LastHash), term: term,
	}
}

// StartAt must precede the first job, and makes the sequences start at the Unix microseconds of now.
// Copies of the same disks can elect leaders in the same term, whose keys must differ too.
func (a *KeyAllocator) StartAt(now time.Time) { a.nextSequence = uint64(max(0, now.UnixMicro())) }

// StartAfter must precede the first job. If previous, which may be nil, has the same term and range, it makes the
// sequences exceed those of previous even after a jump of the clock. The gap is for canceled jobs that still run.
func (a *KeyAllocator) StartAfter(previous *KeyAllocator) {
	const sequenceGap = 1 << 20
	if previous == nil || previous.term != a.term ||
		keyspace.GetRange(previous.manifest) != keyspace.GetRange(a.manifest) {
		return
	}
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	a.nextSequence = max(a.nextSequence, previous.nextSequence+sequenceGap)
}

// BeginJob starts a job. The caller ends it when its edit is applied or abandoned.
func (a *KeyAllocator) BeginJob() *Job {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	job := &Job{allocator: a, firstSequence: a.nextSequence}
	a.nextSequence, a.jobs = a.nextSequence+1, append(a.jobs, job)
	return job
}

// GetFence returns a position that no object of an unfinished or future job precedes.
func (a *KeyAllocator) GetFence() *formatpb.KeyPosition {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.jobs) > 0 {
		return &formatpb.KeyPosition{Term: a.term, Sequence: a.jobs[0].firstSequence}
	}
	return &formatpb.KeyPosition{Term: a.term, Sequence: a.nextSequence}
}

// End lets the search for orphans collect the job's unreferenced objects.
func (j *Job) End() {
	a := j.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.jobs = slices.DeleteFunc(a.jobs, func(other *Job) bool { return other == j })
}

func (j *Job) allocateID() format.ObjectID {
	a := j.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	j.sequences = append(j.sequences, a.nextSequence)
	a.nextSequence++
	return format.ObjectID{
		Range: keyspace.GetRange(a.manifest), Generation: a.manifest.Generation, Term: a.term,
		Sequence: a.nextSequence - 1,
	}
}

// GetReplacements names the objects that the job has written.
func (j *Job) GetReplacements() *formatpb.Replacements {
	j.allocator.mutex.Lock()
	defer j.allocator.mutex.Unlock()
	written := &formatpb.Replacements{Term: j.allocator.term, Sequences: slices.Clone(j.sequences)}
	format.SetReplacementWriter(written, j.allocator.manifest)
	return written
}

func (j *Job) newEdit() *formatpb.Edit {
	edit := format.NewEdit(j.allocator.manifest)
	edit.Job = &formatpb.KeyPosition{Term: j.allocator.term, Sequence: j.firstSequence}
	return edit
}
