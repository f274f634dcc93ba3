package router

import (
	"context"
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
