package router

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// partition is what the client knows about a hash range. Ranges are only ever split: one that is
// narrower than the real partition is harmless, so stale routes need no special care.
type partition struct {
	// The bounds are inclusive.
	firstHash, lastHash uint64
	addresses           []string
	// fallbackAddresses has the replicas, if addresses has gateways.
	fallbackAddresses []string
	// leader receives the partition's requests. It is empty before the first route.
	leader string
	// isLeaderGuessed is set from a failure until a response or an announcement.
	isLeaderGuessed bool
	watchTime       time.Duration

	// failureCount counts the nodes that have failed since the last one that served the partition.
	failureCount     int
	firstFailureTime time.Duration
	lastError        *pb.Error
	nextReplicaIndex int
	// sendAllowance is the number of attempts that may start. The other queues are in waitingQueues, in arrival order.
	sendAllowance int
	waitingQueues []*queue
	// backoffID changes to cancel the timers of a backoff.
	backoffID int
	// subscribingWindow is nil until the first request for a subscription.
	subscribingWindow *sched.FairSemaphore
	credits           creditWindow
}

func (p *partition) containsHash(hash uint64) bool { return hash >= p.firstHash && hash <= p.lastHash }

// partitionTable is sorted and covers every hash.
type partitionTable []*partition

func (t partitionTable) findPartitionIndex(hash uint64) int {
	return sort.Search(len(t), func(index int) bool { return t[index].lastHash >= hash })
}

func (t partitionTable) findPartition(hash uint64) *partition {
	return t[t.findPartitionIndex(hash)]
}

// findPartitions returns the partitions that overlap firstHash to lastHash, inclusive.
func (t partitionTable) findPartitions(firstHash, lastHash uint64) []*partition {
	return t[t.findPartitionIndex(firstHash) : t.findPartitionIndex(max(firstHash, lastHash))+1]
}

// splitPartition makes hash, which is inside left, the first hash of a new partition.
func (t *partitionTable) splitPartition(left *partition, hash uint64) {
	right := &partition{firstHash: hash, lastHash: left.lastHash, addresses: left.addresses, leader: left.leader}
	if right.leader != "" {
		right.sendAllowance = unlimited
	}
	*t = slices.Insert(*t, t.findPartitionIndex(hash)+1, right)
	left.lastHash = hash - 1
}

// applyRoutesLocked merges routes, which may be nil or stale, into the partition table. They replace no leader.
func (d *dispatcher) applyRoutesLocked(routes ...*pb.Route) {
	var changed []*partition
	for _, route := range routes {
		if len(route.GetAddresses()) == 0 || route.FirstHash > route.LastHash {
			continue
		}
		for _, hash := range [...]uint64{route.FirstHash, route.LastHash + 1} { // An overflow gives the boundary 0.
			if left := d.partitions.findPartition(hash); left.firstHash != hash {
				d.partitions.splitPartition(left, hash)
				changed = append(changed, left)
			}
		}
		for _, target := range d.partitions.findPartitions(route.FirstHash, route.LastHash) {
			target.addresses = route.Addresses
			if len(route.FallbackAddresses) > 0 { // An announcement has none.
				target.fallbackAddresses = route.FallbackAddresses
			}
			if target.leader == "" {
				target.leader, target.lastError = cmp.Or(route.LeaderAddress, route.Addresses[0]), nil
				target.sendAllowance = unlimited
				changed = append(changed, target)
			}
		}
	}
	// A waiting queue now has a route, or may belong to the other half of a split.
	for _, target := range changed {
		d.resumeLocked(target, target.sendAllowance)
	}
}
