//go:build !linux

package goruntime

// region is empty, because only Linux has transparent huge pages.
type region struct{}

func adviseRegion() *region { return &region{} }

func (*region) prefault(uint64, float64) {}

func (*region) restartPrefault() {}
