package tree

import "cmp"

// Layout holds the sizes into which flushed data is divided. Each zero means the default. Smaller values
// let a test or a benchmark reach the structure of a large partition with little data.
type Layout struct {
	// ObjectSize ends a data object, and is at most targetObjectSize.
	ObjectSize int
	// ExtentSize ends an extent.
	ExtentSize int64
}

func (l Layout) withDefaults() Layout {
	return Layout{
		ObjectSize: cmp.Or(l.ObjectSize, targetObjectSize),
		ExtentSize: cmp.Or(l.ExtentSize, targetExtentSize),
	}
}
