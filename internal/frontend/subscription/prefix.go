package subscription

import (
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxPendingChangeCount bounds the changes that a pending subscription keeps. A scan takes longer than the pauses
// between the writes to a busy prefix, so its response would otherwise never be current.
const maxPendingChangeCount = 256

// changePosition is the state of a subscription to the changes of a prefix in one partition.
type changePosition struct {
	hashes         keyspace.Range
	pendingChanges []*pb.SessionChange
}

// AddPrefix returns a pending subscription for list, whose prefix it retains. ActivatePrefix must follow.
func (o *Outlet) AddPrefix(request Request, list *pb.ListChangesRequest) *Subscription {
	return o.add(request, func(s *Subscription) {
		s.changes = &changePosition{hashes: keyspace.GetRange(list.Position)}
		o.hub.joinTopicLocked(s, &o.hub.prefixes, list.Prefix)
	})
}

// ActivatePrefix continues response. queueResponse must not call the Hub.
func (s *Subscription) ActivatePrefix(response *pb.ListChangesResponse, queueResponse func(isSubscribed bool)) {
	h := s.outlet.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s.activateLocked(!response.HasMore, queueResponse)
	if s.state != active {
		return
	}
	changes := s.changes.pendingChanges
	s.version = response.Position.NextVersion - 1
	s.changes = &changePosition{hashes: keyspace.GetRange(response.Position)}
	for _, change := range changes {
		if s.state == active && s.isNewChange(change, keyspace.HashSessionID(change.SessionId)) {
			s.version = change.Version
			s.pushLocked(h.encodeChangesLocked(change.Version+1, change))
		}
	}
}

func (s *Subscription) isNewChange(change *pb.SessionChange, hash keyspace.SessionHash) bool {
	return change.Version > s.version && s.changes.hashes.ContainsSession(hash)
}

func (h *Hub) pushToPrefixLocked(t *topic, record *session.Record, historyVersion uint64) {
	hash := keyspace.HashSessionIDBytes(record.SessionID)
	head := record.Head.WithStrings("", record.Extensions)
	change := session.DescribeChange(string(record.SessionID), head, historyVersion)
	serial, content := h.encodeChangesLocked(change.Version+1, change)
	for _, s := range slices.Backward(t.subscriptions) {
		switch {
		case !s.isNewChange(change, hash):
		case s.state == active:
			s.version = change.Version
			s.pushLocked(serial, content)
		case len(s.changes.pendingChanges) < maxPendingChangeCount:
			s.changes.pendingChanges = append(s.changes.pendingChanges, change)
		default:
			s.endLocked(false)
		}
	}
}

// handleProgress advances the subscriptions to prefixes. A position that stayed behind would lose deletes to the
// merges of other sessions.
func (h *Hub) handleProgress(progress *session.Progress) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	serial, content := h.encodeChangesLocked(progress.NextVersion)
	h.visitPrefixSubscriptionsLocked(progress.Hashes, func(s *Subscription) {
		if s.state == active && s.version < progress.NextVersion-1 {
			s.version = progress.NextVersion - 1
			s.pushLocked(serial, content)
		}
	})
}

// visitPrefixSubscriptionsLocked visits those that the partition with hashes serves. visit may end its argument.
func (h *Hub) visitPrefixSubscriptionsLocked(hashes keyspace.Range, visit func(*Subscription)) {
	for _, t := range slices.Backward(h.prefixes.ordered) {
		for _, s := range slices.Backward(t.subscriptions) {
			if hashes.ContainsHash(s.changes.hashes.First) {
				visit(s)
			}
		}
	}
}

func (h *Hub) encodeChangesLocked(nextVersion uint64, changes ...*pb.SessionChange) (serial uint64, content []byte) {
	h.lastSerial++
	return h.lastSerial, encodePush(nil, &pb.Push{ListChanges: &pb.ListChangesResponse{
		Changes: changes, Position: &pb.ChangePosition{NextVersion: nextVersion},
	}})
}
