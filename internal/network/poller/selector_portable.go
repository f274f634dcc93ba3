//go:build !linux || portablepoller

package poller

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var readDescriptor, writeDescriptor = unix.Read, unix.Write

// selector waits for input with one goroutine per socket. The build tag portablepoller tests it on Linux.
type selector struct {
	wakes, inputs chan struct{}
	// reported holds the sockets of the last waitForInput, which the next one watches again.
	reported []*socket

	mutex sync.Mutex // guards the fields below
	// isWatched has a key for each added socket, and is true while it has a goroutine or is in ready.
	isWatched map[*socket]bool
	ready     []*socket
}

func newSelector() (*selector, error) {
	return &selector{wakes: make(chan struct{}, 1), inputs: make(chan struct{}, 1), isWatched: map[*socket]bool{}}, nil
}

func (s *selector) add(added *socket) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchLocked(added)
	return nil
}

func (s *selector) watchLocked(watched *socket) {
	s.isWatched[watched] = true
	go func() {
		_ = watched.waitAsSelector() // The read reports the error.
		s.mutex.Lock()
		s.ready = append(s.ready, watched)
		s.mutex.Unlock()
		notify(s.inputs)
	}()
}

func (s *selector) remove(removed *socket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.isWatched, removed)
}

func notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (s *selector) wake() { notify(s.wakes) }

// waitForInput returns the descriptors that have input. It returns early after wake.
func (s *selector) waitForInput(timeout time.Duration) (descriptors []int) {
	s.mutex.Lock()
	for _, reported := range s.reported {
		if isWatched, isAdded := s.isWatched[reported]; isAdded && !isWatched {
			s.watchLocked(reported)
		}
	}
	s.mutex.Unlock()
	select {
	case <-s.wakes:
	case <-s.inputs:
	case <-time.After(timeout):
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reported, s.ready = s.ready, nil
	for _, reported := range s.reported {
		if s.isWatched[reported] {
			s.isWatched[reported] = false
			descriptors = append(descriptors, reported.descriptor)
		}
	}
	return descriptors
}

// requestYield has no effect, because each wait of this selector passes through the Go scheduler.
func (*selector) requestYield() {}

// waitForWake returns after timeout or wake.
func (s *selector) waitForWake(timeout time.Duration) {
	select {
	case <-s.wakes:
	case <-time.After(timeout):
	}
}

// waitAsSelector blocks until input arrives. It is exempt from waitFiles, because a delay would affect all connections.
func (s *socket) waitAsSelector() error {
	file, err := s.openWaitFile()
	if err != nil {
		return err
	}
	defer file.Close()
	return waitForEvent(file, unix.POLLIN, time.Time{})
}
