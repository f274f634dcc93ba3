//go:build !linux

package goruntime

// region is empty, because only Linux has transparent huge pages.
type region struct{}

func adviseRegion() *region { return &region{} }

func (*region) requestPrefault(heapSize uint64) (mappedSize uint64) { return heapSize }

func (*region) restartPrefault() {}
