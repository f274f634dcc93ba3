package partition

import (
	"iter"
	"strings"
	"unsafe"
)

const idBlockSize = 16 << 10

// idList is an append-only list of session IDs in shared blocks. With a string for each, marking them would
// be most of a garbage collection. A copy of the list stays valid while the original grows.
type idList struct {
	blocks    [][]byte
	locations chunkedList[idLocation]
	// usedSize is that of the last block.
	usedSize int
}

type idLocation struct{ blockIndex, offset, length int32 }

func (l *idList) getCount() int { return int(l.locations.count) }

func (l *idList) addID(id []byte) {
	if len(l.blocks) == 0 || l.usedSize+len(id) > idBlockSize {
		l.blocks = append(l.blocks, make([]byte, max(idBlockSize, len(id))))
		l.usedSize = 0
	}
	last := len(l.blocks) - 1
	l.locations.addElement(idLocation{int32(last), int32(l.usedSize), int32(len(id))})
	l.usedSize += copy(l.blocks[last][l.usedSize:], id)
}

// getID returns a string that shares the list's memory.
func (l *idList) getID(index int) string {
	location := l.locations.getElement(int32(index))
	return unsafe.String(unsafe.SliceData(l.blocks[location.blockIndex][location.offset:]), location.length)
}

func (l *idList) iterateIDs() iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for index := range l.getCount() {
			if !yield(index, l.getID(index)) {
				return
			}
		}
	}
}

func (l *idList) getCommonPrefixLength() int {
	var prefix string
	for index, id := range l.iterateIDs() {
		if index == 0 {
			prefix = id
		}
		for !strings.HasPrefix(id, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return len(prefix)
}
