package sched

import "time"

type offsetRuntime struct {
	Runtime
	getOffset func() time.Duration
}

// WithClockOffset returns runtime with getOffset added to its wall clock.
func WithClockOffset(runtime Runtime, getOffset func() time.Duration) Runtime {
	return offsetRuntime{runtime, getOffset}
}

func (r offsetRuntime) Now() time.Time { return r.Runtime.Now().Add(r.getOffset()) }

// isSystem reports whether the tasks of runtime are goroutines. Any other runtime runs one task at a time.
func isSystem(runtime Runtime) bool {
	if wrapper, isWrapper := runtime.(offsetRuntime); isWrapper {
		return isSystem(wrapper.Runtime)
	}
	_, isSystem := runtime.(*systemRuntime)
	return isSystem
}
