//go:build !linux

package goruntime

import "errors"

// GetThreadID returns 0, because only Linux lets a thread choose its processors.
func GetThreadID() int { return 0 }

// ReserveCore always fails.
func ReserveCore(int) error { return errors.ErrUnsupported }

// ReleaseCore does nothing.
func ReleaseCore() error { return nil }
