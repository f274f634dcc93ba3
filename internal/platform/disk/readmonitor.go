package disk

import (
	"container/list"
	"sync"
	"time"
)

// ReadMonitor is an FS that knows for how long its reads have been pending.
type ReadMonitor struct {
	FS
	getElapsed func() time.Duration

	mutex sync.Mutex // guards the fields below
	// startTimes holds a time.Duration for each pending read, oldest first.
	startTimes list.List
	// maxDuration is that of the reads that have completed since the last TakeMaxReadDuration.
	maxDuration time.Duration
}

type monitoredFile struct {
	File
	monitor *ReadMonitor
}

// NewReadMonitor wraps filesystem. getElapsed is a monotonic clock.
func NewReadMonitor(filesystem FS, getElapsed func() time.Duration) *ReadMonitor {
	return &ReadMonitor{FS: filesystem, getElapsed: getElapsed}
}

// Open implements FS.
func (m *ReadMonitor) Open(name string, flags OpenFlags) (File, error) {
	file, err := m.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, m}, nil
}

// GetOldestReadAge returns 0 if no read is pending.
func (m *ReadMonitor) GetOldestReadAge() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if oldest := m.startTimes.Front(); oldest != nil {
		return m.getElapsed() - oldest.Value.(time.Duration)
	}
	return 0
}

// TakeMaxReadDuration covers the pending reads, and those that have completed since the last call.
func (m *ReadMonitor) TakeMaxReadDuration() time.Duration {
	duration := m.GetOldestReadAge()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	duration, m.maxDuration = max(duration, m.maxDuration), 0
	return duration
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	m := f.monitor
	m.mutex.Lock()
	element := m.startTimes.PushBack(m.getElapsed())
	m.mutex.Unlock()
	count, err := f.File.ReadAt(buffer, offset)
	m.mutex.Lock()
	m.maxDuration = max(m.maxDuration, m.getElapsed()-m.startTimes.Remove(element).(time.Duration))
	m.mutex.Unlock()
	return count, err
}
