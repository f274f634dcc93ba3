// Package fakecluster serves the Sessions stream from three loopback servers that share one
// in-memory state. Tests of clients use it to script leader changes, lost responses and errors.
package fakecluster

import (
	"context"
	"log/slog"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/api/grpccodec"
	"github.com/qcommit/qcommit/internal/network/portshare"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// NodeCount is the number of nodes. Each is a replica of every partition.
const NodeCount = 3

const maxRequestSize = 32 << 20

// Interceptor returns the response of a node to request, or nil to send none. execute does what the
// node would do. Calls for one stream are sequential, and may block.
type Interceptor func(nodeIndex int, request *pb.Request, execute func() *pb.Response) *pb.Response

// Cluster is a running fake cluster.
type Cluster struct {
	// Addresses has one entry per node.
	Addresses      []string
	nodes          []*node
	servesOnlyGRPC atomic.Bool

	// mutex guards the fields below and those of each node.
	mutex       sync.Mutex
	state       state
	routes      []*pb.Route
	interceptor Interceptor
	token       string
}

type node struct {
	pb.UnimplementedSessionsServer
	cluster  *Cluster
	index    int
	server   *grpc.Server
	stop     func()
	isPaused bool
	// subscribers holds the send function of each stream with a client ID.
	subscribers []func(*pb.ResponseBatch)
}

// Start starts a cluster with equal partitions, led by the nodes in turn, until the end of the test.
func Start(t testing.TB, partitionCount int) *Cluster {
	c := &Cluster{state: state{sessions: map[string]*session{}, results: map[[16]byte]result{}}}
	for index := range NodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		n := &node{cluster: c, index: index, server: grpc.NewServer(grpc.ForceServerCodecV2(grpccodec.Codec{}), grpc.MaxRecvMsgSize(maxRequestSize))}
		pb.RegisterSessionsServer(n.server, n)
		c.nodes, c.Addresses = append(c.nodes, n), append(c.Addresses, listener.Addr().String())
		ctx, cancel := context.WithCancel(context.Background())
		shared := portshare.NewListener(listener)
		go shared.Run(ctx, framing.Magic[0], func(socket net.Conn) { n.serveFramedConnection(ctx, socket) }, slog.Default())
		go n.server.Serve(shared) //nolint:errcheck // Stop ends it.
		n.stop = func() {
			cancel()
			listener.Close()
			n.server.Stop()
		}
		t.Cleanup(n.stop)
	}
	c.SetPartitionCount(partitionCount)
	return c
}

// SetPartitionCount replaces the partitions, which clients see as splits or merges.
func (c *Cluster) SetPartitionCount(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.routes = nil
	width := math.MaxUint64/uint64(count) + 1
	for index := range count {
		first := uint64(index) * width
		c.routes = append(c.routes, &pb.Route{FirstHash: first, LastHash: first + width - 1, Addresses: c.Addresses, LeaderAddress: c.Addresses[index%NodeCount]})
	}
	c.routes[count-1].LastHash = math.MaxUint64
}

// SetLeader makes a node lead every partition. A negative nodeIndex leaves them without a leader.
func (c *Cluster) SetLeader(nodeIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, route := range c.routes {
		if route.LeaderAddress = ""; nodeIndex >= 0 {
			route.LeaderAddress = c.Addresses[nodeIndex]
		}
	}
}

// SetInterceptor installs interceptor, or removes it if nil.
func (c *Cluster) SetInterceptor(interceptor Interceptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interceptor = interceptor
}

// RequireToken makes the nodes refuse new calls without this bearer token.
func (c *Cluster) RequireToken(token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.token = token
}

// Kill closes the listener and the connections of a node.
func (c *Cluster) Kill(nodeIndex int) { c.nodes[nodeIndex].stop() }

// Pause makes a node ignore every later batch, pings included.
func (c *Cluster) Pause(nodeIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes[nodeIndex].isPaused = true
}

// SendAck sends ack on the node's subscribed streams and reports whether there is one.
func (c *Cluster) SendAck(nodeIndex int, ack *pb.ReplicaAck) bool {
	c.mutex.Lock()
	subscribers := slices.Clone(c.nodes[nodeIndex].subscribers)
	c.mutex.Unlock()
	for _, send := range subscribers {
		send(&pb.ResponseBatch{ReplicaAcks: []*pb.ReplicaAck{ack}})
	}
	return len(subscribers) > 0
}

func (c *Cluster) acceptsToken(token string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.token == "" || token == c.token
}

func (c *Cluster) authenticate(ctx context.Context) error {
	authorization := strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), "")
	if _, token, _ := strings.Cut(authorization, "Bearer "); !c.acceptsToken(token) {
		return status.Error(codes.Unauthenticated, "unknown token")
	}
	return nil
}

func (n *node) GetRoutes(ctx context.Context, _ *pb.GetRoutesRequest) (*pb.Routes, error) {
	if err := n.cluster.authenticate(ctx); err != nil {
		return nil, err
	}
	return n.cluster.GetRoutes(), nil
}

// GetRoutes returns a copy of the partition map.
func (c *Cluster) GetRoutes() *pb.Routes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return (&pb.Routes{Routes: c.routes}).CloneVT()
}

func (n *node) Stream(stream pb.Sessions_StreamServer) error {
	if err := n.cluster.authenticate(stream.Context()); err != nil {
		return err
	}
	return n.serveStream(stream)
}

func (n *node) serveStream(stream batchStream) error {
	var sendMutex sync.Mutex
	send := func(batch *pb.ResponseBatch) {
		sendMutex.Lock()
		defer sendMutex.Unlock()
		_ = stream.Send(batch) // Recv reports a failed stream.
	}
	for isFirst := true; ; isFirst = false {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		n.cluster.mutex.Lock()
		if isFirst && batch.ClientId != 0 {
			n.subscribers = append(n.subscribers, send)
		}
		isPaused, interceptor := n.isPaused, n.cluster.interceptor
		n.cluster.mutex.Unlock()
		if !isPaused {
			send(n.handleBatch(batch, interceptor))
		}
	}
}

func (n *node) handleBatch(batch *pb.RequestBatch, interceptor Interceptor) *pb.ResponseBatch {
	if interceptor == nil {
		interceptor = func(_ int, _ *pb.Request, execute func() *pb.Response) *pb.Response { return execute() }
	}
	reply := &pb.ResponseBatch{}
	for _, request := range batch.Requests {
		if response := interceptor(n.index, request, func() *pb.Response { return n.execute(request) }); response != nil {
			response.Id = request.Id
			reply.Responses = append(reply.Responses, response)
		}
	}
	return reply
}

func (n *node) execute(request *pb.Request) *pb.Response {
	sessionID := request.Commit.GetSessionId() + request.Delete.GetSessionId() + request.Read.GetSessionId() + request.Stat.GetSessionId()
	hash := request.ListPartition.GetFirstHash() + request.FlushPartition.GetFirstHash()
	if sessionID != "" {
		hash = backend.HashSessionID(sessionID)
	}
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	route := c.routes[slices.IndexFunc(c.routes, func(route *pb.Route) bool { return route.LastHash >= hash })]
	response := &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Route: route.CloneVT()}}
	if route.LeaderAddress == c.Addresses[n.index] {
		response = c.state.execute(request, sessionID, route)
	}
	response.Id = request.Id
	return response
}
