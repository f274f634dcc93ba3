package fakecluster

import (
	"cmp"
	"context"
	"math"
	"net"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

type node struct {
	cluster *Cluster
	index   int
	stop    func()

	// The cluster's mutex guards the fields below.
	isPaused, isHolding bool
	// foreignIdentity is nil unless the node belongs to another cluster.
	foreignIdentity *Identity
	connections     []*connection
	// nextReceiver, if set, gets the next connection to the address of this node.
	nextReceiver *node
}

func startNode(cluster *Cluster, index int, listener net.Listener) *node {
	ctx, cancel := context.WithCancel(context.Background())
	n := &node{cluster: cluster, index: index}
	n.stop = func() {
		listener.Close()
		cancel()
		n.closeConnections()
	}
	go n.acceptConnections(ctx, listener)
	return n
}

func (n *node) acceptConnections(ctx context.Context, listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		accepted := &connection{socket: socket}
		n.cluster.update(func() {
			accepted.node, n.nextReceiver = cmp.Or(n.nextReceiver, n), nil
			accepted.node.connections = append(accepted.node.connections, accepted)
		})
		go accepted.serve()
	}
}

func (n *node) getConnections() []*connection {
	n.cluster.mutex.Lock()
	defer n.cluster.mutex.Unlock()
	return slices.Clone(n.connections)
}

func (n *node) closeConnections() {
	for _, connection := range n.getConnections() {
		connection.socket.Close()
	}
}

// getRoutesLocked returns the node's partition map. A node of another cluster leads that cluster's only partition.
func (n *node) getRoutesLocked() *pb.Routes {
	identity, routes := n.cluster.identity, n.cluster.routes
	if n.foreignIdentity != nil {
		address := n.cluster.Addresses[n.index]
		identity = *n.foreignIdentity
		routes = []*pb.Route{{LastHash: math.MaxUint64, Addresses: []string{address}, LeaderAddress: address}}
	}
	return &pb.Routes{Routes: routes, ClusterId: identity.ClusterID, OriginId: identity.OriginID}
}

// answerHello returns nil if the node is paused.
func (n *node) answerHello(hello *pb.Hello) *pb.ResponseBatch {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.traffic.addConnection()
	routes := n.getRoutesLocked()
	switch {
	case n.isPaused:
		return nil
	case hello.ClusterId != 0 && hello.ClusterId != routes.ClusterId:
		return &pb.ResponseBatch{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "another cluster")}
	case hello.Address != "" && hello.Address != c.Addresses[n.index]:
		return &pb.ResponseBatch{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "another node")}
	case c.token != "" && hello.Token != c.token:
		return &pb.ResponseBatch{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "unknown token")}
	case hello.RequestsRoutes:
		return &pb.ResponseBatch{Routes: routes.CloneVT()}
	}
	return &pb.ResponseBatch{}
}

func (n *node) execute(request *pb.Request) *pb.Response {
	sessionID := request.Commit.GetSessionId() + request.Delete.GetSessionId() +
		request.Read.GetSessionId() + request.Stat.GetSessionId()
	hash := request.ListPartition.GetFirstHash() + request.FlushPartition.GetFirstHash()
	if sessionID != "" {
		hash = uint64(keyspace.HashSessionID(sessionID))
	}
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	route := n.getRoutesLocked().FindRoute(hash)
	var response *pb.Response
	if route.LeaderAddress == c.Addresses[n.index] || request.WatchPrefix != nil {
		response = c.state.execute(request, sessionID, route)
	} else {
		response = &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Route: route.CloneVT()}}
	}
	response.Id = request.Id
	return response
}
