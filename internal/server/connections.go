package server

import (
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// connectionSet bounds and tracks the client connections of one listener.
type connectionSet struct {
	limit        int
	logger       *slog.Logger
	logLimiter   rate.Sometimes
	openCount    prometheus.Gauge
	refusedCount prometheus.Counter
	stalledCount prometheus.Counter

	mutex      sync.Mutex
	hasRemoved sync.Cond
	// connections is guarded by mutex.
	connections map[*trackedConnection]struct{}
}

func newConnectionSet(options Options, metrics *metrics, protocol string) *connectionSet {
	s := &connectionSet{
		limit:        options.MaxConnections,
		logger:       options.Logger.With("protocol", protocol),
		logLimiter:   rate.Sometimes{Interval: 10 * time.Second},
		openCount:    metrics.connections.WithLabelValues(protocol),
		refusedCount: metrics.droppedConnections.WithLabelValues(protocol, "limit"),
		stalledCount: metrics.droppedConnections.WithLabelValues(protocol, "stalled"),
		connections:  map[*trackedConnection]struct{}{},
	}
	s.hasRemoved.L = &s.mutex
	return s
}

func (s *connectionSet) wrapListener(listener net.Listener) net.Listener {
	return &limitedListener{Listener: listener, set: s}
}

func (s *connectionSet) add(connection *trackedConnection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= s.limit {
		return false
	}
	s.connections[connection] = struct{}{}
	s.openCount.Set(float64(len(s.connections)))
	return true
}

func (s *connectionSet) remove(connection *trackedConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, connection)
	s.hasRemoved.Broadcast()
	s.openCount.Set(float64(len(s.connections)))
}

func (s *connectionSet) closeAll() {
	s.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, connection := range connections {
		connection.Close()
	}
}

// limitedListener closes a connection beyond the limit at once. Leaving it in the accept queue would
// also block the peers, which share the gRPC port.
type limitedListener struct {
	net.Listener
	set *connectionSet
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if tracked := l.set.track(connection); tracked != nil {
			return tracked, nil
		}
	}
}

// track adds connection to the set. At the limit it closes connection and returns nil.
func (s *connectionSet) track(connection net.Conn) *trackedConnection {
	if tracked := (&trackedConnection{Conn: connection, set: s}); s.add(tracked) {
		return tracked
	}
	connection.Close()
	s.refusedCount.Inc()
	s.logLimiter.Do(func() { s.logger.Warn("refusing client connections", "connection_limit", s.limit) })
	return nil
}

// waitUntilEmpty returns when every connection is closed.
func (s *connectionSet) waitUntilEmpty() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.connections) > 0 {
		s.hasRemoved.Wait()
	}
}

type trackedConnection struct {
	net.Conn
	set *connectionSet
}

// connectionAddress carries a connection to a gRPC handler, which gets only its addresses.
type connectionAddress struct {
	net.Addr
	connection *trackedConnection
}

// RemoteAddr implements net.Conn.
func (c *trackedConnection) RemoteAddr() net.Addr {
	return connectionAddress{Addr: c.Conn.RemoteAddr(), connection: c}
}

// Close implements net.Conn.
func (c *trackedConnection) Close() error {
	c.set.remove(c)
	return c.Conn.Close()
}

// closeStalled is the only way to free data that gRPC has queued for a client that does not read.
func (c *trackedConnection) closeStalled() {
	c.set.stalledCount.Inc()
	c.set.logLimiter.Do(func() { c.set.logger.Warn("closing a stalled client connection", "address", c.RemoteAddr().String()) })
	c.Close()
}
