package client

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestFallbackAddressesFollowFailedGateways(t *testing.T) {
	cluster := fakecluster.Start(t, 1)
	routes := cluster.GetRoutes().CloneVT()
	route := routes.Routes[0]
	route.Addresses, route.LeaderAddress, route.FallbackAddresses = cluster.Addresses[1:], "", cluster.Addresses[:1]
	cluster.SetLeader(0)
	for index := 1; index < len(cluster.Addresses); index++ {
		cluster.Kill(index)
	}
	c := newClient(t, Options{GetRoutes: func() *pb.Routes { return routes }, Timeout: 20 * time.Second})
	mustCommit(t, c, newCommit("s", "a"))
}
