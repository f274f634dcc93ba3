package flush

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

// flushRequests holds the waiters in the order of their requests.
type flushRequests []flushWaiter

func (r flushRequests) hasWaiterAfter(index uint64) bool {
	return len(r) > 0 && r[len(r)-1].index > index
}

// releaseWaiters completes, in order, the requests whose log is published and confirmed by lineage.
func (r *flushRequests) releaseWaiters(flushedIndex uint64, lineage *leaderLineage, now time.Duration) {
	for _, waiter := range *r {
		if waiter.index > flushedIndex || !lineage.isFlushConfirmed(waiter, now) {
			return
		}
		waiter.result.Set(struct{}{}, nil)
		*r = (*r)[1:]
	}
}

func (r flushRequests) failAll(err error) {
	for _, waiter := range r {
		waiter.result.Set(struct{}{}, err)
	}
}

// requestFlush returns a future that is set once every applied write is published.
func (f *flusher) requestFlush() *sched.Future[struct{}] {
	active := f.state.GetActiveMemtable()
	index := active.StartIndex
	if active.Size > 0 {
		index++
	} else if f.state.GetMemtableCount() == 1 {
		index = 0
	}
	if count := len(f.requests); count == 0 || f.requests[count-1].index != index {
		result := sched.NewFuture[struct{}](f.node.Runtime)
		waiter := flushWaiter{index: index, result: result, requestedAt: f.host.Now()}
		if index <= f.state.Published.FlushedIndex {
			waiter.checkNumber = f.owner.lineage.requestCheck()
		}
		f.requests = append(f.requests, waiter)
	}
	f.state.Group.Wake()
	return f.requests[len(f.requests)-1].result
}
