package server

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// progressChunkSize is the most that a connection writes between two records of its progress.
	progressChunkSize = 256 << 10
	// minProgressSize is what a client must transfer to make progress.
	minProgressSize = 64 << 10
)

// clockOrigin is the zero of the monotonic times in this package.
var clockOrigin = time.Now()

// trackedConnection is a member of a connectionSet that records when it last transferred data.
type trackedConnection struct {
	net.Conn
	set          *connectionSet
	activityTime atomic.Int64
	// requestCount counts the requests in progress, other than a stream's writes.
	requestCount   atomic.Int32
	input, output  progress
	isStallCounted atomic.Bool
	// uploads has each *upload in the request memory as a key. Each counts as a transfer of input.
	uploads sync.Map
}

// progress detects that one direction of a connection has stalled while the node waits for it.
type progress struct {
	transferCount atomic.Int32
	// size counts the bytes since lastTime.
	size, lastTime atomic.Int64
}

// StartTransfer records that the node waits for the client until EndTransfer.
func (p *progress) StartTransfer() {
	if p.transferCount.Load() == 0 {
		p.addBytes(minProgressSize)
	}
	p.transferCount.Add(1)
}

func (p *progress) EndTransfer() { p.transferCount.Add(-1) }

func (p *progress) addBytes(size int) {
	totalSize := p.size.Add(int64(size))
	if totalSize >= minProgressSize {
		p.size.Store(0)
		p.lastTime.Store(int64(time.Since(clockOrigin)))
	}
}

func (p *progress) isStalled(timeout time.Duration) bool {
	return p.transferCount.Load() > 0 && time.Since(clockOrigin)-time.Duration(p.lastTime.Load()) >= timeout
}

func (c *trackedConnection) addUpload(u *upload) {
	c.input.StartTransfer()
	c.uploads.Store(u, nil)
}

func (c *trackedConnection) removeUpload(u *upload) (wasPresent bool) {
	if _, wasPresent = c.uploads.LoadAndDelete(u); wasPresent {
		c.input.EndTransfer()
	}
	return wasPresent
}

// reclaimMemory frees what c holds if it has made no progress for timeout. It does not block. Incomplete bodies move to
// spool files. Anything else is freed only by closing c.
func (c *trackedConnection) reclaimMemory(timeout time.Duration) {
	if c.input.isStalled(timeout) {
		for key := range c.uploads.Range {
			if u := key.(*upload); c.removeUpload(u) {
				go func() {
					if u.moveToFile() != nil {
						c.closeStalled()
					}
				}()
			}
		}
	}
	if c.input.isStalled(timeout) || c.output.isStalled(timeout) {
		c.closeStalled()
	}
}

func (c *trackedConnection) recordActivity() { c.activityTime.Store(int64(time.Since(clockOrigin))) }

func (c *trackedConnection) getIdleTime() time.Duration {
	return time.Since(clockOrigin) - time.Duration(c.activityTime.Load())
}

// Read implements net.Conn.
func (c *trackedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.recordActivity()
	c.input.addBytes(size)
	return size, err
}

// Write implements net.Conn.
func (c *trackedConnection) Write(data []byte) (int, error) {
	writtenSize := 0
	for chunk := range slices.Chunk(data, progressChunkSize) {
		size, err := c.Conn.Write(chunk)
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
		c.recordActivity()
		c.output.addBytes(size)
	}
	return writtenSize, nil
}

// Close implements net.Conn.
func (c *trackedConnection) Close() error {
	defer c.set.remove(c)
	return c.Conn.Close()
}

// closeStalled is the only way to free data that gRPC has queued for a client that does not read.
func (c *trackedConnection) closeStalled() {
	wasCounted := c.isStallCounted.Swap(true)
	if wasCounted {
		return
	}
	c.set.stalledCount.Inc()
	c.set.logLimiter.Do(func() {
		c.set.logger.Warn("closing a stalled client connection", "address", c.RemoteAddr().String())
	})
	c.Close()
}
