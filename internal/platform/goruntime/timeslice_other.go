//go:build !linux

package goruntime

// ShortenTimeSlices does nothing, because only Linux lets a thread choose its time slice.
func ShortenTimeSlices() error { return nil }
