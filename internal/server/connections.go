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

const (
	// At a limit, a new connection replaces the longest idle of evictionSampleSize others, provided that
	// it has been idle for minIdleTime.
	evictionSampleSize = 32
	minIdleTime        = 250 * time.Millisecond
)

// connectionPool bounds the client connections of all protocols together, so that file descriptors remain
// for the WAL, the index files, the peers and the store.
type connectionPool struct {
	limit int
	sets  []*connectionSet
	// mutex guards count and the connections of every set.
	mutex sync.Mutex
	count int
}

// connectionSet bounds and tracks the client connections of one protocol.
type connectionSet struct {
	pool         *connectionPool
	limit        int
	logger       *slog.Logger
	logLimiter   rate.Sometimes
	openCount    prometheus.Gauge
	refusedCount prometheus.Counter
	evictedCount prometheus.Counter
	stalledCount prometheus.Counter

	hasRemoved  sync.Cond
	connections map[*trackedConnection]struct{}
}

func (p *connectionPool) addSet(limit int, logger *slog.Logger, metrics *metrics, protocol string) *connectionSet {
	s := &connectionSet{
		pool:         p,
		limit:        limit,
		logger:       logger.With("protocol", protocol),
		logLimiter:   rate.Sometimes{Interval: 10 * time.Second},
		openCount:    metrics.connections.WithLabelValues(protocol),
		refusedCount: metrics.droppedConnections.WithLabelValues(protocol, "limit"),
		evictedCount: metrics.droppedConnections.WithLabelValues(protocol, "idle"),
		stalledCount: metrics.droppedConnections.WithLabelValues(protocol, "stalled"),
		connections:  map[*trackedConnection]struct{}{},
	}
	s.hasRemoved.L = &p.mutex
	p.sets = append(p.sets, s)
	return s
}

func (s *connectionSet) wrapListener(listener net.Listener) net.Listener {
	return &limitedListener{Listener: listener, set: s}
}

// add returns nil, or the connection that the caller must close: an idle one, or connection itself.
func (s *connectionSet) add(connection *trackedConnection) (dropped *trackedConnection) {
	p := s.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var fullSet *connectionSet
	if len(s.connections) >= s.limit {
		fullSet = s
	} else if p.count >= p.limit {
		fullSet = slices.MaxFunc(p.sets, func(a, b *connectionSet) int {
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
	s.openCount.Set(float64(len(s.connections)))
	return dropped
}

// findIdleLocked relies on the random order of a map for its sample.
func (s *connectionSet) findIdleLocked() (idlest *trackedConnection) {
	longestIdleTime, sampledCount := minIdleTime, 0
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

func (s *connectionSet) remove(connection *trackedConnection) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.removeLocked(connection)
}

func (s *connectionSet) removeLocked(connection *trackedConnection) {
	if _, isMember := s.connections[connection]; !isMember {
		return
	}
	s.pool.count--
	delete(s.connections, connection)
	s.hasRemoved.Broadcast()
	s.openCount.Set(float64(len(s.connections)))
}

func (s *connectionSet) closeAll() {
	s.pool.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.pool.mutex.Unlock()
	for _, connection := range connections {
		connection.Close()
	}
}

// track adds connection to the set. At a limit with no idle connection, it closes connection and returns nil.
func (s *connectionSet) track(connection net.Conn) *trackedConnection {
	tracked := &trackedConnection{Conn: connection, set: s}
	tracked.recordActivity()
	dropped := s.add(tracked)
	if dropped == nil {
		return tracked
	}
	dropped.Conn.Close()
	s.logLimiter.Do(func() {
		s.logger.Warn("closing client connections at the limit", "connection_limit", min(s.limit, s.pool.limit))
	})
	if dropped == tracked {
		s.refusedCount.Inc()
		return nil
	}
	dropped.set.evictedCount.Inc()
	return tracked
}

// waitUntilEmpty returns when every connection is closed.
func (s *connectionSet) waitUntilEmpty() {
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
	set *connectionSet
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		tracked := l.set.track(connection)
		if tracked != nil {
			return tracked, nil
		}
	}
}
