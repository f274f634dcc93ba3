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
