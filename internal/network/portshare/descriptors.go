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
	// initialTableLength is the number of descriptors for which GrowDescriptorTable takes 8 bytes of kernel memory.
	initialTableLength = 32768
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
