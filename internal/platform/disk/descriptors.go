package disk

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// descriptorTimeout exceeds the time for which an idle connection to the store keeps its descriptor.
	descriptorTimeout = 2 * time.Minute
	// descriptorPollInterval is short, because listeners and dialers compete for each freed descriptor.
	descriptorPollInterval = time.Millisecond
)

// waitForDescriptor repeats open while no file descriptor is free. Callers treat other errors as a failed disk, which
// can stop the node, whereas they tolerate a stalled one.
func waitForDescriptor[T any](open func() (T, error)) (T, error) {
	for startTime := time.Now(); ; time.Sleep(descriptorPollInterval) {
		value, err := open()
		if !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) || time.Since(startTime) > descriptorTimeout {
			return value, err
		}
	}
}
