package routing

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func newTestRoutes(nodeCount int) *pb.Routes {
	routes := new(pb.Routes)
	width := math.MaxUint64 / uint64(nodeCount)
	for index := range nodeCount {
		route := &pb.Route{FirstHash: uint64(index) * width, LastHash: uint64(index+1)*width - 1}
		for offset := range 3 {
			route.Addresses = append(route.Addresses, fmt.Sprint((index+offset)%nodeCount))
		}
		route.LeaderAddress = route.Addresses[0]
		routes.Routes = append(routes.Routes, route)
	}
	return routes
}

func TestRoutingFollowsClusterSize(t *testing.T) {
	for _, test := range []struct {
		mode      Mode
		nodeCount int
		seed      uint32
		expected  bool
	}{
		{ModeAuto, 128, 1, false}, {ModeAuto, 129, 1, true}, {ModeAuto, 1000, 0, false},
		{ModeDirect, 1000, 1, false}, {ModeGateway, 3, 1, true},
	} {
		routes := newTestRoutes(test.nodeCount)
		g := NewDirectory(Options{Mode: test.mode, GetRoutes: func() *pb.Routes { return routes }})
		if actual := g.SelectRoutes(test.seed).HasGateways; actual != test.expected {
			t.Errorf("%+v: HasGateways = %v", test, actual)
		}
	}
}

func TestGatewayRoutesBoundConnectionsAndSpreadClients(t *testing.T) {
	routes := newTestRoutes(1000)
	sectorCount := getSectorCount(ModeAuto, routes.CountNodes())
	clientCounts := map[string]int{}
	for seed := range uint32(2000) {
		partitionCounts := map[string]int{}
		for index, route := range newGatewayRoutes(&gatewayLayout{routes: routes, sectorCount: sectorCount},
			seed).Routes {
			original := routes.Routes[index]
			if route.FirstHash != original.FirstHash || route.LastHash != original.LastHash {
				t.Fatalf("route = %v; expected the bounds of %v", route, original)
			}
			partitionCounts[route.LeaderAddress]++
		}
		if len(partitionCounts) != 16 || slices.Max(slices.Collect(maps.Values(partitionCounts))) > 64 {
			t.Fatalf("partitions by gateway = %v; expected 16 gateways with at most 64", partitionCounts)
		}
		for address := range partitionCounts {
			clientCounts[address]++
		}
	}
	if highest := slices.Max(slices.Collect(maps.Values(clientCounts))); len(clientCounts) != 1000 || highest > 64 {
		t.Errorf("%d gateways have up to %d clients; expected 1000 with about 32", len(clientCounts), highest)
	}
}

func TestGatewayRoutesIncludeEveryReplica(t *testing.T) {
	routes := newTestRoutes(24)
	for index, route := range newGatewayRoutes(&gatewayLayout{routes: routes, sectorCount: 3}, 1).Routes {
		for _, address := range routes.Routes[index].Addresses {
			if slices.Contains(route.Addresses, address) == slices.Contains(route.FallbackAddresses, address) {
				t.Errorf("route = %v; expected replica %s exactly once", route, address)
			}
		}
	}
}
