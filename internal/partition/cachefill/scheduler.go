// Package cachefill keeps the live sessions of every replica in the disk cache: it copies commits from the log before
// their release, and downloads those that it has missed.
package cachefill

import (
	"context"
	"iter"
	"time"

	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/shard"
)

// Service is what the Schedulers of a node share. It is safe for concurrent use.
type Service struct {
	// copyLock admits one memtable at a time, and so bounds the log entries in memory.
	copyLock   *sched.Semaphore
	congestion congestion
}

// NewService returns the Service of one node.
func NewService(runtime sched.Runtime) *Service {
	return &Service{copyLock: sched.NewSemaphore(runtime, 1)}
}

// Scheduler decides when the replicas of one event loop, on which its methods run, may write to the disk cache.
type Scheduler struct {
	*Service
	node     *replica.Node
	host     *shard.Loop
	replicas iter.Seq[*Replica]
}

// NewScheduler returns the Scheduler of host.
func NewScheduler(node *replica.Node, host *shard.Loop, replicas iter.Seq[*Replica], service *Service) *Scheduler {
	return &Scheduler{Service: service, node: node, host: host, replicas: replicas}
}

// RecordLatency reports the time from the proposal of an entry to its commit.
func (s *Scheduler) RecordLatency(latency time.Duration) { s.congestion.recordLatency(latency) }

// Advance is called periodically.
func (s *Scheduler) Advance() {
	if s.host.IsFirst() {
		s.congestion.finishWindow(s.host.Now())
	}
	s.updatePinLimit()
	s.advanceCacheWarming()
}

// Replica holds the fills and the warming of one replica. Its methods run on the event loop.
type Replica struct {
	scheduler  *Scheduler
	state      *replica.State
	isReady    func() bool
	cacheFills cacheFillQueue
	warming    cacheWarming
}

// NewReplica takes the function that reports whether the replica could serve.
func (s *Scheduler) NewReplica(state *replica.State, isReady func() bool) *Replica {
	return &Replica{scheduler: s, state: state, isReady: isReady}
}

// StartFinalFill copies the remaining memtables up to sealIndex. Another task calls wait before their release.
func (r *Replica) StartFinalFill(sealIndex uint64) (wait func(context.Context)) {
	r.startCacheFill(sealIndex)
	task := r.cacheFills.findLastTask(sealIndex)
	return func(ctx context.Context) { task.waitOrCancel(ctx, r.scheduler.getCacheFillTimeout()) }
}

// CancelTasks precedes the release of the replica's whole state.
func (r *Replica) CancelTasks() {
	r.cacheFills.cancelTasks()
	if r.warming.cancelStep != nil {
		r.warming.cancelStep()
	}
}
