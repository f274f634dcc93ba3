package client

import (
	"fmt"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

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

func TestFirstCommitOpensNoDirectAckSubscriptions(t *testing.T) {
	_, c := startClient(t, 1, Options{})
	for commitIndex, expected := range []bool{false, true} {
		mustCommit(t, c, newCommit("s"))
		c.mutex.Lock()
		hasSubscribed := !c.partitions[0].subscribeTime.IsZero()
		c.mutex.Unlock()
		if hasSubscribed != expected {
			t.Errorf("after commit %d, hasSubscribed = %v, expected %v", commitIndex, hasSubscribed, expected)
		}
	}
}
