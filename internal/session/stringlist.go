package session

import (
	"iter"
	"strings"
	"unsafe"
)

const stringBlockSize = 16 << 10

// stringList is an append-only list of strings in shared blocks. With an allocation for each, marking them would
// be most of a garbage collection. A copy of the list stays valid while the original grows.
type stringList struct {
	blocks    [][]byte
	locations chunkedList[stringLocation]
	// usedSize is that of the last block.
	usedSize int
}

type stringLocation struct{ blockIndex, offset, length int32 }

func (l *stringList) getCount() int { return int(l.locations.count) }

func (l *stringList) addString(value []byte) {
	if len(l.blocks) == 0 || l.usedSize+len(value) > stringBlockSize {
		l.blocks = append(l.blocks, make([]byte, max(stringBlockSize, len(value))))
		l.usedSize = 0
	}
	last := len(l.blocks) - 1
	l.locations.addElement(stringLocation{int32(last), int32(l.usedSize), int32(len(value))})
	l.usedSize += copy(l.blocks[last][l.usedSize:], value)
}

// getString returns a string that shares the list's memory.
func (l *stringList) getString(index int) string {
	location := l.locations.getElement(int32(index))
	return unsafe.String(unsafe.SliceData(l.blocks[location.blockIndex][location.offset:]), location.length)
}

func (l *stringList) iterateStrings() iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for index := range l.getCount() {
			if !yield(index, l.getString(index)) {
				return
			}
		}
	}
}

func (l *stringList) getCommonPrefixLength() int {
	var prefix string
	for index, value := range l.iterateStrings() {
		if index == 0 {
			prefix = value
		}
		for !strings.HasPrefix(value, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return len(prefix)
}
