package pacing

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// Class is a kind of background work. Each class yields to those before it.
type Class int

// The classes, from the highest priority to the lowest.
const (
	// LateFlush drains a backlog.
	LateFlush Class = iota
	Flush
	// CatchUp sends the log to a follower that lags or is rebuilt.
	CatchUp
	Merge
	// Warming downloads what the disk cache lacks of the live sessions.
	Warming
	// Inspection is the scrub's check of new and of suspect objects, and Scan its pass over all others.
	Inspection
	Scan
	// CacheFill writes flushed commits to the disk cache. It makes no store call, so it delays no other class.
	CacheFill
	classCount
)

// Rates of a whole node, in bytes per second.
const (
	// All classes share nodeRateFactor times the inflow of the partitions that the node leads, and at least
	// minNodeRate.
	nodeRateFactor = 4
	minNodeRate    = 48 << 20

	// CatchUpRate limits what followers get beyond the progress that package replication guarantees.
	CatchUpRate    = 4 << 20
	warmingRate    = 24 << 20
	inspectionRate = 32 << 20
	// ScanRate limits the class Scan.
	ScanRate = 4 << 20

	// CacheFill runs at cacheFillFactor times the inflow of all replicas, so that its writes are nearly continuous. It
	// doubles the writes of the disk, so followers stop at an inflow of maxCacheFillInflow.
	cacheFillFactor    = 2
	maxCacheFillInflow = 150 << 20
)

const (
	// inflowTimeConstant smooths the measured inflow.
	inflowTimeConstant = 5 * time.Second
	// replicaInflowTimeConstant is shorter, so that CacheFill follows a rising load before its jobs accumulate.
	replicaInflowTimeConstant = time.Second
	// maxDebt bounds the time for which work that exceeded a rate delays later work.
	maxDebt = 2 * time.Second
	// maxPollInterval is the time for which TryAcquire keeps unused budget. An idle group calls it only that often.
	maxPollInterval = timeouts.IdleTickInterval
)

// Scheduler divides one rate among the background work of a node, whatever the number of its partitions. The
// progress that a job needs to keep up with its load or deadline is never refused, so no class starves. Only the
// speed beyond that depends on what the higher classes leave. It is safe for concurrent use.
type Scheduler struct {
	runtime sched.Runtime
	// Bursts is told of the requests of all event loops.
	Bursts *BurstDetector

	mutex sync.Mutex // guards the fields below
	// inflowRate is that of the node's leaders, and replicaInflowRate that of all its replicas.
	inflowRate, replicaInflowRate float64
	inflowUpdateTime              time.Duration
	// classEndTimes holds when the work of each class would end at the rate of that class. sharedEndTimes holds when
	// the work of that class and of all higher ones would end at the node's rate.
	classEndTimes, sharedEndTimes [classCount]time.Duration
}

// NewScheduler returns the Scheduler of an idle node.
func NewScheduler(runtime sched.Runtime) *Scheduler {
	return &Scheduler{runtime: runtime, Bursts: &BurstDetector{runtime: runtime}, inflowUpdateTime: runtime.Elapsed()}
}

// GetDuration returns the time that size bytes take at bytesPerSecond.
func GetDuration(size int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}

// RecordInflow takes the bytes that the node's leaders, and all its replicas, have buffered since the previous call.
func (s *Scheduler) RecordInflow(leaderSize, replicaSize int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.runtime.Elapsed()
	seconds := max(now-s.inflowUpdateTime, time.Microsecond).Seconds()
	weight := 1 - math.Exp(-seconds/inflowTimeConstant.Seconds())
	s.inflowRate += weight * (float64(leaderSize)/seconds - s.inflowRate)
	weight = 1 - math.Exp(-seconds/replicaInflowTimeConstant.Seconds())
	s.replicaInflowRate += weight * (float64(replicaSize)/seconds - s.replicaInflowRate)
	s.inflowUpdateTime = now
}

// GetRate returns the bytes per second that all jobs of class share if no other class is active.
func (s *Scheduler) GetRate(class Class) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if class == CacheFill {
		return s.getClassRateLocked(class) // A node without leaders has the lowest node rate, whatever its inflow.
	}
	return min(s.getClassRateLocked(class), s.getNodeRateLocked())
}

// NewPacer returns a Pacer with the current rate of class. It suits a class whose jobs run one at a time.
func (s *Scheduler) NewPacer(ctx context.Context, class Class) *Pacer {
	return NewPacer(WithSchedule(ctx, s.NewSchedule(s.GetRate(class), NoDeadline)))
}

// NewSchedule returns a Schedule whose work nearly stops during a burst of requests, until deadline.
func (s *Scheduler) NewSchedule(bytesPerSecond float64, deadline time.Duration) *Schedule {
	schedule := NewSchedule(s.runtime, bytesPerSecond, deadline)
	schedule.bursts = s.Bursts
	return schedule
}

// IsDiskBusy reports whether the inflow is too high for the CacheFill of followers.
func (s *Scheduler) IsDiskBusy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replicaInflowRate > maxCacheFillInflow
}

func (s *Scheduler) getNodeRateLocked() float64 { return max(minNodeRate, nodeRateFactor*s.inflowRate) }

func (s *Scheduler) getClassRateLocked(class Class) float64 {
	switch class {
	case LateFlush:
		return s.getNodeRateLocked()
	case CatchUp:
		return CatchUpRate
	case Warming:
		return warmingRate
	case Inspection:
		return inspectionRate
	case Scan:
		return ScanRate
	case CacheFill:
		return max(minNodeRate, cacheFillFactor*s.replicaInflowRate)
	default:
		return math.Inf(1)
	}
}

// ChargeWork records size bytes of work that cannot wait.
func (s *Scheduler) ChargeWork(class Class, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.runtime.Elapsed()
	endTimeLimit := max(s.classEndTimes[class], now+maxDebt)
	s.chargeLocked(class, size, now)
	s.classEndTimes[class] = min(s.classEndTimes[class], endTimeLimit)
}

// TryAcquire reports whether size bytes of work may start now, and then charges them. It never blocks.
func (s *Scheduler) TryAcquire(class Class, size int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.runtime.Elapsed()
	if max(s.classEndTimes[class], s.sharedEndTimes[class]) > now {
		return false
	}
	s.chargeLocked(class, size, now-maxPollInterval)
	return true
}

// Acquire returns when size bytes of work may start, or with the error of ctx. It waits for the earlier work of class,
// and at most maxYield longer for the node's rate.
func (s *Scheduler) Acquire(ctx context.Context, class Class, size int64, maxYield time.Duration) error {
	s.mutex.Lock()
	now := s.runtime.Elapsed()
	startTime := max(now, s.classEndTimes[class])
	startTime = min(max(startTime, s.sharedEndTimes[class]), startTime+maxYield)
	// Without a rate of their class, jobs do not queue behind each other, so each keeps its own maxYield.
	if !math.IsInf(s.getClassRateLocked(class), 1) {
		s.classEndTimes[class] = startTime
	}
	s.chargeLocked(class, size, now)
	s.mutex.Unlock()
	if startTime == now {
		return ctx.Err()
	}
	return sched.Sleep(ctx, s.runtime, startTime-now)
}

// chargeLocked discards the budget that was unused before startTime.
func (s *Scheduler) chargeLocked(class Class, size int64, startTime time.Duration) {
	s.classEndTimes[class] = max(s.classEndTimes[class], startTime) + GetDuration(size, s.getClassRateLocked(class))
	duration := GetDuration(size, s.getNodeRateLocked())
	for lower := class; lower < classCount; lower++ {
		s.sharedEndTimes[lower] = min(max(s.sharedEndTimes[lower], startTime)+duration, startTime+maxDebt)
	}
}
