package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// flushWaiter is a flush request for the log up to index.
type flushWaiter struct {
	index  uint64
	result *sched.Future[struct{}]
	// checkNumber is 0 if a publication, and therefore a check, follows the request.
	checkNumber uint64
	requestedAt time.Duration
}

// requestFlush returns a future that is set once every applied write is published.
func (f *flusher) requestFlush() *sched.Future[struct{}] {
	p := f.partition
	active := p.getActiveMemtable()
	index := active.startIndex
	if active.size > 0 {
		index++
	} else if p.getMemtableCount() == 1 {
		index = 0
	}
	if count := len(f.waiters); count == 0 || f.waiters[count-1].index != index {
		result := sched.NewFuture[struct{}](p.manager.options.Runtime)
		waiter := flushWaiter{index: index, result: result, requestedAt: p.manager.host.Now()}
		if index <= p.published.FlushedIndex {
			waiter.checkNumber = p.lineage.requestCheck()
		}
		f.waiters = append(f.waiters, waiter)
	}
	p.group.Wake()
	return f.waiters[len(f.waiters)-1].result
}

func (f *flusher) releaseWaiters() {
	p := f.partition
	for len(f.waiters) > 0 && f.waiters[0].index <= p.published.FlushedIndex && f.isFlushConfirmed(f.waiters[0]) {
		f.waiters[0].result.Set(struct{}{}, nil)
		f.waiters = f.waiters[1:]
	}
}
