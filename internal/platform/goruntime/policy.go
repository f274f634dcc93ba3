// Package goruntime makes all of the process's settings of the Go runtime.
//
// A process starts with a postponed first collection, which suits a short command. Any other command calls
// ApplyPolicy. The variables GOGC and GOMEMLIMIT take precedence. journal/commit-latency.md has the gain of
// each measure.
package goruntime

import (
	"cmp"
	"math"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	defaultGCPercent = 100
	// initialGCPercent postpones the first collection from a heap of 4 MiB, which package initialization
	// alone almost fills, to one of 64 MiB.
	initialGCPercent = 1600
	// minLimitPercent is the least memory limit, relative to the live heap. With less room the collector would run
	// continuously, and so prolong the backlog of requests that has enlarged the heap.
	minLimitPercent = 175
	// maxGoalPercent is the heap at which a collection ends, relative to the memory limit. At the limit itself, each
	// allocation returns other pages to the kernel, which clears them again at their next use.
	maxGoalPercent = 85
)

// Policy describes how a process trades memory for fewer collections. The zero value is the runtime's
// default, within the memory limit of the cgroup.
type Policy struct {
	// GCPercent is the least growth of the heap between collections. 0 selects the default.
	GCPercent int
	// CollectionInterval lets the heap grow for this time, if that is more than GCPercent.
	CollectionInterval time.Duration
	// BallastSize is added to the live heap without using memory. It suits a process that streams data
	// through a small heap, which would otherwise be collected after every few megabytes.
	BallastSize int64
	// MaxHeapSize bounds the growth, unless the live heap needs more. 0 leaves only the bound of the cgroup.
	MaxHeapSize int64
	// OffHeapSize is the memory that counts for the cgroup, but is unknown to the runtime.
	OffHeapSize int64
}

var (
	mutex              sync.Mutex // guards the variables below and the runtime's GC percentage
	currentPolicy      Policy
	currentCgroupLimit int64  = math.MaxInt64
	ballast            []byte //nolint:unused // Only the garbage collector reads it.
)

func init() { setGCPercent(initialGCPercent) }

func setGCPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// ApplyPolicy replaces the policy of the process.
func ApplyPolicy(policy Policy) {
	mutex.Lock()
	defer mutex.Unlock()
	currentPolicy = policy
	setGCPercent(max(defaultGCPercent, policy.GCPercent))
	currentCgroupLimit = GetCgroupLimit()
	setMemoryLimit(policy.GetHeapLimit(currentCgroupLimit) + policy.BallastSize)
	if os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, policy.BallastSize)
	}
}

func setMemoryLimit(limit int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
	}
}

func (p Policy) fitLiveHeap(liveSize int64) Policy {
	if p.MaxHeapSize != 0 {
		p.MaxHeapSize = max(p.MaxHeapSize, (liveSize-p.BallastSize)*minLimitPercent/100)
	}
	return p
}

// GetHeapLimit returns the bytes that the runtime may use in a cgroup of cgroupLimit bytes.
func (p Policy) GetHeapLimit(cgroupLimit int64) int64 {
	// A tenth remains for the binary, the sockets and the page cache.
	available := cgroupLimit/10*9 - p.OffHeapSize
	// A limit below the live heap would make the collector run continuously.
	available = max(available, cgroupLimit/3)
	return min(available, cmp.Or(p.MaxHeapSize, available))
}

// GetCgroupLimit returns the memory limit of the process's cgroup in bytes, or math.MaxInt64 without one.
func GetCgroupLimit() int64 {
	limit, err := memlimit.FromCgroup()
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(limit, math.MaxInt64))
}
