package client

import (
	"cmp"
	"slices"
	"sort"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// partition is what the client knows about a hash range. Ranges are only ever split: one that is
// narrower than the real partition is harmless, so stale routes need no special care.
type partition struct {
	// The bounds are inclusive.
	firstHash, lastHash uint64
	addresses           []string
	// leader receives the partition's requests. It is empty before the first route.
	leader string
	// isLeaderGuessed is set from a failure until a response or an announcement.
	isLeaderGuessed bool
	watchTime       time.Time

	// failureCount counts the nodes that have failed since the last one that served the partition.
	failureCount     int
	firstFailureTime time.Time
	lastError        *Error
	nextReplicaIndex int
	// sendAllowance is the number of attempts that may start. The other queues are in waitingQueues, in arrival order.
	sendAllowance int
	waitingQueues []*queue
	// backoffID changes to cancel the timers of a backoff.
	backoffID int
}

func (p *partition) containsHash(hash uint64) bool { return hash >= p.firstHash && hash <= p.lastHash }

func (c *Client) findPartitionIndexLocked(hash uint64) int {
	return sort.Search(len(c.partitions), func(index int) bool { return c.partitions[index].lastHash >= hash })
}

func (c *Client) findPartitionLocked(hash uint64) *partition {
	return c.partitions[c.findPartitionIndexLocked(hash)]
}

// findPartitionsLocked returns the partitions that overlap firstHash to lastHash, inclusive.
func (c *Client) findPartitionsLocked(firstHash, lastHash uint64) []*partition {
	return c.partitions[c.findPartitionIndexLocked(firstHash) : c.findPartitionIndexLocked(max(firstHash, lastHash))+1]
}

// applyRoutesLocked merges routes, which may be nil or stale, into the partition table. They replace no leader.
func (c *Client) applyRoutesLocked(routes ...*pb.Route) {
	var changed []*partition
	for _, route := range routes {
		if len(route.GetAddresses()) == 0 || route.FirstHash > route.LastHash {
			continue
		}
		for _, hash := range [...]uint64{route.FirstHash, route.LastHash + 1} { // An overflow gives the boundary 0.
			if left := c.findPartitionLocked(hash); left.firstHash != hash {
				c.splitLocked(left, hash)
				changed = append(changed, left)
			}
		}
		for _, target := range c.findPartitionsLocked(route.FirstHash, route.LastHash) {
			target.addresses = route.Addresses
			if target.leader == "" {
				target.leader, target.lastError = cmp.Or(route.LeaderAddress, route.Addresses[0]), nil
				target.sendAllowance = unlimited
				changed = append(changed, target)
			}
		}
	}
	// A waiting queue now has a route, or may belong to the other half of a split.
	for _, target := range changed {
		c.resumeLocked(target, target.sendAllowance)
	}
}

// splitLocked makes hash, which is inside left, the first hash of a new partition.
func (c *Client) splitLocked(left *partition, hash uint64) {
	right := &partition{firstHash: hash, lastHash: left.lastHash, addresses: left.addresses, leader: left.leader}
	if right.leader != "" {
		right.sendAllowance = unlimited
	}
	c.partitions = slices.Insert(c.partitions, c.findPartitionIndexLocked(hash)+1, right)
	left.lastHash = hash - 1
}
