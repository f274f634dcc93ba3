package client

import (
	"slices"
	"sort"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// subscribeInterval is how often a partition with writes checks its streams to the followers.
	subscribeInterval = time.Second
	// maxRouteAge is the age at which the routes are refreshed to learn of moved followers.
	maxRouteAge = time.Minute
	// Above maxDirectAckNodeCount nodes, a client's commits to one node rarely share a packet, so ReplicaAcks
	// cost more latency than they save (journal/gateways.md).
	maxDirectAckNodeCount = 16
)

// partition is what the client knows about a hash range. Ranges are only ever split: one that is
// narrower than the real partition is harmless, so stale routes need no special care.
type partition struct {
	// The bounds are inclusive.
	firstHash, lastHash uint64
	addresses           []string
	// leader is empty while it is unknown or suspected.
	leader        string
	subscribeTime time.Time

	// parked holds the queues that wait for a leader, in arrival order.
	parked []*queue
	// candidates holds the addresses that nodes have named since the leader was lost.
	candidates []string
	probes     map[string]*call
	// probeTime is the time of the last round of probes, and searchTime that of the first.
	probeTime, searchTime time.Time
	// confirmationTime is when a probe last found that leader was right.
	confirmationTime  time.Time
	isSearchScheduled bool
	lastError         *Error
}

func (c *Client) findPartitionIndexLocked(hash uint64) int {
	return sort.Search(len(c.partitions), func(index int) bool { return c.partitions[index].lastHash >= hash })
}

func (c *Client) findPartitionLocked(hash uint64) *partition {
	return c.partitions[c.findPartitionIndexLocked(hash)]
}

// applyRouteLocked merges a hint, which may be nil or stale, into the partition table.
func (c *Client) applyRouteLocked(route *pb.Route) {
	if len(route.GetAddresses()) == 0 || route.FirstHash > route.LastHash {
		return
	}
	c.splitLocked(route.FirstHash)
	c.splitLocked(route.LastHash + 1) // The overflow to 0 is an existing boundary.
	for _, target := range c.partitions[c.findPartitionIndexLocked(route.FirstHash) : c.findPartitionIndexLocked(route.LastHash)+1] {
		isFirstRoute := len(target.addresses) == 0
		if isFirstRoute || target.firstHash == route.FirstHash && target.lastHash == route.LastHash {
			target.addresses = route.Addresses
		}
		if isFirstRoute {
			target.leader = route.LeaderAddress
		}
		if target.leader == "" {
			target.addCandidates(route)
		}
	}
}

func (p *partition) addCandidates(route *pb.Route) {
	for _, address := range append([]string{route.GetLeaderAddress()}, route.GetAddresses()...) {
		if address != "" && !slices.Contains(p.candidates, address) {
			p.candidates = append(p.candidates, address)
		}
	}
}

// splitLocked makes hash the first hash of a partition.
func (c *Client) splitLocked(hash uint64) {
	index := c.findPartitionIndexLocked(hash)
	left := c.partitions[index]
	if left.firstHash == hash {
		return
	}
	right := &partition{firstHash: hash, lastHash: left.lastHash, addresses: left.addresses, leader: left.leader, lastError: left.lastError}
	left.lastHash = hash - 1
	c.partitions = slices.Insert(c.partitions, index+1, right)
	left.parked = slices.DeleteFunc(left.parked, func(q *queue) bool {
		if len(q.calls) == 0 || q.calls[0].hash < hash {
			return false
		}
		right.parked = append(right.parked, q)
		return true
	})
	c.scheduleSearchLocked(right)
}

func suitsDirectAck(routes *pb.Routes) bool {
	return !routes.HasGateways && routes.CountNodes() <= maxDirectAckNodeCount
}

// subscribeLocked keeps streams open to the replicas of target, on which their ReplicaAcks arrive.
func (c *Client) subscribeLocked(target *partition, now time.Time) {
	if c.clientID == 0 || now.Sub(target.subscribeTime) < subscribeInterval {
		return
	}
	target.subscribeTime = now
	for _, address := range target.addresses {
		c.getStreamLocked(address, smallWrites, now)
	}
	c.refreshRoutesLocked(now, maxRouteAge)
}
