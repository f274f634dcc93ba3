package cache

import (
	"slices"
	"testing"
	"time"
)

func TestErasedUntilWaitsForSlowDisk(t *testing.T) {
	runWithCache(t, Options{DiskSize: 4 << 20, MaxAge: time.Minute}, func(f *fixture) {
		keys := f.insertObjects("a", 20)
		time.Sleep(30 * time.Second)
		f.insertObjects("b", 20)
		expiry := f.options.Runtime.Elapsed() + 30*time.Second
		f.disk.SetStalled(true)
		time.Sleep(40 * time.Second)
		if !slices.ContainsFunc(keys, f.isOnDisk) || f.GetErasedUntil() > expiry {
			f.t.Errorf("GetErasedUntil is %v, expected a stalled erasure before %v", f.GetErasedUntil(), expiry)
		}
		f.disk.SetStalled(false)
		time.Sleep(30 * time.Second) // The cache pauses for as long as the write took.
		if slices.ContainsFunc(keys, f.isOnDisk) || f.GetErasedUntil() <= expiry {
			f.t.Errorf("GetErasedUntil is %v, expected a finished erasure after %v", f.GetErasedUntil(), expiry)
		}
	})
}
