package e2e

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/framing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (f *fixture) dialNode(address string) (net.Conn, *pb.Routes) {
	socket, helloResponse, err := framing.Dial(f.ctx, address, nil, &pb.Hello{RequestsRoutes: true})
	requireNoError(f.t, err)
	f.t.Cleanup(func() { socket.Close() })
	requireNoError(f.t, socket.SetDeadline(time.Now().Add(2*time.Minute)))
	return socket, helloResponse.Routes
}

func (f *fixture) sendBatch(socket net.Conn, batch *pb.RequestBatch) {
	_, err := socket.Write(framing.AppendFrame(nil, batch))
	requireNoError(f.t, err)
}

func TestSurvivorsAnnounceEveryPartitionAfterPause(t *testing.T) {
	f := startFixture(t)
	announcements := make(chan *pb.Route, 1000)
	var unannounced []*pb.Route
	for _, node := range f.Nodes[1:] {
		socket, routes := f.dialNode(node.GRPCAddress)
		unannounced = routes.Routes
		f.sendBatch(socket, &pb.RequestBatch{WatchedRoutes: routes})
		go func() {
			for batch := new(pb.ResponseBatch); framing.ReadMessage(socket, 1<<20, batch) == nil; batch.Reset() {
				for _, route := range batch.AnnouncedRoutes {
					announcements <- route
				}
			}
		}()
	}
	f.Nodes[0].Pause()
	defer f.Nodes[0].Resume()
	for len(unannounced) > 0 {
		select {
		case announced := <-announcements:
			unannounced = slices.DeleteFunc(unannounced, func(route *pb.Route) bool {
				return announced.IsSenderLeading && route.FirstHash == announced.FirstHash
			})
		case <-time.After(time.Minute):
			t.Fatalf("no node announced %v", unannounced)
		}
	}
}

func TestAttemptDelayedBeyondDedupWindowIsRefused(t *testing.T) {
	f := startFixture(t, "--dedup-window=2s", "--client-routing=direct")
	var sockets []net.Conn
	for _, node := range f.Nodes {
		socket, _ := f.dialNode(node.GRPCAddress)
		sockets = append(sockets, socket)
	}
	commit := &client.CommitRequest{SessionId: "chat", CommitId: "turn-1", Messages: convertMessages("once")}
	// This is the first attempt of a call, sent right after the handshake. Its retry overtakes it.
	delayed := &pb.Request{Commit: commit, Age: &pb.WriteAge{}}
	f.commitRequest(commit)
	f.waitForDedupExpiry("chat")
	for _, socket := range sockets {
		f.sendBatch(socket, &pb.RequestBatch{Requests: []*pb.Request{delayed}})
		for batch := new(pb.ResponseBatch); len(batch.Responses) == 0; {
			requireNoError(t, framing.ReadMessage(socket, 1<<20, batch))
		}
	}
	f.requireMessages("chat", "once")
}
