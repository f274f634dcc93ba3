package portshare

import (
	"container/list"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxSilentCount = 4096
	// minSilentTime is the least time that a connection gets for its first byte.
	minSilentTime = 50 * time.Millisecond
)

// GetClientConnectionLimit returns the share of the process's file descriptors for client connections.
// Silent connections take up to a sixteenth more, and duplicates GetDuplicateLimit. The rest is for files, peers
// and the object store.
func GetClientConnectionLimit() int {
	limit := getDescriptorLimit()
	return max(limit/2, limit*7/8-2048)
}

// GetDuplicateLimit returns the share for second descriptors of connections that wait for a transfer.
func GetDuplicateLimit() int { return getDescriptorLimit() / 32 }

func getDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource or pointer.
	return int(min(limit.Cur, 1<<24))
}

// silentSet bounds the connections that have not sent a byte.
type silentSet struct {
	limit int
	// mutex guards sockets, which holds a *silentSocket for each, oldest first.
	mutex   sync.Mutex
	sockets list.List
}

type silentSocket struct {
	net.Conn
	acceptTime time.Time
}

// add closes the oldest socket if the set is full. Only one goroutine calls it.
func (s *silentSet) add(socket net.Conn) (remove func()) {
	now := time.Now()
	_ = socket.SetReadDeadline(now.Add(firstByteTimeout)) // It fails only for a closed socket.
	s.mutex.Lock()
	element := s.sockets.PushBack(&silentSocket{socket, now})
	var oldest *silentSocket
	if s.sockets.Len() > s.limit {
		oldest = s.sockets.Front().Value.(*silentSocket)
	}
	s.mutex.Unlock()
	if oldest != nil {
		time.Sleep(minSilentTime - now.Sub(oldest.acceptTime))
		s.closeExcess()
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sockets.Remove(element)
	}
}

func (s *silentSet) closeExcess() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sockets.Len() > s.limit {
		s.sockets.Remove(s.sockets.Front()).(*silentSocket).Close()
	}
}
