// Package sockets has what the three client protocols share below the request pipeline: the limits on connections, the
// detection of stalled clients, and the transfer of request bodies.
package sockets

import (
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// At a limit, a new connection replaces the longest idle of evictionSampleSize others, provided that
	// it has been idle for timeouts.ReplaceableConnection.
	evictionSampleSize = 32
)

// Pool bounds the client connections of all protocols together, so that file descriptors remain
// for the WAL, the index files, the peers and the store.
type Pool struct {
	limit    int
	pipeline *frontend.Pipeline
	spool    spool
	sets     []*Set
	// mutex guards count and the connections of every set.
	mutex sync.Mutex
	count int
}

// Set bounds and tracks the client connections of one protocol.
type Set struct {
	pool       *Pool
	limit      int
	logger     *slog.Logger
	logLimiter rate.Sometimes
	metrics    report.ConnectionMetrics

	hasRemoved  sync.Cond
	connections map[*Connection]struct{}
	// streamCount of the connections carry an event stream, and do not count toward limit.
	streamCount int
	// callCount of the connections carry a call, and callCounts has those of each token.
	callCount  int
	callCounts map[string]int
}

// NewPool returns a Pool of at most limit connections. createSpoolFile returns an empty, unlinked file for the body of
// a client that pauses while others wait for its memory. If it is nil or fails, that client is disconnected.
func NewPool(pipeline *frontend.Pipeline, limit int, createSpoolFile func() (*os.File, error)) *Pool {
	return &Pool{limit: limit, pipeline: pipeline, spool: spool{createSpoolFile, pipeline.Limiter.Spool}}
}

// AddSet returns a Set of at most limit connections. All calls precede the first connection.
func (p *Pool) AddSet(protocol string, limit int) *Set {
	s := &Set{
		pool:        p,
		limit:       limit,
		logger:      p.pipeline.Options.Logger.With("protocol", protocol),
		logLimiter:  rate.Sometimes{Interval: timeouts.ConnectionLogInterval},
		metrics:     p.pipeline.Reporter.GetConnectionMetrics(protocol),
		connections: map[*Connection]struct{}{},
		callCounts:  map[string]int{},
	}
	s.hasRemoved.L = &p.mutex
	p.sets = append(p.sets, s)
	return s
}

// WrapListener returns a listener whose connections are members of s, of type *Connection.
func (s *Set) WrapListener(listener net.Listener) net.Listener {
	return &limitedListener{Listener: listener, set: s}
}

// add returns nil, or the connection that the caller must close: an idle one, or connection itself.
func (s *Set) add(connection *Connection) (dropped *Connection) {
	p := s.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var fullSet *Set
	if len(s.connections)-s.streamCount >= s.limit {
		fullSet = s
	} else if p.count >= p.limit {
		fullSet = slices.MaxFunc(p.sets, func(a, b *Set) int {
			return len(a.connections) - len(b.connections)
		})
	}
	if fullSet != nil {
		dropped = fullSet.findIdleLocked()
		if dropped == nil {
			return connection
		}
		fullSet.removeLocked(dropped)
	}
	p.count++
	s.connections[connection] = struct{}{}
	s.metrics.OpenCount.Set(float64(len(s.connections)))
	return dropped
}

// TryStartEventStream exempts c from the limit of its set until EndEventStream, so that watchers leave that to
// requests. It returns false if event streams have 7/8 of the pool's connections.
func (c *Connection) TryStartEventStream() bool {
	s := c.set
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if s.streamCount >= subtractReserve(s.pool.limit) {
		return false
	}
	s.streamCount++
	return true
}

// EndEventStream follows a successful TryStartEventStream.
func (c *Connection) EndEventStream() {
	c.set.pool.mutex.Lock()
	defer c.set.pool.mutex.Unlock()
	c.set.streamCount--
}

// findIdleLocked relies on the random order of a map for its sample.
func (s *Set) findIdleLocked() (idlest *Connection) {
	longestIdleTime, sampledCount := timeouts.ReplaceableConnection, 0
	for connection := range s.connections {
		if connection.requestCount.Load() > 0 {
			continue
		}
		if idleTime := connection.getIdleTime(); idleTime >= longestIdleTime {
			idlest, longestIdleTime = connection, idleTime
		}
		sampledCount++
		if sampledCount == evictionSampleSize {
			break
		}
	}
	return idlest
}

func (s *Set) remove(connection *Connection) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.removeLocked(connection)
}

func (s *Set) removeLocked(connection *Connection) {
	if _, isMember := s.connections[connection]; !isMember {
		return
	}
	s.pool.count--
	delete(s.connections, connection)
	s.hasRemoved.Broadcast()
	s.metrics.OpenCount.Set(float64(len(s.connections)))
}

// CloseAll closes the current connections.
func (s *Set) CloseAll() {
	s.pool.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.pool.mutex.Unlock()
	for _, connection := range connections {
		connection.Close()
	}
}

// Track adds connection to the set. At a limit with no idle connection, it closes connection and returns nil.
func (s *Set) Track(connection net.Conn) *Connection {
	tracked := &Connection{Conn: connection, set: s}
	tracked.RecordActivity()
	dropped := s.add(tracked)
	if dropped == nil {
		return tracked
	}
	dropped.Conn.Close()
	s.logLimiter.Do(func() {
		s.logger.Warn("closing client connections at the limit", "connection_limit", min(s.limit, s.pool.limit))
	})
	if dropped == tracked {
		s.metrics.RefusedCount.Inc()
		return nil
	}
	dropped.set.metrics.EvictedCount.Inc()
	return tracked
}

// WaitUntilEmpty returns when every connection is closed.
func (s *Set) WaitUntilEmpty() {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	for len(s.connections) > 0 {
		s.hasRemoved.Wait()
	}
}

// limitedListener closes a connection beyond the limit at once. Leaving it in the accept queue would
// also block the peers, which share the gRPC port.
type limitedListener struct {
	net.Listener
	set *Set
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		tracked := l.set.Track(connection)
		if tracked != nil {
			return tracked, nil
		}
	}
}
