package sched

import (
	"context"
	"testing"
	"time"
)

func TestClockOffsetKeepsTheTimersOfTheSystem(t *testing.T) {
	runtime := WithClockOffset(NewSystemRuntime(), func() time.Duration { return 48 * time.Hour })
	if offset := time.Until(runtime.Now()); offset < 47*time.Hour {
		t.Errorf("the offset is %v; expected 48h", offset)
	}
	// The timers for one task at a time would race here, and their context has no Deadline.
	ctx, cancel := WithTimeout(context.Background(), runtime, time.Hour)
	defer cancel()
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		t.Error("the context has no deadline")
	}
}
