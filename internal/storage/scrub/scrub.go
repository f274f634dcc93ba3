// Package scrub finds damage in a partition's objects, repairs what a replica still holds, and names
// the sessions that the rest affects.
//
// A scan (scan.go) lists and reads everything slowly, and only produces suspects. So do reads and
// downloads that fail. An inspection (inspect.go) decides about the suspects, and repeats while
// anything is damaged, so that it notices a restored object.
package scrub

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxSuspectCount bounds the objects that one partition inspects, besides the quarantined ones.
const maxSuspectCount = 4096

// errOutdated means that a newer manifest may have replaced the objects that seem to be damaged.
var errOutdated = errors.New("the tree is outdated")

// Options configure a Node.
type Options struct {
	Runtime    sched.Runtime
	Scheduler  *pacing.Scheduler
	Store      objstore.Store
	Trees      *tree.IndexStore
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Node holds what the scrubbers of one node share: the pace, the metrics, and the state that lets
// them resume after an election or a split. It is safe for concurrent use.
type Node struct {
	options                    Options
	scanStore, inspectionStore objstore.Store
	passes, repairs            prometheus.Counter

	mutex sync.Mutex // guards partitions
	// partitions is indexed by first hash, so a left half continues the state of its parent.
	partitions map[uint64]*partitionState
}

// partitionState outlives a Scrubber, whose last step can overlap the first step of its successor.
type partitionState struct {
	position atomic.Pointer[scanPosition]
	findings atomic.Pointer[Findings]

	mutex sync.Mutex // guards suspectKeys
	// suspectKeys await their first inspection.
	suspectKeys []string
}

// Findings are the immutable result of an inspection.
type Findings struct {
	// Damage is nil if every session is readable.
	Damage *pb.BucketDamage
	// Rewrites holds, by the file of their run, the objects whose quarantine a merge would change.
	Rewrites map[format.ObjectID][]format.ObjectID
	// IsConfirmed holds the objects that have been corrupt for longer than a transient store fault lasts.
	IsConfirmed map[format.ObjectID]bool

	hashRange   keyspace.Range
	damagedKeys []string
	// corruptSince holds when each existing object was first found damaged.
	corruptSince map[format.ObjectID]time.Duration
}

// NewNode registers the metrics.
func NewNode(options Options) *Node {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	readBytes := newCounter("qcommit_scrub_bytes_total", "Bytes that the scrub has read from the bucket.")
	newPacedStore := func(class pacing.Class) objstore.Store {
		return tree.NewPacedStore(options.Store, options.Runtime, options.Scheduler, class, readBytes)
	}
	return &Node{
		options: options, partitions: map[uint64]*partitionState{},
		scanStore:       newPacedStore(pacing.Scan),
		inspectionStore: newPacedStore(pacing.Inspection),
		passes:          newCounter("qcommit_scrub_passes_total", "Complete scans of a partition."),
		repairs:         newCounter("qcommit_scrub_repairs_total", "Damaged objects stored again from a replica."),
	}
}

// Partition is the leader of a partition.
type Partition interface {
	// AcquireTree returns the newest published tree. The caller releases it.
	AcquireTree(ctx context.Context) (*tree.Tree, error)
}

// Scrubber checks one partition during one leadership. One task calls Scan, and another Inspect.
type Scrubber struct {
	*Node
	partition Partition
	// schedule shortens the intervals, because the erasure of a damaged object depends on them.
	schedule clustersettings.EraseSchedule
	// findings is nil until the first call of Inspect.
	findings atomic.Pointer[Findings]
	// hasInspected is set once findings are those of this leadership.
	hasInspected atomic.Bool
	// state is nil until the first step.
	state atomic.Pointer[partitionState]

	// The fields below belong to the task of Inspect. A new suspect waits for earliestInspectionAt, and
	// known damage also for nextInspectionAt.
	earliestInspectionAt, nextInspectionAt time.Duration
	hashRange                              keyspace.Range
	// hasRepaired holds the data objects whose repair no inspection has checked yet.
	hasRepaired map[format.ObjectID]bool
	// repairError says why the last inspection could not repair an index file.
	repairError error
}

// NewScrubber returns the scrubber of partition.
func (n *Node) NewScrubber(partition Partition, schedule clustersettings.EraseSchedule) *Scrubber {
	return &Scrubber{
		Node: n, partition: partition, schedule: schedule, hasRepaired: map[format.ObjectID]bool{},
	}
}

// GetFindings returns the result of the last inspection. Any task may call it.
func (s *Scrubber) GetFindings() Findings {
	if findings := s.findings.Load(); findings != nil {
		return *findings
	}
	return Findings{}
}

// GetDamage returns nil if no damage is known. Until the first inspection of this leadership, it returns
// what earlier leaders have recorded in manifest. Any task may call it.
func (s *Scrubber) GetDamage(manifest *format.Manifest) *pb.BucketDamage {
	if s.hasInspected.Load() {
		return s.GetFindings().Damage
	}
	return cmp.Or(s.GetFindings().Damage, DescribeQuarantine(manifest))
}

// DescribeQuarantine returns the quarantined objects of manifest, without their sessions, or nil.
func DescribeQuarantine(manifest *format.Manifest) *pb.BucketDamage {
	quarantined := format.GetQuarantinedObjects(manifest.GetRuns()...)
	if len(quarantined) == 0 {
		return nil
	}
	damage := &pb.BucketDamage{ObjectCount: uint32(len(quarantined))}
	for _, object := range quarantined {
		damage.ObjectKeys = appendName(damage.ObjectKeys, object.Key)
	}
	return damage
}

// IsScanDue reports whether Scan may have work.
func (s *Scrubber) IsScanDue() bool {
	state := s.state.Load()
	if state == nil {
		return true
	}
	position := state.position.Load()
	return position == nil ||
		s.options.Runtime.Elapsed() >= min(position.nextListingAt, position.nextPassAt, position.readBack.nextRoundAt)
}

// IsInspectionDue reports whether Inspect may have work. Only the task of Inspect calls it.
func (s *Scrubber) IsInspectionDue() bool {
	return s.options.Runtime.Elapsed() >= s.nextInspectionAt || s.options.Trees.HasSuspects(s.hashRange) ||
		s.state.Load().hasSuspects()
}

func (s *Scrubber) getState(manifest *format.Manifest) *partitionState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.partitions[manifest.FirstHash]
	if state == nil {
		state = &partitionState{}
		state.findings.Store(&Findings{})
		s.partitions[manifest.FirstHash] = state
	}
	s.state.Store(state)
	return state
}

func (p *partitionState) hasSuspects() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.suspectKeys) > 0
}

func (p *partitionState) addSuspects(keys ...string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, key := range keys {
		index, isKnown := slices.BinarySearch(p.suspectKeys, key)
		if !isKnown && len(p.suspectKeys) < maxSuspectCount {
			p.suspectKeys = slices.Insert(p.suspectKeys, index, key)
		}
	}
}

func (p *partitionState) takeSuspects() (keys []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	keys, p.suspectKeys = p.suspectKeys, nil
	return keys
}

// loadNewestManifest returns the partition's manifest, or errOutdated if the bucket has a newer one.
// What it references was not collected before the call.
func (s *Scrubber) loadNewestManifest(ctx context.Context, hashRange keyspace.Range) (*format.Manifest, error) {
	ids, err := bucket.ListManifests(ctx, s.inspectionStore, hashRange.String()+"/")
	if err != nil {
		return nil, err
	}
	newest, err := s.partition.AcquireTree(ctx)
	if err != nil {
		return nil, err
	}
	defer newest.Release()
	own := format.GetManifestID(newest.Manifest())
	for _, id := range ids {
		if id.Generation == own.Generation && id.Compare(own) > 0 {
			return nil, errOutdated
		}
	}
	return newest.Manifest(), nil
}

func (n *Node) recordRepair(key string) {
	n.options.Logger.Warn("stored a damaged object again from a replica's copy", "key", key)
	n.repairs.Inc()
}
