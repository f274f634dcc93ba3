// Package fakecluster serves the framed protocol from three loopback servers that share one
// in-memory state. Tests of clients use it to script leader changes, lost responses and errors.
package fakecluster

import (
	"io"
	"math"
	"net"
	"sync"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// NodeCount is the number of nodes. Each is a replica of every partition.
const NodeCount = 3

// Interceptor returns the response of a node to request, or nil to send none. execute does what the
// node would do. Calls for one connection are sequential, and may block.
type Interceptor func(nodeIndex int, request *pb.Request, execute func() *pb.Response) *pb.Response

// Identity has the fields of the same names in a partition map.
type Identity struct{ ClusterID, OriginID uint64 }

// Cluster is a running fake cluster. Its cluster ID and its origin ID start at 1.
type Cluster struct {
	// Addresses has one entry per node.
	Addresses []string
	nodes     []*node

	// pushMutex keeps the pushes in order, and is acquired first.
	pushMutex sync.Mutex
	// mutex guards the fields below.
	mutex          sync.Mutex
	identity       Identity
	state          state
	routes         []*pb.Route
	interceptor    Interceptor
	token          string
	ignoresWatches bool
	// traffic is nil before RecordTraffic.
	traffic *Traffic
}

// Start starts a cluster with equal partitions, led by the nodes in turn, until the end of the test.
func Start(t testing.TB, partitionCount int) *Cluster {
	c := &Cluster{state: state{sessions: map[string]*session{}, results: map[[16]byte]result{}}}
	c.state.deleteVersions = map[string]uint64{}
	c.identity = Identity{ClusterID: 1, OriginID: 1}
	for index := range NodeCount {
		listener := listenOnReservedPort(t)
		n := startNode(c, index, listener)
		c.nodes, c.Addresses = append(c.nodes, n), append(c.Addresses, listener.Addr().String())
		t.Cleanup(n.stop)
	}
	c.SetPartitionCount(partitionCount)
	return c
}

// listenOnReservedPort returns a listener whose port stays bound by a connection until the test ends. The system could
// otherwise give the port of a killed node to another test, whose server would then get this test's requests.
func listenOnReservedPort(t testing.TB) net.Listener {
	closeAfterTest := func(socket io.Closer, err error) {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	closeAfterTest(listener, err)
	closeAfterTest(net.Dial("tcp", listener.Addr().String()))
	closeAfterTest(listener.Accept())
	return listener
}

// SetPartitionCount replaces the partitions, which clients see as splits or merges.
func (c *Cluster) SetPartitionCount(count int) {
	defer c.answerWatches()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.routes = nil
	width := math.MaxUint64/uint64(count) + 1
	for index := range count {
		first := uint64(index) * width
		c.routes = append(c.routes, &pb.Route{
			FirstHash: first, LastHash: first + width - 1, Addresses: c.Addresses,
			LeaderAddress: c.Addresses[index%NodeCount],
		})
	}
	c.routes[count-1].LastHash = math.MaxUint64
}

// SetLeader makes a node lead every partition. A negative nodeIndex leaves them without a leader.
func (c *Cluster) SetLeader(nodeIndex int) {
	defer c.answerWatches()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, route := range c.routes {
		route.LeaderAddress = ""
		if nodeIndex >= 0 {
			route.LeaderAddress = c.Addresses[nodeIndex]
		}
	}
}

// SetReplicas limits the addresses of every route to those of nodeIndexes.
func (c *Cluster) SetReplicas(nodeIndexes []int) {
	defer c.answerWatches()
	var addresses []string
	for _, nodeIndex := range nodeIndexes {
		addresses = append(addresses, c.Addresses[nodeIndex])
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, route := range c.routes {
		route.Addresses = addresses
	}
}

func (c *Cluster) answerWatches() {
	for _, n := range c.nodes {
		for _, connection := range n.getConnections() {
			connection.answerWatches()
		}
	}
	c.sendPushes()
}

func (c *Cluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// SetInterceptor installs interceptor, or removes it if nil.
func (c *Cluster) SetInterceptor(interceptor Interceptor) {
	c.update(func() { c.interceptor = interceptor })
}

func (c *Cluster) getInterceptor() Interceptor {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.interceptor == nil {
		return func(_ int, _ *pb.Request, execute func() *pb.Response) *pb.Response { return execute() }
	}
	return c.interceptor
}

// IgnoreWatches makes the nodes announce no route, like those of release 0.2.
func (c *Cluster) IgnoreWatches() { c.update(func() { c.ignoresWatches = true }) }

// RequireToken makes the nodes refuse new connections without this bearer token.
func (c *Cluster) RequireToken(token string) { c.update(func() { c.token = token }) }

// SendResponse sends response, which an interceptor has withheld, on every connection.
func (c *Cluster) SendResponse(response *pb.Response) {
	for _, node := range c.nodes {
		for _, connection := range node.getConnections() {
			connection.sendBatch(&pb.ResponseBatch{Responses: []*pb.Response{response}})
		}
	}
}

// GetRoutes returns a copy of the partition map.
func (c *Cluster) GetRoutes() *pb.Routes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return (&pb.Routes{Routes: c.routes, ClusterId: c.identity.ClusterID, OriginId: c.identity.OriginID}).CloneVT()
}
