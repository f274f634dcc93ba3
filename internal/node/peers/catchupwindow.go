package peers

import (
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// CatchUpWindow limits the delayed appends of all groups to one node, in each timeouts.TickInterval, to half of the
// free space that the node has reported, as other leaders send too. Its next report would come too late to stop them.
type CatchUpWindow struct {
	mutex    sync.Mutex // guards the fields below
	endTime  time.Duration
	freeFill float64
}

// ReserveSpace reports whether an append that takes fill of the buffer may leave. The first of each
// interval always may, because it can be the one that releases the buffer.
func (w *CatchUpWindow) ReserveSpace(now time.Duration, reportedFill, fill float64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now >= w.endTime {
		w.endTime, w.freeFill = now+timeouts.TickInterval, (buffer.FullFill-reportedFill)/2
	} else if w.freeFill < fill {
		return false
	}
	w.freeFill -= fill
	return true
}
