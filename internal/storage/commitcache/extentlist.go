package commitcache

import (
	"encoding/binary"
	"sort"
)

// extentBlockSize is the memory of an extentBlock.
const extentBlockSize = 64

// extent locates the record that supplies the messages [firstIndex, nextIndex). The record starts at
// firstIndex, and holds further messages if they were replaced later.
type extent struct {
	firstIndex, nextIndex uint64
	position, length      uint64
}

// extentList is a linked list of blocks with ascending and disjoint extents. A session has one extent for each flush
// in its life, so they are stored as differences, in about 10 bytes each.
type extentList struct {
	firstBlock, lastBlock, blockCount uint32
	// lastNextIndex and lastPosition are those of the last extent.
	lastNextIndex, lastPosition uint64
}

// extentBlock holds whole extents in data[:length].
type extentBlock struct {
	next   uint32
	length uint8
	data   [extentBlockSize - 5]byte
}

// extentStore holds the blocks of all extent lists.
type extentStore struct{ slab[extentBlock] }

func (s *extentStore) appendExtent(list *extentList, added extent) {
	packed := binary.AppendVarint(make([]byte, 0, 4*binary.MaxVarintLen64), int64(added.position-list.lastPosition))
	for _, value := range [...]uint64{
		added.firstIndex - list.lastNextIndex, added.nextIndex - added.firstIndex, added.length,
	} {
		packed = binary.AppendUvarint(packed, value)
	}
	last := s.getValue(list.lastBlock)
	if list.blockCount == 0 || int(last.length)+len(packed) > len(last.data) {
		last = s.appendBlock(list)
	}
	last.length += uint8(copy(last.data[last.length:], packed))
	list.lastNextIndex, list.lastPosition = added.nextIndex, added.position
}

func (s *extentStore) appendBlock(list *extentList) *extentBlock {
	index := s.allocateValue()
	if list.blockCount == 0 {
		list.firstBlock = index
	} else {
		s.getValue(list.lastBlock).next = index
	}
	list.lastBlock = index
	list.blockCount++
	return s.getValue(index)
}

// getExtents omits the extents below minPosition, whose files are gone.
func (s *extentStore) getExtents(list *extentList, minPosition uint64) []extent {
	const typicalExtentsPerBlock = 8
	extents := make([]extent, 0, list.blockCount*typicalExtentsPerBlock)
	var current extent
	for index := list.firstBlock; index != 0; index = s.getValue(index).next {
		block := s.getValue(index)
		for packed := block.data[:block.length]; len(packed) > 0; {
			distance, size := binary.Varint(packed)
			var gap, messageCount uint64
			gap, packed = readUvarint(packed[size:])
			messageCount, packed = readUvarint(packed)
			current.length, packed = readUvarint(packed)
			current.position += uint64(distance)
			current.firstIndex = current.nextIndex + gap
			current.nextIndex = current.firstIndex + messageCount
			if current.position >= minPosition {
				extents = append(extents, current)
			}
		}
	}
	return extents
}

func (s *extentStore) setExtents(list *extentList, extents []extent) {
	for index := list.firstBlock; index != 0; {
		next := s.getValue(index).next
		s.freeValue(index)
		index = next
	}
	*list = extentList{}
	for _, added := range extents {
		s.appendExtent(list, added)
	}
}

// findExtent returns the index of the first extent that ends after messageIndex.
func findExtent(extents []extent, messageIndex uint64) int {
	return sort.Search(len(extents), func(index int) bool { return extents[index].nextIndex > messageIndex })
}

// countExtentsBelow returns the number of extents that start before messageIndex.
func countExtentsBelow(extents []extent, messageIndex uint64) int {
	return sort.Search(len(extents), func(index int) bool { return extents[index].firstIndex >= messageIndex })
}

// truncateExtents removes the messages from nextIndex on. It modifies extents.
func truncateExtents(extents []extent, nextIndex uint64) []extent {
	extents = extents[:countExtentsBelow(extents, nextIndex)]
	if len(extents) > 0 {
		last := &extents[len(extents)-1]
		last.nextIndex = min(last.nextIndex, nextIndex)
	}
	return extents
}
