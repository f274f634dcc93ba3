//go:build !linux

package daemon

func shortenTimeSlices() {}
