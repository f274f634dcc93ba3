// Package gcdelay postpones the first garbage collection from a heap of 4 MiB to one of 64 MiB.
//
// Package initialization alone almost fills 4 MiB, so every short command would pay for a collection.
// The package has no other dependencies, and is therefore initialized early.
package gcdelay

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

// The runtime scales its minimum heap by this percentage.
const initialPercent = 1600

var restorePercent = func() {}

func init() {
	if os.Getenv("GOGC") != "" {
		return
	}
	previous := debug.SetGCPercent(initialPercent)
	restorePercent = sync.OnceFunc(func() { debug.SetGCPercent(previous) })
	runtime.AddCleanup(new([64]byte), func(struct{}) { restorePercent() }, struct{}{})
}

// Cancel restores the default at once, instead of after the first collection. Call it before any other
// change of the percentage.
func Cancel() { restorePercent() }
