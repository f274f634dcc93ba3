package sched

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// SleepPrecisely blocks for duration. On the system runtime it blocks the thread, because the
// timers of an idle Go process fire up to 1 ms late.
func SleepPrecisely(runtime Runtime, duration time.Duration) {
	if _, isSystem := runtime.(*systemRuntime); !isSystem {
		_ = Sleep(context.Background(), runtime, duration) // the context is never canceled
		return
	}
	for deadline := time.Now().Add(duration); duration > 0; duration = time.Until(deadline) {
		timeout := unix.NsecToTimeval(int64(duration))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // the loop resumes after EINTR
	}
}
