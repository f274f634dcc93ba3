package client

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
func (c *Client) post(call *call) bool {
	isBlocking := call.callback == nil
	c.inbox.mutex.Lock()
	if c.inbox.isClosed {
		c.inbox.mutex.Unlock()
		return false
	}
	c.inbox.calls = append(c.inbox.calls, call)
	hadDrainer := c.inbox.hasDrainer
	c.inbox.hasDrainer = true
	c.inbox.mutex.Unlock()
	if hadDrainer {
		return true
	}
	if c.mutex.TryLock() {
		c.drainAndUnlock(isBlocking)
		if c.inbox.releaseIfEmpty() {
			return true
		}
	}
	go c.runDrainer()
	return true
}

// drainAndUnlock drains the inbox. A caller that waits anyway also sends, if that cannot block.
func (c *Client) drainAndUnlock(isBlocking bool) {
	c.isPosting = isBlocking
	c.drainInboxLocked()
	s := c.postedStream
	c.isPosting, c.postedStream = false, nil
	if s != nil && s.tryStartInlineSendLocked() {
		c.sendAndUnlock(s)
		return
	}
	c.mutex.Unlock()
	if s != nil {
		notify(s.hasWork)
	}
}

func (c *Client) runDrainer() {
	for isEmpty := false; !isEmpty; isEmpty = c.inbox.releaseIfEmpty() {
		c.mutex.Lock()
		c.drainInboxLocked()
		c.mutex.Unlock()
	}
}

// releaseIfEmpty ends the drainer's obligation if there is no call, and reports whether it did.
func (i *inbox) releaseIfEmpty() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.hasDrainer = len(i.calls) > 0
	return !i.hasDrainer
}

func (i *inbox) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
}

func (c *Client) drainInboxLocked() {
	c.inbox.mutex.Lock()
	c.drained, c.inbox.calls = c.inbox.calls, c.drained[:0]
	c.inbox.mutex.Unlock()
	for _, call := range c.drained {
		c.trackLocked(call)
		c.enqueueLocked(call)
	}
	clear(c.drained)
}
