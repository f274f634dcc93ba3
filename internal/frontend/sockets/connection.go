package sockets

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/frontend"
)

const (
	// progressChunkSize is the most that a connection writes between two records of its progress.
	progressChunkSize = 256 << 10
	// minProgressSize is what a client must transfer to make progress.
	minProgressSize = 64 << 10
)

// clockOrigin is the zero of the monotonic times in this package.
var clockOrigin = time.Now()

// Connection is a member of a Set that records when it last transferred data. It implements
// frontend.Connection.
type Connection struct {
	net.Conn
	set          *Set
	activityTime atomic.Int64
	// requestCount counts the requests in progress, other than a stream's writes.
	requestCount   atomic.Int32
	Input, Output  Progress
	isStallCounted atomic.Bool
	ignoresTraffic atomic.Bool
	// uploads has each *upload in the request memory as a key. Each counts as a transfer of input.
	uploads sync.Map
	// nonblocking is nil while Write may block.
	nonblocking atomic.Pointer[NonblockingWriter]
}

// Progress detects that one direction of a connection has stalled while the node waits for it.
type Progress struct {
	transferCount atomic.Int32
	// size counts the bytes since lastTime.
	size, lastTime atomic.Int64
}

// StartTransfer records that the node waits for the client until EndTransfer.
func (p *Progress) StartTransfer() {
	if p.transferCount.Load() == 0 {
		p.AddBytes(minProgressSize)
	}
	p.transferCount.Add(1)
}

// EndTransfer follows StartTransfer.
func (p *Progress) EndTransfer() { p.transferCount.Add(-1) }

// AddBytes records that the client has transferred size bytes.
func (p *Progress) AddBytes(size int) {
	totalSize := p.size.Add(int64(size))
	if totalSize >= minProgressSize {
		p.size.Store(0)
		p.lastTime.Store(int64(time.Since(clockOrigin)))
	}
}

func (p *Progress) isStalled(timeout time.Duration) bool {
	return p.transferCount.Load() > 0 && time.Since(clockOrigin)-time.Duration(p.lastTime.Load()) >= timeout
}

func (c *Connection) addUpload(u *upload) {
	c.Input.StartTransfer()
	c.uploads.Store(u, nil)
}

func (c *Connection) removeUpload(u *upload) (wasPresent bool) {
	if _, wasPresent = c.uploads.LoadAndDelete(u); wasPresent {
		c.Input.EndTransfer()
	}
	return wasPresent
}

// ReclaimMemory frees what c holds if it has made no progress for timeout. It does not block. Incomplete bodies move to
// spool files. Anything else is freed only by closing c.
func (c *Connection) ReclaimMemory(timeout time.Duration) {
	if c.Input.isStalled(timeout) {
		for key := range c.uploads.Range {
			if u := key.(*upload); c.removeUpload(u) {
				go func() {
					if u.moveToFile() != nil {
						c.CloseStalled()
					}
				}()
			}
		}
	}
	if c.Input.isStalled(timeout) || c.Output.isStalled(timeout) {
		c.CloseStalled()
	}
}

// GetAddress implements frontend.Connection.
func (c *Connection) GetAddress() string { return c.RemoteAddr().String() }

// CountRequests implements frontend.Connection.
func (c *Connection) CountRequests(delta int32) {
	if c.ignoresTraffic.Load() {
		c.activityTime.Store(int64(time.Since(clockOrigin)))
	}
	c.requestCount.Add(delta)
}

// IgnoreTraffic makes c count as idle since its start or its last counted request, whatever else it transfers.
func (c *Connection) IgnoreTraffic() { c.ignoresTraffic.Store(true) }

// GetSendTimeout returns the time in which a client must receive a message of size bytes.
func GetSendTimeout(stallTimeout time.Duration, size int) time.Duration {
	return stallTimeout + stallTimeout*time.Duration(size/frontend.TransferChunkSize)/16
}

// RecordActivity is for input that does not pass through Read.
func (c *Connection) RecordActivity() {
	if !c.ignoresTraffic.Load() {
		c.activityTime.Store(int64(time.Since(clockOrigin)))
	}
}

func (c *Connection) getIdleTime() time.Duration {
	return time.Since(clockOrigin) - time.Duration(c.activityTime.Load())
}

// Read implements net.Conn.
func (c *Connection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.RecordActivity()
	c.Input.AddBytes(size)
	return size, err
}

// Write implements net.Conn.
func (c *Connection) Write(data []byte) (int, error) {
	if writer := c.nonblocking.Load(); writer != nil {
		return writer.write(data)
	}
	writtenSize := 0
	for chunk := range slices.Chunk(data, progressChunkSize) {
		size, err := c.Conn.Write(chunk)
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
		c.RecordActivity()
		c.Output.AddBytes(size)
	}
	return writtenSize, nil
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	defer c.set.remove(c)
	return c.Conn.Close()
}

// CloseStalled is the only way to free data that gRPC has queued for a client that does not read.
func (c *Connection) CloseStalled() {
	wasCounted := c.isStallCounted.Swap(true)
	if wasCounted {
		return
	}
	c.set.metrics.StalledCount.Inc()
	c.set.logLimiter.Do(func() {
		c.set.logger.Warn("closing a stalled client connection", "address", c.RemoteAddr().String())
	})
	c.Close()
}
