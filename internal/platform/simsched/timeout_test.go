package simsched

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

func TestContextTimeoutFollowsVirtualTime(t *testing.T) {
	err := New(1).Run(time.Hour, func(main *Process) {
		outer, cancelOuter := sched.WithTimeout(context.Background(), main, time.Minute)
		defer cancelOuter()
		ctx, cancel := sched.WithTimeout(outer, main, time.Hour)
		defer cancel()
		stop := sched.AfterFunc(main, 2*time.Second, func() { t.Error("a stopped timer has fired") })
		_ = sched.Sleep(ctx, main, time.Second)
		if remainingTime, _ := sched.GetRemainingTime(ctx, main); remainingTime != 59*time.Second || !stop() {
			t.Errorf("remainingTime = %v; expected 59s and a pending timer", remainingTime)
		}
		_ = sched.Sleep(ctx, main, 10*time.Minute)
		if main.Elapsed() != time.Minute || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			t.Errorf("ctx ended after %v with %v; expected its deadline after 1m", main.Elapsed(), context.Cause(ctx))
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
