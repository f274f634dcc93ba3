package partition

// An event loop keeps up to maxSpareSliceCount slices of completed proposals, each for up to maxSpareWriteCount writes.
const maxSpareSliceCount, maxSpareWriteCount = 16, 512

// spareWrites reuses the slices of proposal.writes, which would be a tenth of the garbage of a small commit.
type spareWrites [][]acceptedWrite

// takeSlice returns an empty slice with at least capacity.
func (s *spareWrites) takeSlice(capacity int) (writes []acceptedWrite) {
	if last := len(*s) - 1; last >= 0 {
		writes, (*s)[last], *s = (*s)[last], nil, (*s)[:last]
	}
	if cap(writes) < capacity {
		return make([]acceptedWrite, 0, capacity)
	}
	return writes
}

func (s *spareWrites) addSlice(writes []acceptedWrite) {
	if len(*s) < maxSpareSliceCount && cap(writes) <= maxSpareWriteCount {
		clear(writes)
		*s = append(*s, writes[:0])
	}
}
