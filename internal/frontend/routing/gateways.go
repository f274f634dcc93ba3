package routing

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxDirectNodeCount is the largest cluster in which ModeAuto lets a client connect to every leader, with up
// to 3 connections each. Gateways cost the nodes more CPU (journal/gateways.md).
const maxDirectNodeCount = 128

// Mode selects how the SDKs reach partition leaders. It implements pflag.Value.
type Mode int

// The values of Mode.
const (
	ModeAuto Mode = iota
	ModeDirect
	ModeGateway
)

var modeNames = []string{"auto", "direct", "gateway"}

func (m *Mode) String() string { return modeNames[*m] }

// Type implements pflag.Value.
func (m *Mode) Type() string { return "mode" }

// Set implements pflag.Value.
func (m *Mode) Set(name string) error {
	index := slices.Index(modeNames, name)
	if index < 0 {
		return fmt.Errorf("expected one of %s", strings.Join(modeNames, ", "))
	}
	*m = Mode(index)
	return nil
}

// getSectorCount returns the number of equal hash ranges for each of which a client has one gateway, or 0
// for direct routing. The connections of a client and of a gateway both grow with the root of the node count.
func getSectorCount(mode Mode, nodeCount int) int {
	if mode == ModeDirect || mode == ModeAuto && nodeCount <= maxDirectNodeCount {
		return 0
	}
	return int(math.Ceil(math.Sqrt(float64(nodeCount)) / 2))
}

// gatewaySelector gives all partitions of a sector the addresses of one of them, whose replicas are in
// different zones. Rendezvous hashing makes every node select the same one for seed, also after most splits.
type gatewaySelector struct {
	layout *gatewayLayout
	seed   uint32
	// selected caches the result of selectPartition by sector.
	selected map[uint64]*pb.Route
}

func (s *gatewaySelector) getSector(route *pb.Route) uint64 {
	sector, _ := bits.Mul64(route.FirstHash, uint64(s.layout.sectorCount))
	return sector
}

// selectPartition returns the partition whose replicas are the gateways for route, which is one of the layout's.
func (s *gatewaySelector) selectPartition(route *pb.Route) *pb.Route {
	sector, routes := s.getSector(route), s.layout.routes.Routes
	if selected := s.selected[sector]; selected != nil {
		return selected
	}
	if s.selected == nil {
		s.selected = map[uint64]*pb.Route{}
	}
	var highestScore uint64
	key := binary.LittleEndian.AppendUint32(make([]byte, 0, 12), s.seed)
	index := sort.Search(len(routes), func(index int) bool { return s.getSector(routes[index]) >= sector })
	for ; index < len(routes) && s.getSector(routes[index]) == sector; index++ {
		score := xxhash.Sum64(binary.LittleEndian.AppendUint64(key, routes[index].FirstHash))
		if score >= highestScore {
			s.selected[sector], highestScore = routes[index], score
		}
	}
	return s.selected[sector]
}

// newGatewayRoutes keeps the bounds of the partitions, so that a client lists them concurrently and fails over for
// each alone. A partition's own replicas keep it reachable when all its gateways are down.
func newGatewayRoutes(layout *gatewayLayout, seed uint32) *pb.Routes {
	selector := gatewaySelector{layout: layout, seed: seed}
	result := &pb.Routes{HasGateways: true, ClusterId: layout.routes.ClusterId, OriginId: layout.routes.OriginId}
	for _, route := range layout.routes.Routes {
		gateways := selector.selectPartition(route)
		result.Routes = append(result.Routes, &pb.Route{
			FirstHash: route.FirstHash, LastHash: route.LastHash,
			Addresses: gateways.Addresses, LeaderAddress: gateways.LeaderAddress,
			FallbackAddresses: slices.DeleteFunc(slices.Clone(route.Addresses), func(address string) bool {
				return slices.Contains(gateways.Addresses, address)
			}),
		})
	}
	return result
}
