package fakecluster

import (
	"net"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// connection is a node's end of the framed protocol.
type connection struct {
	node      *node
	socket    net.Conn
	sendMutex sync.Mutex

	// The cluster's mutex guards the fields below.
	isDropped     bool
	watches       []*pb.Route
	heldRequests  []*pb.Request
	subscriptions []*subscription
	canceledIDs   []uint64
}

func (c *connection) serve() {
	defer c.socket.Close()
	defer c.node.cluster.update(func() { c.subscriptions = nil })
	var hello pb.Hello
	if framing.ReadMagic(c.socket) != nil || framing.ReadMessage(c.socket, framing.MaxHelloSize, &hello) != nil {
		return
	}
	helloResponse := c.node.answerHello(&hello)
	if helloResponse != nil {
		_, err := c.socket.Write(framing.AppendFrame([]byte(framing.Magic), helloResponse))
		if err != nil || helloResponse.Error != nil {
			return
		}
	}
	for {
		batch := new(pb.RequestBatch)
		if framing.ReadMessage(c.socket, backend.MaxRequestSize, batch) != nil {
			return
		}
		if c.recordBatch(batch) {
			c.answerRequests(batch.Requests)
		}
		if batch.WatchedRoutes != nil {
			c.answerWatches()
		}
	}
}

// recordBatch reports whether the node answers batch now.
func (c *connection) recordBatch(batch *pb.RequestBatch) bool {
	cluster := c.node.cluster
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	c.watches = append(c.watches, batch.WatchedRoutes.GetRoutes()...)
	c.canceledIDs = append(c.canceledIDs, batch.CanceledIds...)
	c.subscriptions = slices.DeleteFunc(c.subscriptions, func(s *subscription) bool {
		return slices.Contains(batch.CanceledIds, s.request.Id)
	})
	isPing := len(batch.Requests) == 0 && batch.WatchedRoutes == nil
	cluster.traffic.addBatch(c.node.index, batch, isPing)
	switch {
	case c.isSilentLocked():
		return false
	case c.node.isHolding:
		c.heldRequests = append(c.heldRequests, batch.Requests...)
		return isPing
	}
	return isPing || len(batch.Requests) > 0
}

func (c *connection) isSilentLocked() bool { return c.isDropped || c.node.isPaused }

func (c *connection) answerRequests(requests []*pb.Request) {
	interceptor := c.node.cluster.getInterceptor()
	reply := &pb.ResponseBatch{}
	for _, request := range requests {
		if backend.GetExtensionOptions(request.Commit).HasAny() || request.Delete.GetWriterEpoch() != 0 {
			// A real node accepts this, but one of release 0.4.0 would apply it without its conditions.
			reply.Responses = append(reply.Responses, &pb.Response{
				Id: request.Id, Error: backend.NewInvalidArgumentError("the write needs commit_v3 or delete_v2"),
			})
			continue
		}
		backend.MoveFromVersionedField(request)
		response := interceptor(c.node.index, request, func() *pb.Response { return c.node.execute(request) })
		if response != nil {
			response.Id = request.Id
			reply.Responses = append(reply.Responses, response)
		}
	}
	c.sendBatch(reply)
	c.addSubscriptions(requests, reply.Responses)
}

func (c *connection) answerWatches() {
	cluster := c.node.cluster
	var announced []*pb.Route
	cluster.mutex.Lock()
	c.watches = slices.DeleteFunc(c.watches, func(watch *pb.Route) bool {
		route := c.node.getRoutesLocked().FindRoute(watch.FirstHash)
		isLeading := route.LeaderAddress == cluster.Addresses[c.node.index]
		isNew := func(address string) bool { return !slices.Contains(watch.Addresses, address) }
		hasAnswer := isLeading || route.LastHash < watch.LastHash || slices.ContainsFunc(route.Addresses, isNew)
		if !hasAnswer || c.isSilentLocked() || cluster.ignoresWatches {
			return false
		}
		announced = append(announced, &pb.Route{
			FirstHash: watch.FirstHash, LastHash: min(route.LastHash, watch.LastHash), Addresses: route.Addresses,
			IsSenderLeading: isLeading,
		})
		return true
	})
	cluster.mutex.Unlock()
	if len(announced) > 0 {
		c.sendBatch(&pb.ResponseBatch{AnnouncedRoutes: announced})
	}
}

func (c *connection) sendBatch(batch *pb.ResponseBatch) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	_, _ = c.socket.Write(framing.AppendFrame(nil, batch)) // The next read reports a failed connection.
}
