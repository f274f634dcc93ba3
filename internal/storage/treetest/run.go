package treetest

import (
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/platform/simsched"
)

// Run calls test with a cluster of one empty, published partition, in a simulation with virtual time.
func Run(t T, seed uint64, test func(*Cluster)) {
	var failure any
	var stack string
	err := simsched.New(seed).Run(365*24*time.Hour, func(process *simsched.Process) {
		// Package rapid reports through panics, which must not end in the scheduler.
		defer func() { failure, stack = recover(), formatCallers() }()
		c := NewCluster(t, process)
		test(c)
		c.Close()
	})
	// Package rapid accepts any smaller input that panics from the same line. A discarded input therefore needs its
	// own line, or it would replace the failure that is being minimized.
	switch {
	case fmt.Sprintf("%T", failure) == "rapid.invalidData":
		panic(failure)
	case failure != nil:
		t.Fatalf("%v\n%s", failure, stack)
	case err != nil:
		t.Fatalf("%v", err)
	}
}

// formatCallers omits the addresses of a stack trace, because package rapid requires the same text in each run.
func formatCallers() string {
	var text strings.Builder
	for depth := 2; ; depth++ {
		_, file, line, isFound := runtime.Caller(depth)
		if !isFound {
			return text.String()
		}
		fmt.Fprintf(&text, "    %s:%d\n", file, line)
	}
}
