package partition

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/partition/cachefill"
	"github.com/qcommit/qcommit/internal/partition/flush"
	"github.com/qcommit/qcommit/internal/partition/read"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/partition/spill"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Shard holds the partitions of one event loop. It implements backend.Backend, which any task may call. Its other
// methods run on the event loop unless they say otherwise.
type Shard struct {
	manager *Manager
	// siblings includes this Shard.
	siblings    *Shards
	node        *replica.Node
	host        *shard.Loop
	index       int
	submissions *shard.Queue[submissionBatch]
	// partitions is sorted by first hash.
	partitions []*partition

	reader  *read.Reader
	spiller *spill.Spiller
	cache   *cachefill.Scheduler
	pacer   roundPacer
	// results leave the event loop at the end of each iteration.
	results                         backend.ResultBatch
	nextUpdate, nextManifestTimesAt time.Duration
	// All partitions reuse entryBuffer and appliedRecords.
	entryBuffer    []byte
	appliedRecords session.RecordBatch
}

func (m *Manager) newShard(host *shard.Loop, tables []*spillindex.Table) *Shard {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := &Shard{manager: m, node: m.node, host: host, index: len(m.summaries)}
	s.submissions = shard.NewQueue(host, s.startSubmissions)
	s.reader = read.NewReader(m.node, host, s, m.pageLoader)
	s.spiller = spill.NewSpiller(m.node, host, iterateParts(s, func(p *partition) *replica.State { return p.state }),
		tables)
	s.cache = cachefill.NewScheduler(m.node, host,
		iterateParts(s, func(p *partition) *cachefill.Replica { return p.cache }), m.cacheFills)
	m.summaries = append(m.summaries, summary{})
	m.ledShares, m.manifestTimes = append(m.ledShares, 0), append(m.manifestTimes, nil)
	return s
}

// iterateParts yields one part of each partition that s has at the time of the iteration.
func iterateParts[T any](s *Shard, getPart func(*partition) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, p := range s.partitions {
			if !yield(getPart(p)) {
				return
			}
		}
	}
}

// IterateFlushes implements flush.Shard.
func (s *Shard) IterateFlushes(yield func(*flush.Replica) bool) {
	iterateParts(s, func(p *partition) *flush.Replica { return p.flushes })(yield)
}

// IterateNodeFlushes implements flush.Shard.
func (s *Shard) IterateNodeFlushes(yield func(*flush.Replica) bool) {
	for _, sibling := range s.siblings.shards {
		for r := range sibling.IterateFlushes {
			if !yield(r) {
				return
			}
		}
	}
}

// PostToShards implements flush.Shard.
func (s *Shard) PostToShards(callback func(flush.Shard)) {
	for _, sibling := range s.siblings.shards {
		sibling.host.Post(func() { callback(sibling) })
	}
}

// NewStateMachine returns the state machine of a partition's group.
func (s *Shard) NewStateMachine(group *replication.Group) replication.StateMachine {
	logger := s.node.Logger.With("partition", fmt.Sprintf("%016x", group.ID()))
	state := &replica.State{Node: s.node, Host: s.host, Group: group, Logger: logger}
	p := &partition{shard: s, state: state, reads: &read.Replica{State: state}}
	p.flushes = s.manager.flushes.NewReplica(s, state, p.endWatches)
	p.cache = s.cache.NewReplica(state, p.IsReady)
	s.partitions = append(s.partitions, p)
	slices.SortFunc(s.partitions, func(a, b *partition) int {
		return cmp.Compare(a.state.Group.ID(), b.state.Group.ID())
	})
	s.node.ReplicaCount.Add(1)
	s.manager.treelessReplicaCount.Add(1)
	return p
}

func (s *Shard) removePartition(p *partition) {
	s.partitions = slices.DeleteFunc(s.partitions, func(other *partition) bool { return other == p })
	s.node.ReplicaCount.Add(-1)
	s.manager.treelessReplicaCount.Add(-1)
}

// GetBufferUsage describes the node's buffer. Any task may call it.
func (s *Shard) GetBufferUsage() buffer.Usage { return s.node.Budget.GetUsage() }

func (s *Shard) updateBudget() {
	var ledShare float64
	for _, p := range s.partitions {
		if p.writer != nil {
			ledShare += float64(p.state.Manifest.LastHash-p.state.Manifest.FirstHash) / math.MaxUint64
		}
	}
	s.manager.updateBudget(s.index, s.host.Now(), ledShare)
}

// findPartition returns nil if the shard has no replica for hash.
func (s *Shard) findPartition(hash uint64) *partition {
	index := sort.Search(len(s.partitions), func(index int) bool { return s.partitions[index].state.Group.ID() > hash })
	if index == 0 || !s.partitions[index-1].state.ContainsHash(hash) {
		return nil
	}
	return s.partitions[index-1]
}

func (s *Shard) respond(sink backend.Sink, response *pb.Response) {
	s.results.Add(sink, response, nil)
}

// StartIteration is called by the event loop before it processes the groups.
func (s *Shard) StartIteration() {
	now := s.host.Now()
	if now < s.nextUpdate {
		return
	}
	s.nextUpdate = now + timeouts.TickInterval/2
	s.node.Budget.SetDiskUsage(s.node.Log.GetWritableBytes(), s.node.Trees.GetIndexBytes())
	s.updateBudget()
	s.spiller.Advance()
	s.node.Scheduler.RecordInflow(s.node.Budget.TakeInflow())
	s.saveManifestTimes()
	var total summary
	for _, p := range s.partitions {
		p.flushes.RecordTimeForReturnedVoters()
		total.addSummary(p.getSummary())
	}
	s.manager.setSummary(s.index, now, total)
	s.cache.Advance()
	s.manager.removeUnusedFiles(now)
}

// FinishIteration publishes the results of one iteration of the event loop.
func (s *Shard) FinishIteration() {
	s.results.Publish()
	if cap(s.entryBuffer) > 4*targetEntrySize {
		s.entryBuffer = nil
	}
}

// RequestSplit halves a partition that this node leads, after its next flush, if it still has depth.
func (s *Shard) RequestSplit(firstHash uint64, depth uint32) {
	p := s.findPartition(firstHash)
	if p != nil && p.state.Manifest.FirstHash == firstHash && p.state.Manifest.LastHash > firstHash &&
		p.state.Manifest.Depth == depth {
		p.flushes.RequestSplit()
	}
}
