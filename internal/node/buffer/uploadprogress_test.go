package buffer

import (
	"testing"
	"time"
)

func TestFullBufferAdmitsRateOfUnfinishedUploads(t *testing.T) {
	const limit, storeRate, commitSize, step = 1024 * mebibyte, 4 * mebibyte, mebibyte / 8, 10 * time.Millisecond
	controller, fill := newAdmissionController(limit), stalledFill
	// The store receives bytes from second 2 to second 8, and no upload ends.
	var admittedSizes [12]float64
	for now := step; now < 12*time.Second; now += step {
		controller.Update(now, fill, 0)
		if now >= 2*time.Second && now < 8*time.Second {
			controller.AddProgress(now, storeRate*step.Seconds())
		}
		if _, isAdmitted := controller.Admit(now, commitSize, 0, 1, 0); isAdmitted {
			admittedSizes[now/time.Second] += commitSize
			fill += float64(commitSize) / limit
		}
	}
	for second, ratio := range map[int]float64{0: 0, 1: 0, 3: 1, 4: 1, 5: 1, 6: 1, 7: 1, 10: 0, 11: 0} {
		if size := admittedSizes[second]; size < 0.8*ratio*storeRate || size > ratio*storeRate {
			t.Errorf("second %d admitted %v bytes, expected 0.8 to 1 times %v", second, size, ratio*storeRate)
		}
	}
}
