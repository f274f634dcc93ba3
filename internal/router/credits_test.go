package router

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestSilenceBoundsTheWritesOfAnSDKButNotOfANode(t *testing.T) {
	routes := &pb.Routes{Routes: []*pb.Route{{LastHash: math.MaxUint64, Addresses: []string{"node:1"}}}}
	for ignoresCredits, expected := range map[bool]int{false: minSilentLimit, true: 10} {
		if err := simsched.New(1).Run(time.Minute, func(main *simsched.Process) {
			r := New(Options{
				Runtime: main, Transport: &silentTransport{runtime: main}, IgnoresCredits: ignoresCredits,
				GetRoutes: func() *pb.Routes { return routes },
			})
			defer r.Close()
			for index := range 10 {
				request := &pb.CommitRequest{SessionId: fmt.Sprint(index), Messages: [][]byte{{0}}}
				r.CommitAsync(context.Background(), request, func(*pb.CommitResponse, error) {})
				_ = sched.Sleep(context.Background(), main, 200*time.Millisecond) // The context is never canceled.
			}
			if count := r.dispatcher.streams.ordered[0].inFlightCount; count != expected {
				t.Errorf("IgnoresCredits %v: %d writes in flight; expected %d", ignoresCredits, count, expected)
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEachTokenHasItsOwnCredits(t *testing.T) {
	for acceptsTokens, expected := range map[bool]int{true: 2 * (1 + minSilentLimit), false: 0} {
		routes := &pb.Routes{
			Routes:               []*pb.Route{{LastHash: math.MaxUint64, Addresses: []string{"node:1"}}},
			AcceptsRequestTokens: acceptsTokens,
		}
		if err := simsched.New(1).Run(time.Minute, func(main *simsched.Process) {
			r := New(Options{
				Runtime: main, Transport: &silentTransport{runtime: main},
				GetRoutes: func() *pb.Routes { return routes },
			})
			defer r.Close()
			inFlightCount, refusedCount := 0, 0
			for index := range 14 {
				request := &pb.CommitRequest{SessionId: fmt.Sprint(index), Messages: [][]byte{{0}}}
				view := r.WithToken(fmt.Sprint("token-", index/7))
				view.CommitAsync(context.Background(), request, func(_ *pb.CommitResponse, err error) {
					if errors.Is(err, CodeError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)) {
						refusedCount++
					}
				})
				_ = sched.Sleep(context.Background(), main, 150*time.Millisecond) // The context is never canceled.
			}
			_ = sched.Sleep(context.Background(), main, 300*time.Millisecond) // A refusal waits for a new map.
			for _, stream := range r.dispatcher.streams.ordered {
				inFlightCount += stream.inFlightCount
			}
			// A node of 0.4.0 would ignore the token, and give the write the rights of the connection.
			if inFlightCount != expected || (refusedCount == 14) == acceptsTokens {
				t.Errorf("AcceptsRequestTokens %v: %d writes in flight and %d refused; expected %d in flight",
					acceptsTokens, inFlightCount, refusedCount, expected)
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
}
