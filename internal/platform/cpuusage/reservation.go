package cpuusage

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/goruntime"
)

const (
	reservationCheckInterval = time.Second
	// A process reserves a core while it uses at least minReservingCores, and all others on its processors use less
	// than maxForeignCores. The first is the larger, so only one of those processes keeps a reservation.
	minReservingCores, maxForeignCores = 0.75, 0.5
	// Up to maxReservingUtilization, the other cores suffice for a burst of twice the request rate.
	maxReservingUtilization = 0.55
)

// CoreReservation gives one goroutine a thread and a core of its own while the process has cores to spare. The
// goroutine then keeps its caches, and no thread that it wakes preempts it. See journal/reserved-core.md.
type CoreReservation struct {
	isRequested atomic.Bool
	// threadID is 0 unless the goroutine is locked to a thread.
	threadID atomic.Int64
	// reservedThreadID is 0 or the argument of goruntime.ReserveCore. It belongs to Run.
	reservedThreadID int
}

// UpdateThread is called frequently by the goroutine, and returns true if that is now locked to its thread.
func (r *CoreReservation) UpdateThread() (isLocked bool) {
	isRequested := r.isRequested.Load()
	switch wasLocked := r.threadID.Load() != 0; {
	case isRequested && !wasLocked:
		runtime.LockOSThread()
		r.threadID.Store(int64(goruntime.GetThreadID()))
	case !isRequested && wasLocked:
		r.threadID.Store(0)
		runtime.UnlockOSThread()
	}
	return isRequested
}

// Run follows the load of a process with a quota of coreCount cores, until ctx ends or a system call fails. No core is
// reserved afterwards.
func (r *CoreReservation) Run(ctx context.Context, coreCount int) (err error) {
	defer func() { err = errors.Join(err, r.setRequested(false)) }()
	ticker := time.NewTicker(reservationCheckInterval)
	defer ticker.Stop()
	previous, err := readSample()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if r.isRequested.Load() || readUsedSeconds()-previous.used >= minUsedSeconds {
			previous, err = r.endPeriod(previous, coreCount)
		}
	}
	return err
}

func (r *CoreReservation) endPeriod(previous sample, coreCount int) (sample, error) {
	current, err := readSample()
	if err != nil {
		return sample{}, err
	}
	return current, r.setRequested(hasSpareCore(previous, current, coreCount))
}

// setRequested reserves the core only once UpdateThread has seen an earlier request.
func (r *CoreReservation) setRequested(isRequested bool) error {
	if !isRequested {
		defer r.isRequested.Store(false)
		r.reservedThreadID = 0
		return goruntime.ReleaseCore()
	}
	r.isRequested.Store(true)
	threadID := int(r.threadID.Load())
	if threadID == 0 || threadID == r.reservedThreadID {
		return nil
	}
	r.reservedThreadID = threadID
	return goruntime.ReserveCore(threadID)
}

// hasSpareCore is false if the quota is below the processor count, because other processes then share the processors.
func hasSpareCore(previous, current sample, coreCount int) bool {
	period := current.time.Sub(previous.time).Seconds()
	usedCores := (current.used - previous.used) / period
	foreignCores := float64(coreCount) - getIdleSeconds(previous, current)/period - usedCores
	return len(current.idle) == coreCount && foreignCores < maxForeignCores &&
		usedCores >= minReservingCores && usedCores <= maxReservingUtilization*float64(coreCount)
}
