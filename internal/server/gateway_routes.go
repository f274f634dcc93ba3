package server

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxDirectNodeCount is the largest cluster in which RoutingAuto lets a client connect to every leader, with up
// to 3 connections each. Gateways cost the nodes more CPU (journal/gateways.md).
const maxDirectNodeCount = 128

// Routing selects how the SDKs reach partition leaders. It implements pflag.Value.
type Routing int

// The values of Routing.
const (
	RoutingAuto Routing = iota
	RoutingDirect
	RoutingGateway
)

var routingNames = []string{"auto", "direct", "gateway"}

func (r *Routing) String() string { return routingNames[*r] }

// Type implements pflag.Value.
func (r *Routing) Type() string { return "mode" }

// Set implements pflag.Value.
func (r *Routing) Set(name string) error {
	index := slices.Index(routingNames, name)
	if index < 0 {
		return fmt.Errorf("expected one of %s", strings.Join(routingNames, ", "))
	}
	*r = Routing(index)
	return nil
}

// getSectorCount returns the number of equal hash ranges for each of which a client has one gateway, or 0
// for direct routing. The connections of a client and of a gateway both grow with the root of the node count.
func getSectorCount(routing Routing, nodeCount int) int {
	if routing == RoutingDirect || routing == RoutingAuto && nodeCount <= maxDirectNodeCount {
		return 0
	}
	return int(math.Ceil(math.Sqrt(float64(nodeCount)) / 2))
}

// newGatewayRoutes gives all partitions of a sector the addresses of one of them, whose replicas are in
// different zones. Rendezvous hashing makes every node select the same one for seed, also after most splits.
// The partitions keep their bounds, so that a client lists them concurrently and fails over for each alone.
func newGatewayRoutes(routes *pb.Routes, sectorCount int, seed uint32) *pb.Routes {
	getSector := func(route *pb.Route) uint64 {
		sector, _ := bits.Mul64(route.FirstHash, uint64(sectorCount))
		return sector
	}
	selected := make([]*pb.Route, sectorCount)
	scores := make([]uint64, sectorCount)
	key := binary.LittleEndian.AppendUint32(make([]byte, 0, 12), seed)
	for _, route := range routes.Routes {
		sector := getSector(route)
		if score := xxhash.Sum64(binary.LittleEndian.AppendUint64(key, route.FirstHash)); score >= scores[sector] {
			selected[sector], scores[sector] = route, score
		}
	}
	result := &pb.Routes{HasGateways: true}
	for _, route := range routes.Routes {
		gateways := selected[getSector(route)]
		result.Routes = append(result.Routes, &pb.Route{
			FirstHash: route.FirstHash, LastHash: route.LastHash,
			Addresses: gateways.Addresses, LeaderAddress: gateways.LeaderAddress,
		})
	}
	return result
}
