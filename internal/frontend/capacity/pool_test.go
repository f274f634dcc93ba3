package capacity

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestLateDispatcherCausesRefusalsOnArrival(t *testing.T) {
	pool := NewLimiter(Options{Runtime: sched.NewSystemRuntime()}).Leader.Execution
	busy := admission.Request{Key: admission.Key{Client: "busy"}, Cost: 1, Size: 1, Timeout: time.Millisecond}
	pool.Enqueue(busy, nil) // No task is in RunDispatcher.
	time.Sleep(3 * timeouts.AdmissionCheckInterval)
	if refusal := pool.CheckQueue(busy); refusal != pool.EarlyRefusal {
		t.Errorf("a client with an overdue request got %v; expected an early refusal", refusal)
	}
	quiet := busy
	quiet.Client = "quiet"
	if refusal := pool.CheckQueue(quiet); refusal != nil {
		t.Errorf("a client without a backlog got %v; expected it to wait", refusal)
	}
}
