package client

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestProbesForMissingLeaderBackOff(t *testing.T) {
	cluster, c := startClient(t, 1, Options{Timeout: 2 * time.Second})
	var probeCount atomic.Int64
	cluster.SetInterceptor(func(nodeIndex int, request *pb.Request, _ func() *pb.Response) *pb.Response {
		if nodeIndex == 1 {
			probeCount.Add(1)
		}
		return &pb.Response{Id: request.Id, Error: &Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER}}
	})
	if _, err := c.Commit(t.Context(), newCommit("s")); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("error = %v; expected unavailable", err)
	}
	if count := probeCount.Load(); count < 2 || count > 14 {
		t.Errorf("a follower received %d probes; expected 2 to 14", count)
	}
}

func TestLargeClusterGetsNoDirectAckSubscriptions(t *testing.T) {
	for nodeCount, expected := range map[int]bool{16: true, 17: false} {
		route := new(pb.Route)
		for index := range nodeCount {
			route.Addresses = append(route.Addresses, fmt.Sprint(index))
		}
		c := newClient(t, Options{GetRoutes: func() *pb.Routes { return &pb.Routes{Routes: []*pb.Route{route}} }})
		if err := c.Connect(t.Context()); err != nil || (c.clientID != 0) != expected {
			t.Errorf("%d nodes: clientID = %d, error = %v", nodeCount, c.clientID, err)
		}
	}
}
