package poller

import (
	"context"
	"sync/atomic"
)

// Workers runs short tasks on threads that sleep in the kernel. Waking one takes one context switch,
// where a new goroutine in an otherwise idle process takes three (journal/data-plane.md).
type Workers []*worker

type worker struct {
	poller *Poller
	isBusy atomic.Bool
}

// StartWorkers starts count workers, which stop when ctx ends.
func StartWorkers(ctx context.Context, count int) (workers Workers, err error) {
	for range count {
		w := new(worker)
		if w.poller, err = New(Options{}); err != nil {
			return nil, err
		}
		workers = append(workers, w)
		go w.poller.Run(ctx)
	}
	return workers, nil
}

// Go runs task, which may block, on an idle worker or else on a new goroutine.
func (workers Workers) Go(task func()) {
	for _, w := range workers {
		if w.isBusy.CompareAndSwap(false, true) {
			w.poller.Post(func() {
				task()
				w.isBusy.Store(false)
			})
			return
		}
	}
	go task()
}
