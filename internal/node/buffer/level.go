package buffer

import "cmp"

// encodedFullDisk is how a frame says that the disk is full. Nodes of release 0.4.0 send and expect this value.
const encodedFullDisk = 1.25 + 1.0/128

// Level says how full a node's buffer is.
type Level struct {
	// Fill is the used fraction of the capacity. It is FullFill if IsDiskFull.
	Fill float64
	// IsDiskFull is true while the log is using its reserve, which is for flush records and elections.
	IsDiskFull bool
}

// ExceedsFill is true for every threshold if the disk is full.
func (l Level) ExceedsFill(threshold float64) bool { return l.IsDiskFull || l.Fill > threshold }

// Compare orders levels by their free space, the most first.
func (l Level) Compare(other Level) int {
	switch {
	case l.IsDiskFull == other.IsDiskFull:
		return cmp.Compare(l.Fill, other.Fill)
	case l.IsDiskFull:
		return 1
	default:
		return -1
	}
}

// EncodeLevel returns the value for Frame.buffer_fill.
func EncodeLevel(level Level) float32 {
	if level.IsDiskFull {
		return encodedFullDisk
	}
	return float32(level.Fill)
}

// DecodeLevel is the inverse of EncodeLevel.
func DecodeLevel(value float32) Level {
	if value == encodedFullDisk {
		return Level{Fill: FullFill, IsDiskFull: true}
	}
	return Level{Fill: float64(value)}
}
