package client

import (
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A client cannot tell a slow leader from a failed one, but the other replicas can. So its only reaction to an overdue
// attempt is a route watch on each of them, which a node answers once it leads the partition. A watch has no timeout,
// so a leader that is slow again, or for long, causes no further message.

// overdueDelay is below the time in which followers replace a silent leader, so the watches are there before that.
const overdueDelay = 100 * time.Millisecond

func (call *call) isOverdue(now time.Time) bool {
	return call.state == callInFlight && now.Sub(call.attempt.startTime) > overdueDelay
}

// handleOverdueCallsLocked reacts once per partition and stream, so that a large backlog costs little.
func (c *Client) handleOverdueCallsLocked(now time.Time) {
	type destination struct {
		partition *partition
		stream    *stream
	}
	overdue := map[destination]bool{}
	for _, call := range c.pending.slots {
		if call != nil && call.isOverdue(now) {
			overdue[destination{c.partitions.findPartition(call.hash), call.attempt.stream}] = true
		}
	}
	for found := range overdue {
		c.handleOverdueDestinationLocked(found.partition, found.stream, now)
	}
}

func (c *Client) handleOverdueDestinationLocked(target *partition, s *stream, now time.Time) {
	switch {
	case target.leader != s.address && !target.isLeaderGuessed:
		c.moveOverdueCallsLocked(target, now)
	case now.Sub(target.watchTime) >= overdueDelay:
		// The node's other partitions share the frames, and their calls then need not become overdue first.
		for _, other := range c.partitions {
			if other == target || other.leader == s.address {
				c.watchRouteLocked(other, s.address, now)
			}
		}
	}
}

// watchRouteLocked makes sure that each replica of target, except excludedAddress, has a watch for it.
func (c *Client) watchRouteLocked(target *partition, excludedAddress string, now time.Time) {
	target.watchTime = now
	for _, address := range target.addresses {
		if address == excludedAddress {
			continue
		}
		s := c.getOptionalStreamLocked(address, now)
		if s == nil || s.watchedHashes[target.firstHash] {
			continue
		}
		s.watchedHashes[target.firstHash] = true
		s.unsentWatches = append(s.unsentWatches,
			&pb.Route{FirstHash: target.firstHash, LastHash: target.lastHash, Addresses: target.addresses})
		notify(s.hasWork)
	}
}

// handleAnnouncementLocked processes the answer to a watch on s.
func (c *Client) handleAnnouncementLocked(s *stream, route *pb.Route) {
	delete(s.watchedHashes, route.FirstHash)
	c.applyRoutesLocked(route)
	if !route.IsSenderLeading {
		return
	}
	for _, target := range c.partitions.findPartitions(route.FirstHash, route.LastHash) {
		c.confirmLeaderLocked(target, s.address)
		c.moveOverdueCallsLocked(target, time.Now())
	}
}
