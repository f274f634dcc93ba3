package diagnostics

import (
	"slices"
	"sync"
)

// recentLogSize is the size of each of the two halves of a RecentLog.
const recentLogSize = 256 << 10

// ProcessLog belongs to the process, like the profiles, so it outlasts a change of the node's identity.
var ProcessLog RecentLog

// RecentLog keeps a process's last log records. The zero value is ready for concurrent use.
type RecentLog struct {
	mutex             sync.Mutex // guards the fields below
	previous, current []byte
}

// AddRecord copies record.
func (l *RecentLog) AddRecord(record []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.current)+len(record) > recentLogSize {
		l.previous, l.current = l.current, l.previous[:0]
	}
	l.current = append(l.current, record...)
}

func (l *RecentLog) getRecords() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Concat(l.previous, l.current)
}
