package goruntime

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetSystemMemorySize returns the machine's physical memory in bytes, or 0 if it is unknown.
func GetSystemMemorySize() int64 {
	size, _ := memlimit.FromSystem() // The size is 0 after an error.
	return int64(min(size, math.MaxInt64))
}
