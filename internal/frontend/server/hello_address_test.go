package server

import (
	"testing"

	"github.com/qcommit/qcommit/internal/api/framing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestHelloForAnotherNodeIsRefused(t *testing.T) {
	routes := &pb.Routes{Routes: []*pb.Route{{Addresses: []string{"own:1", "other:1"}}}}
	f := startFixture(t, fixtureOptions{Address: "own:1", GetRoutes: func() *pb.Routes { return routes }})
	for address, isAccepted := range map[string]bool{"": true, "own:1": true, "proxy:1": true, "other:1": false} {
		socket, _, err := framing.Dial(t.Context(), f.grpcAddress, nil, &pb.Hello{Address: address})
		if err == nil {
			socket.Close()
		}
		if (err == nil) != isAccepted {
			t.Errorf("address %q: error = %v", address, err)
		}
	}
}
