package flush

import (
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// Shard is what a Replica uses of its event loop.
type Shard interface {
	// IterateFlushes yields the replicas of the event loop.
	IterateFlushes(yield func(*Replica) bool)
	// IterateNodeFlushes yields those of all event loops. It runs in a callback of shard.Set.Post.
	IterateNodeFlushes(yield func(*Replica) bool)
	// PostToShards runs callback on each event loop of the node.
	PostToShards(callback func(Shard))
	// Submit may be called by any task.
	Submit(submissions ...backend.Submission)
}

// Writer is the other proposer of a leader's entries.
type Writer interface {
	// IsWritingFragments is true while a seal would separate a commit's fragments from its record.
	IsWritingFragments() bool
	// LimitRange follows the proposal of a split. The writer then refuses the sessions after lastHash.
	LimitRange(lastHash uint64)
}

// Replica is the part of one replica's flushes that outlives its terms. Its methods run on the event loop.
type Replica struct {
	service *Service
	shard   Shard
	state   *replica.State
	// onDivergence follows the discovery that the log lacks the state of the bucket.
	onDivergence func()
	lineage      lineageState
	// flusher is nil unless the replica is leading.
	flusher *flusher
	// lastKeys is nil or the allocator of the newest flushTerm.
	lastKeys *tree.KeyAllocator
	// retention outlives the flushers, so that elections neither postpone nor restart a scan.
	retention atomic.Pointer[retentionState]
}

// NewReplica returns the Replica of a follower.
func (s *Service) NewReplica(shard Shard, state *replica.State, onDivergence func()) *Replica {
	r := &Replica{service: s, shard: shard, state: state, onDivergence: onDivergence}
	r.retention.Store(&retentionState{dueAt: s.node.Runtime.Elapsed() + s.node.GetRetentionRetryDelay()})
	return r
}

// StartTerm starts to flush the replica's current range. StopTerm must follow the end of its leadership, and a split.
func (r *Replica) StartTerm(writer Writer) { r.flusher = newFlusher(r, writer) }

// StopTerm cancels the tasks of the term, and fails its requests with ErrFlusherStopped.
func (r *Replica) StopTerm() {
	r.flusher.stop()
	r.flusher = nil
}

// Advance starts the work and proposes the entries that are due.
func (r *Replica) Advance() {
	if r.flusher != nil {
		r.flusher.advance()
	}
	r.advanceLineage()
}

// HandleAppliedEdit takes the result of the Edit entry at index.
func (r *Replica) HandleAppliedEdit(index uint64, rejection error) {
	if r.flusher != nil {
		r.flusher.uploader.handleAppliedEdit(index, rejection)
		r.flusher.edits.handleAppliedEdit(index, rejection)
	}
}

// RequestFlush returns a future that is set once every applied write is published. It requires a term.
func (r *Replica) RequestFlush() *sched.Future[struct{}] { return r.flusher.requestFlush() }

// ProposeEdit proposes an edit without objects. It requires a term.
func (r *Replica) ProposeEdit(edit *formatpb.Edit) { r.flusher.proposeEdit(edit) }

// HasPendingSeal reports whether a seal is proposed and not yet applied. It requires a term.
func (r *Replica) HasPendingSeal() bool { return r.flusher.hasPendingSeal() }

// NeedsSeal reports whether the next Advance would propose a seal. It requires a term.
func (r *Replica) NeedsSeal() bool { return r.flusher.needsSeal() }

// GetBacklogLimiter returns the limiter that the uploads of the current term adapt.
func (r *Replica) GetBacklogLimiter() *buffer.BacklogLimiter { return &r.flusher.uploader.limiter }

// RequestSplit makes a leader halve its range after its next flush.
func (r *Replica) RequestSplit() {
	if r.flusher != nil && r.flusher.splitter.requestedAt == 0 {
		r.flusher.splitter.requestedAt = r.state.Host.Now()
		r.state.Group.Wake()
	}
}
