package router

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// tokenFixture has a Router whose only node never answers.
type tokenFixture struct {
	runtime sched.Runtime
	router  *Router
	routes  *pb.Routes
	errors  []error
}

func runTokenTest(t *testing.T, test func(*tokenFixture)) {
	if err := simsched.New(1).Run(time.Minute, func(main *simsched.Process) {
		f := &tokenFixture{runtime: main, routes: &pb.Routes{
			Routes: []*pb.Route{{LastHash: math.MaxUint64, Addresses: []string{"node:1"}}}, AcceptsRequestTokens: true,
		}}
		f.router = New(Options{
			Runtime: main, Transport: &silentTransport{runtime: main}, GetRoutes: func() *pb.Routes { return f.routes },
		})
		defer f.router.Close()
		test(f)
	}); err != nil {
		t.Fatal(err)
	}
}

// startCommit returns after duration, with the number of attempts in flight.
func (f *tokenFixture) startCommit(token, sessionID string, duration time.Duration) (inFlightCount int) {
	request := &pb.CommitRequest{SessionId: sessionID, Messages: [][]byte{{0}}}
	f.router.WithToken(token).CommitAsync(context.Background(), request,
		func(_ *pb.CommitResponse, err error) { f.errors = append(f.errors, err) })
	_ = sched.Sleep(context.Background(), f.runtime, duration) // The context is never canceled.
	for _, stream := range f.router.dispatcher.streams.ordered {
		inFlightCount += stream.inFlightCount
	}
	return inFlightCount
}

func (f *tokenFixture) withholdCredit(token string) {
	d := f.router.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	call := d.pending.filter(func(call *call) bool { return call.request.Token == token })[0]
	d.handleBatchLocked(call.attempt.stream, &pb.ResponseBatch{
		Responses: []*pb.Response{{Id: call.attempt.id, WithholdsCredit: true}},
	})
}

func TestTokensWithOneWriteEachShareAWindow(t *testing.T) {
	runTokenTest(t, func(f *tokenFixture) {
		for index := range 6 {
			f.startCommit(fmt.Sprint(index), "s", time.Millisecond)
		}
		f.withholdCredit("0")
		if count := f.startCommit("new", "s", time.Millisecond); count != 5 {
			t.Errorf("%d writes are in flight after withheld credit; expected 5", count)
		}
	})
}

func TestTokenWithoutCreditDelaysNoOther(t *testing.T) {
	runTokenTest(t, func(f *tokenFixture) {
		f.startCommit("flooding", "s", time.Millisecond)
		f.withholdCredit("flooding")
		for index := range 10 {
			f.startCommit("flooding", fmt.Sprint(index), time.Millisecond)
		}
		if count := f.startCommit("quiet", "s", time.Millisecond); count != 11 {
			t.Errorf("%d writes are in flight; expected 10 and that of the quiet token", count)
		}
	})
}

func TestFirstCallAfterTheUpgradeIsSent(t *testing.T) {
	runTokenTest(t, func(f *tokenFixture) {
		f.routes.AcceptsRequestTokens = false
		if count := f.startCommit("a", "s", time.Millisecond); count != 0 || len(f.errors) != 1 {
			t.Errorf("%d writes in flight and the errors %v before the upgrade; expected one error", count, f.errors)
		}
		f.routes.AcceptsRequestTokens = true
		if count := f.startCommit("a", "s", 300*time.Millisecond); count != 1 || len(f.errors) != 1 {
			t.Errorf("%d writes in flight and the errors %v after the upgrade; expected one write", count, f.errors)
		}
	})
}

// A node that was cut off during the finalization has such a map.
func TestOutdatedMapRefusesNoToken(t *testing.T) {
	runTokenTest(t, func(f *tokenFixture) {
		f.routes.ClusterId = 1
		f.startCommit("a", "s", time.Millisecond)
		f.routes.AcceptsRequestTokens = false
		if err := f.router.dispatcher.refresher.refreshNow(context.Background()); err != nil {
			t.Error(err)
		}
		if count := f.startCommit("b", "s", 300*time.Millisecond); count != 2 || len(f.errors) != 0 {
			t.Errorf("%d writes in flight and the errors %v; expected two writes", count, f.errors)
		}
	})
}

func TestRestoreWithoutRequestTokensLeavesTheOutcomeOfASentCommitUnknown(t *testing.T) {
	runTokenTest(t, func(f *tokenFixture) {
		f.routes.ClusterId = 1
		f.startCommit("a", "s", time.Millisecond)
		f.routes.ClusterId, f.routes.AcceptsRequestTokens = 2, false
		d := f.router.dispatcher
		d.mutex.Lock()
		d.pending.filter(func(*call) bool { return true })[0].attempt.isSent = true // The fixture never connects.
		d.failStreamLocked(d.streams.ordered[0], newUnavailableError("the connection is closed"))
		d.mutex.Unlock()
		_ = sched.Sleep(context.Background(), f.runtime, 10*time.Second) // The context is never canceled.
		if len(f.errors) != 1 || !errors.Is(f.errors[0], CodeError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)) {
			t.Errorf("the errors are %v; expected outcome_unknown", f.errors)
		}
	})
}

func TestUnansweredWatchesOfOneTokenDelayNoOther(t *testing.T) {
	for _, isNode := range []bool{false, true} {
		runTokenTest(t, func(f *tokenFixture) {
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			startWatch := func(token string) {
				router, ctx := f.router.WithToken(token), ctx
				if isNode {
					router, ctx = f.router, backend.WithTokenName(ctx, token)
				}
				f.runtime.Go(func() {
					_, _, _ = router.Subscribe(ctx, &pb.ReadRequest{SessionId: "s", PushCredit: 1}, QueueOptions{})
				})
			}
			for range 3 * maxSubscribingCount {
				startWatch("busy")
			}
			_ = sched.Sleep(ctx, f.runtime, time.Millisecond)
			startWatch("quiet")
			// The result also counts the commit.
			if count := f.startCommit("quiet", "s", time.Millisecond) - 1; count != maxSubscribingCount+1 {
				t.Errorf("isNode=%v: %d watches are in flight; expected %d", isNode, count, maxSubscribingCount+1)
			}
		})
	}
}
