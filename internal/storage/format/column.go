package format

import "math/bits"

// A column is a sequence of integers in a bit stream, whose first bit is the lowest one of its first byte. It starts
// with a width in widthBitCount bits. A value with n significant bits more than the width is n zeros, a one, and its
// bits below the highest. A value that fits into the width is a one and that many bits. This takes about a quarter
// of a bit more than the entropy of exponentially distributed values, and an outlier costs only twice its size.
const widthBitCount = 6

// columnWriter appends columns to data.
type columnWriter struct {
	data []byte
	// pending holds the pendingCount bits that do not yet fill a byte.
	pending      uint64
	pendingCount int
}

// writeBits writes the lowest count bits of value.
func (w *columnWriter) writeBits(value uint64, count int) {
	for ; count > 0; value, count = value>>32, count-32 {
		stepCount := min(count, 32)
		w.pending |= value & (1<<stepCount - 1) << w.pendingCount
		for w.pendingCount += stepCount; w.pendingCount >= 8; w.pendingCount -= 8 {
			w.data, w.pending = append(w.data, byte(w.pending)), w.pending>>8
		}
	}
}

// selectWidth returns the width with which values take the fewest bits.
func selectWidth(values []uint64) (width int) {
	var counts [65]int
	for _, value := range values {
		counts[bits.Len64(value)]++
	}
	// One more bit of width costs each value that fits a bit, and saves one for each that exceeds it by two or more.
	for fittingCount := counts[0]; 2*fittingCount+counts[width+1] < len(values); fittingCount += counts[width] {
		width++
	}
	return width
}

func (w *columnWriter) writeColumn(values []uint64) {
	width := selectWidth(values)
	w.writeBits(uint64(width), widthBitCount)
	for _, value := range values {
		excessCount := bits.Len64(value >> width)
		w.writeBits(0, excessCount)
		w.writeBits(1, 1)
		w.writeBits(value, width+max(excessCount-1, 0))
	}
}

// finishColumns returns data, whose last byte is filled with zeros.
func (w *columnWriter) finishColumns() []byte {
	w.writeBits(0, (8-w.pendingCount)%8)
	return w.data
}

// columnReader reads the result of a columnWriter. Its results are meaningless once isInvalid is set.
type columnReader struct {
	data         []byte
	pending      uint64
	pendingCount int
	isInvalid    bool
}

func (r *columnReader) readBits(count int) (value uint64) {
	for offset := 0; offset < count; offset += 32 {
		stepCount := min(count-offset, 32)
		for ; r.pendingCount < stepCount; r.pendingCount += 8 {
			if len(r.data) == 0 {
				r.isInvalid = true
				return 0
			}
			r.pending, r.data = r.pending|uint64(r.data[0])<<r.pendingCount, r.data[1:]
		}
		value |= r.pending & (1<<stepCount - 1) << offset
		r.pending, r.pendingCount = r.pending>>stepCount, r.pendingCount-stepCount
	}
	return value
}

// readZeros reads up to and including the next one, and returns the number of zeros.
func (r *columnReader) readZeros() (count int) {
	for r.pending == 0 {
		if len(r.data) == 0 {
			r.isInvalid = true
			return 0
		}
		count += r.pendingCount
		r.pending, r.pendingCount, r.data = uint64(r.data[0]), 8, r.data[1:]
	}
	zeroCount := bits.TrailingZeros64(r.pending)
	r.pending, r.pendingCount = r.pending>>(zeroCount+1), r.pendingCount-zeroCount-1
	return count + zeroCount
}

// readColumn appends count values to values, or fewer if the column is invalid.
func (r *columnReader) readColumn(values []uint64, count int64) []uint64 {
	width := int(r.readBits(widthBitCount))
	for ; count > 0 && !r.isInvalid; count-- {
		excessCount := r.readZeros()
		r.isInvalid = r.isInvalid || width+excessCount > 64
		if excessCount == 0 {
			values = append(values, r.readBits(width))
		} else if !r.isInvalid {
			lowCount := width + excessCount - 1
			values = append(values, 1<<lowCount|r.readBits(lowCount))
		}
	}
	return values
}
