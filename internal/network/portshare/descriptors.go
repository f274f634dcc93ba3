package portshare

import (
	"container/list"
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxPendingCount = 4096
	// minPendingTime is the least time that a connection gets until another one can evict it.
	minPendingTime = 50 * time.Millisecond
	// initialTableLength is the number of descriptors for which GrowDescriptorTable takes 8 bytes of kernel memory.
	initialTableLength = 32768
)

// GetClientConnectionLimit returns the share of the process's file descriptors for client connections.
// The pending connections of a node's two Listeners take up to a sixteenth more, and duplicates GetDuplicateLimit.
// The rest is for files, peers and the object store.
func GetClientConnectionLimit() int {
	limit := getDescriptorLimit()
	return max(limit/2, limit*7/8-2048)
}

// GetDuplicateLimit returns the share for second descriptors of connections that wait for a transfer.
func GetDuplicateLimit() int { return getDescriptorLimit() / 32 }

// GrowDescriptorTable enlarges the process's descriptor table in advance. Linux doubles the table on demand, and
// each time blocks every thread that needs a descriptor for an RCU grace period, which is tens of milliseconds on
// a busy machine. A burst of connections would wait for several doublings, and so would the opening of a file.
func GrowDescriptorTable() {
	// The table never shrinks. After a failure it still grows on demand.
	lastDescriptor := min(initialTableLength, getDescriptorLimit()) - 1
	if duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, lastDescriptor); err == nil {
		unix.Close(duplicate)
	}
}

func getDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource or pointer.
	return int(min(limit.Cur, 1<<24))
}

// pendingSet bounds the accepted connections that no other limit counts yet: those that have sent no byte, wait for
// Listener.Accept, or are in a peer handshake.
type pendingSet struct {
	// slots has one element for each such connection. An evicted one keeps it until its descriptor is closed.
	slots chan struct{}
	// mutex guards connections, which holds a *pendingConnection for each, oldest first.
	mutex       sync.Mutex
	connections list.List
}

type pendingConnection struct {
	evict      context.CancelFunc
	acceptTime time.Time
}

// add blocks while the set is full, and evicts the oldest connection unless one leaves. Only one goroutine calls it.
func (s *pendingSet) add(evict context.CancelFunc) (remove func()) {
	s.acquireSlot()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	element := s.connections.PushBack(&pendingConnection{evict, time.Now()})
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.connections.Remove(element)
		<-s.slots
	}
}

func (s *pendingSet) acquireSlot() {
	if oldest := s.getOldestIfFull(); oldest != nil {
		select {
		case s.slots <- struct{}{}:
			return
		case <-time.After(minPendingTime - time.Since(oldest.acceptTime)):
			oldest.evict()
		}
	}
	s.slots <- struct{}{}
}

func (s *pendingSet) getOldestIfFull() *pendingConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connections.Len() < cap(s.slots) {
		return nil
	}
	return s.connections.Front().Value.(*pendingConnection)
}
