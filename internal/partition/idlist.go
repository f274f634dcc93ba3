package partition

import (
	"iter"
	"unsafe"
)

// idList is an append-only list of session IDs in one buffer. With a string for each, marking them would
// be most of a garbage collection. A copy of the list stays valid while the original grows.
type idList struct {
	data []byte
	// ends holds the offset in data after each ID.
	ends []int
}

// newIDList returns an empty list with a little more capacity than previous uses.
func newIDList(previous idList) idList {
	return idList{make([]byte, 0, len(previous.data)*9/8), make([]int, 0, len(previous.ends)*9/8)}
}

func (l *idList) getCount() int { return len(l.ends) }

func (l *idList) addID(id []byte) {
	l.data = append(l.data, id...)
	l.ends = append(l.ends, len(l.data))
}

// getID returns a string that shares the list's buffer.
func (l *idList) getID(index int) string {
	start := 0
	if index > 0 {
		start = l.ends[index-1]
	}
	return unsafe.String(unsafe.SliceData(l.data[start:]), l.ends[index]-start)
}

func (l *idList) iterateIDs() iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for index := 0; index < len(l.ends); index++ {
			if !yield(index, l.getID(index)) {
				return
			}
		}
	}
}
