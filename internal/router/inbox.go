package router

import "sync"

// inbox collects submitted calls, so that a submitter never waits for the client's mutex. With one
// acquisition per call, that mutex would hand over between goroutines for every commit and bound the
// commit rate (journal/go-sdk.md). Its own mutex is acquired after the client's.
type inbox struct {
	mutex sync.Mutex
	calls []*call
	// hasDrainer is set while a goroutine is responsible for checking calls again.
	hasDrainer bool
	isClosed   bool
}

// post passes call to its queue, in order, and returns false if the client is closed. On an idle
// client the calling goroutine does that itself, which adds no latency.
func (d *dispatcher) post(call *call) bool {
	isBlocking := call.callback == nil
	d.inbox.mutex.Lock()
	if d.inbox.isClosed {
		d.inbox.mutex.Unlock()
		return false
	}
	d.inbox.calls = append(d.inbox.calls, call)
	hadDrainer := d.inbox.hasDrainer
	d.inbox.hasDrainer = true
	d.inbox.mutex.Unlock()
	if hadDrainer {
		return true
	}
	if d.mutex.TryLock() {
		d.drainAndUnlock(isBlocking)
		if d.inbox.releaseIfEmpty() {
			return true
		}
	}
	d.runtime.Go(d.runDrainer)
	return true
}

// drainAndUnlock drains the inbox. A caller that waits anyway also sends, if that cannot block.
func (d *dispatcher) drainAndUnlock(isBlocking bool) {
	d.isPosting = isBlocking
	d.drainInboxLocked()
	s := d.postedStream
	d.isPosting, d.postedStream = false, nil
	if s != nil && s.tryStartInlineSendLocked() {
		s.sendAndUnlock()
		return
	}
	d.mutex.Unlock()
	if s != nil {
		s.hasWork.Notify()
	}
}

func (d *dispatcher) runDrainer() {
	for isEmpty := false; !isEmpty; isEmpty = d.inbox.releaseIfEmpty() {
		d.mutex.Lock()
		d.drainInboxLocked()
		d.mutex.Unlock()
	}
}

// releaseIfEmpty ends the drainer's obligation if there is no call, and reports whether it did.
func (i *inbox) releaseIfEmpty() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.hasDrainer = len(i.calls) > 0
	return !i.hasDrainer
}

func (i *inbox) close() (wasOpen bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	wasOpen, i.isClosed = !i.isClosed, true
	return wasOpen
}

func (d *dispatcher) drainInboxLocked() {
	d.inbox.mutex.Lock()
	d.drained, d.inbox.calls = d.inbox.calls, d.drained[:0]
	d.inbox.mutex.Unlock()
	for _, call := range d.drained {
		d.trackLocked(call)
		d.enqueueLocked(call)
	}
	clear(d.drained)
}
