package router

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A client cannot tell a slow leader from a failed one, but the other replicas can. So its only reaction to an overdue
// attempt is a route watch on each of them, which a node answers once it leads the partition. A watch has no timeout,
// so a leader that is slow again, or for long, causes no further message.

func (call *call) isOverdue(now time.Duration) bool {
	return call.state == callInFlight && now-call.attempt.startTime > timeouts.OverdueAttempt
}

// handleOverdueCallsLocked reacts once per partition and stream, so that a large backlog costs little.
func (d *dispatcher) handleOverdueCallsLocked(now time.Duration) {
	type destination struct {
		partition *partition
		stream    *stream
	}
	var overdue []destination
	isListed := map[destination]bool{}
	for _, call := range d.pending.slots {
		if call != nil && call.isOverdue(now) {
			if found := (destination{d.partitions.findPartition(call.hash), call.attempt.stream}); !isListed[found] {
				isListed[found], overdue = true, append(overdue, found)
			}
		}
	}
	for _, found := range overdue {
		d.handleOverdueDestinationLocked(found.partition, found.stream, now)
	}
}

func (d *dispatcher) handleOverdueDestinationLocked(target *partition, s *stream, now time.Duration) {
	switch {
	case target.leader != s.address && !target.isLeaderGuessed:
		d.moveOverdueCallsLocked(target, now)
	case now-target.watchTime >= timeouts.OverdueAttempt:
		// The node's other partitions share the frames, and their calls then need not become overdue first.
		for _, other := range d.partitions {
			if other == target || other.leader == s.address {
				d.watchRouteLocked(other, s.address, now)
			}
		}
	}
}

// watchRouteLocked makes sure that each replica of target, except excludedAddress, has a watch for it.
func (d *dispatcher) watchRouteLocked(target *partition, excludedAddress string, now time.Duration) {
	target.watchTime = now
	for _, address := range target.addresses {
		if address == excludedAddress {
			continue
		}
		s := d.streams.getOptionalStreamLocked(address, now)
		if s == nil || s.watchedHashes[target.firstHash] {
			continue
		}
		s.watchedHashes[target.firstHash] = true
		s.unsentWatches = append(s.unsentWatches,
			&pb.Route{FirstHash: target.firstHash, LastHash: target.lastHash, Addresses: target.addresses})
		s.hasWork.Notify()
	}
}

// handleAnnouncementLocked processes the answer to a watch on s.
func (d *dispatcher) handleAnnouncementLocked(s *stream, route *pb.Route) {
	delete(s.watchedHashes, route.FirstHash)
	d.applyRoutesLocked(route)
	if !route.IsSenderLeading {
		return
	}
	for _, target := range d.partitions.findPartitions(route.FirstHash, route.LastHash) {
		d.confirmLeaderLocked(target, s.address)
		d.moveOverdueCallsLocked(target, d.runtime.Elapsed())
	}
}
