package server

import (
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// watchRoutes returns the announcements that precede the answer to a request in a later batch.
func watchRoutes(t *testing.T, stream framedStream, routes *pb.Routes) (announced []*pb.Route) {
	t.Helper()
	requireNoError(t, stream.Send(&pb.RequestBatch{WatchedRoutes: routes}))
	requireNoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{}}}))
	for {
		batch, err := stream.Recv()
		requireNoError(t, err)
		announced = append(announced, batch.AnnouncedRoutes...)
		if len(batch.Responses) > 0 {
			return announced
		}
	}
}

func receiveAnnouncements(t *testing.T, stream framedStream) []*pb.Route {
	t.Helper()
	for {
		batch, err := stream.Recv()
		requireNoError(t, err)
		if len(batch.AnnouncedRoutes) > 0 {
			return batch.AnnouncedRoutes
		}
	}
}

func TestWatchIsAnsweredOnceWhenNodeLeads(t *testing.T) {
	routes, leaderships := newTestRoutes(3), backend.NewLeaderships(sched.NewSystemRuntime())
	f := startFixture(t, fixtureOptions{GetRoutes: func() *pb.Routes { return routes }, Leaderships: leaderships})
	stream, route := f.openFramedStream(""), routes.Routes[1]
	if announced := watchRoutes(t, stream, routes); announced != nil {
		t.Fatalf("a follower announced %v", announced)
	}
	leaderships.SetLeading(route.FirstHash, route.LastHash, true)
	announced := receiveAnnouncements(t, stream)
	if len(announced) != 1 || announced[0].FirstHash != route.FirstHash || !announced[0].IsSenderLeading {
		t.Fatalf("announced = %v; expected the leadership of %v", announced, route)
	}
	if announced := watchRoutes(t, stream, &pb.Routes{Routes: routes.Routes[:1]}); announced != nil {
		t.Fatalf("a second answer to one watch: %v", announced)
	}
	if announced := watchRoutes(t, stream, routes); len(announced) != 1 {
		t.Fatalf("a new watch on the leader got %v; expected one route at once", announced)
	}
}

func TestWatchIsAnsweredAfterSplitOrNewReplica(t *testing.T) {
	var routes atomic.Pointer[pb.Routes]
	known := &pb.Routes{Routes: []*pb.Route{{LastHash: math.MaxUint64, Addresses: []string{"a", "b", "c"}}}}
	stream := startFixture(t, fixtureOptions{GetRoutes: routes.Load}).openFramedStream("")
	for _, expected := range []*pb.Route{
		{LastHash: math.MaxUint64, Addresses: []string{"a", "b", "d"}},
		{LastHash: math.MaxInt64, Addresses: []string{"a", "b", "c"}},
	} {
		routes.Store(known)
		if announced := watchRoutes(t, stream, known); announced != nil {
			t.Fatalf("a current route got the answer %v", announced)
		}
		routes.Store(&pb.Routes{Routes: []*pb.Route{expected}})
		if actual := receiveAnnouncements(t, stream)[0]; actual.String() != expected.String() {
			t.Fatalf("announced = %v; expected %v", actual, expected)
		}
	}
}

func TestGatewayAnnouncesSectorWhenItLeadsSelectedPartition(t *testing.T) {
	routes, leaderships := newTestRoutes(64), backend.NewLeaderships(sched.NewSystemRuntime())
	f := startFixture(t, fixtureOptions{
		ClientRouting: routing.ModeGateway, GetRoutes: func() *pb.Routes { return routes }, Leaderships: leaderships,
	})
	known := f.server.Pipeline.Directory.SelectRoutes(1)
	isSelected := func(route *pb.Route) bool { return slices.Equal(route.Addresses, known.Routes[0].Addresses) }
	selectedIndex := slices.IndexFunc(routes.Routes, isSelected)
	selected, other := routes.Routes[selectedIndex], routes.Routes[(selectedIndex+1)%16]
	leaderships.SetLeading(other.FirstHash, other.LastHash, true)
	stream := f.openFramedStream("")
	if announced := watchRoutes(t, stream, known); announced != nil {
		t.Fatalf("a node that is not the client's gateway announced %v", announced)
	}
	leaderships.SetLeading(selected.FirstHash, selected.LastHash, true)
	sector := slices.DeleteFunc(slices.Clone(known.Routes), func(route *pb.Route) bool { return !isSelected(route) })
	if announced := receiveAnnouncements(t, stream); len(announced) != len(sector) || !announced[0].IsSenderLeading {
		t.Fatalf("announced %d routes; expected the %d of one sector in one batch", len(announced), len(sector))
	}
}

func TestWatchesAreBounded(t *testing.T) {
	leaderships := backend.NewLeaderships(sched.NewSystemRuntime())
	f := startFixture(t, fixtureOptions{Leaderships: leaderships})
	stream, watched := f.openFramedStream(""), new(pb.Routes)
	for hash := range uint64(10 * routing.MaxWatchCount) {
		route := &pb.Route{FirstHash: hash, LastHash: hash, Addresses: []string{f.grpcAddress}}
		watched.Routes = append(watched.Routes, route)
	}
	watchRoutes(t, stream, watched)
	leaderships.SetLeading(0, math.MaxUint64, true)
	if count := len(receiveAnnouncements(t, stream)); count != routing.MaxWatchCount {
		t.Errorf("the node kept %d watches; expected %d", count, routing.MaxWatchCount)
	}
	oversized := &pb.Routes{Routes: []*pb.Route{{Addresses: make([]string, 100_000)}}}
	requireNoError(t, stream.Send(&pb.RequestBatch{WatchedRoutes: oversized}))
	var err error
	for err == nil {
		_, err = stream.Recv()
	}
	if !strings.Contains(err.Error(), "watched_routes") {
		t.Errorf("error = %v; expected a refusal of watched_routes", err)
	}
}

func TestHelloForAnotherClusterIsRefused(t *testing.T) {
	f := startFixture(t, fixtureOptions{GetRoutes: func() *pb.Routes { return &pb.Routes{ClusterId: 7} }})
	for clusterID, isAccepted := range map[uint64]bool{0: true, 7: true, 8: false} {
		socket, _, err := framing.Dial(t.Context(), f.grpcAddress, nil, &pb.Hello{ClusterId: clusterID})
		if err == nil {
			socket.Close()
		}
		if (err == nil) != isAccepted {
			t.Errorf("cluster_id %d: error = %v", clusterID, err)
		}
	}
}
