package partition

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// The window holds between minWindowSize and maxWindowSize fragments.
const minWindowSize, maxWindowSize = 2, 24

// fragmentWindow bounds a partition's uncommitted fragments by the delay that they cause, as LEDBAT
// (RFC 6817) does. It grows while a fragment commits within half as much again as the recent minimum,
// and shrinks otherwise, whether the network, the disks or the processors are the bottleneck.
type fragmentWindow struct {
	proposals []fragmentProposal
	// extraSize is the window's size beyond minWindowSize.
	extraSize  float64
	minLatency recentMinimum
}

type fragmentProposal struct {
	index      uint64
	proposedAt time.Duration
}

func (w *fragmentWindow) hasCapacity() bool { return len(w.proposals) < minWindowSize+int(w.extraSize) }

func (w *fragmentWindow) addFragment(index uint64, now time.Duration) {
	w.proposals = append(w.proposals, fragmentProposal{index, now})
}

// getOldestAge returns 0 if no fragment is uncommitted.
func (w *fragmentWindow) getOldestAge(now time.Duration) time.Duration {
	if len(w.proposals) == 0 {
		return 0
	}
	return now - w.proposals[0].proposedAt
}

func (w *fragmentWindow) completeFragment(index uint64, now time.Duration) {
	if len(w.proposals) == 0 || w.proposals[0].index != index {
		return
	}
	latency := w.getOldestAge(now)
	w.proposals = slices.Delete(w.proposals, 0, 1)
	w.minLatency.addSample(now, latency)
	base := w.minLatency.getMinimum()
	if latency-base <= max(timeouts.FragmentQueueDelay, base/2) {
		w.extraSize = min(w.extraSize+0.25, maxWindowSize-minWindowSize)
	} else {
		w.extraSize = max(w.extraSize-0.5, 0)
	}
}
