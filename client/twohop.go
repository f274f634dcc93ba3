package client

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// TwoHopMode selects a variant of the experimental 2-hop path.
type TwoHopMode string

const (
	// TwoHopEager completes a commit when the leader and one follower have synced it. The leader
	// proposes it at once.
	TwoHopEager TwoHopMode = "eager"
	// TwoHopDeferred also lets the leader propose 20 ms of commits as one entry.
	TwoHopDeferred TwoHopMode = "deferred"
	// TwoHopAnyTwo also accepts two followers without the leader. It is a bound for measurements:
	// its results are wrong if the session has a second writer, and its reads can be stale.
	TwoHopAnyTwo TwoHopMode = "any-two"
)

const (
	maxEpochCount      = 1 << 20
	maxUnsentCopyBytes = 1 << 20
)

// TwoHopCounts counts the successful commits of a client.
type TwoHopCounts struct {
	// WithEpoch commits were sent to all replicas, and Completed of them took 2 hops.
	Total, WithEpoch, Completed int
}

// epoch is the result of this client's last commit to a session. It permits one 2-hop commit.
type epoch struct{ version, nextIndex uint64 }

type twoHopState struct {
	epochs map[string]epoch
	counts TwoHopCounts
}

type twoHopAttempt struct {
	epoch                  epoch
	leaderAck              *pb.ReplicaAck
	leaderResponse         *pb.Response
	followerAcks           [2]*pb.ReplicaAck
	isCompletedByFollowers bool
}

// GetTwoHopCounts returns zeros unless Options.TwoHop is set.
func (c *Client) GetTwoHopCounts() TwoHopCounts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.twoHop.counts
}

// recordEpochLocked takes the epoch from a successful call. The result of a retry or of a caller's
// commit ID grants none, because a duplicate request of another client gets the same version.
func (c *Client) recordEpochLocked(call *call) {
	result := call.response.Commit
	if c.options.TwoHop == "" || result == nil {
		return
	}
	if c.twoHop.counts.Total++; call.attempt.epoch.version != 0 {
		c.twoHop.counts.WithEpoch++
	}
	if call.attemptCount > 1 || call.hasCallerCommitID || len(call.queue.calls) > 1 {
		return
	}
	if c.twoHop.epochs == nil || len(c.twoHop.epochs) >= maxEpochCount {
		c.twoHop.epochs = map[string]epoch{}
	}
	c.twoHop.epochs[call.sessionID] = epoch{result.Version, result.NextIndex}
}

// sendCopiesLocked consumes the session's epoch, and sends call to the followers if it had one.
func (c *Client) sendCopiesLocked(call *call, target *partition, now time.Time) {
	granted, isGranted := c.twoHop.epochs[call.sessionID]
	delete(c.twoHop.epochs, call.sessionID)
	if !isGranted || call.request.Commit == nil || call.class != smallWrites || call.hasCallerCommitID || c.clientID == 0 {
		return
	}
	call.attempt.epoch = granted
	request := pb.Request{Id: call.attempt.id, Commit: call.request.Commit, Epoch: granted.version}
	size := request.SizeVT()
	for _, address := range target.addresses {
		s := c.getStreamLocked(address, smallWrites, now)
		if s == nil || s == call.attempt.stream || len(s.unsentCopies) > maxUnsentCopyBytes {
			continue
		}
		if len(s.unsentCopies) == 0 {
			notify(s.hasWork)
		}
		data := protowire.AppendVarint(protowire.AppendTag(s.unsentCopies, 1, protowire.BytesType), uint64(size))
		s.unsentCopies = slices.Grow(data, size)[:len(data)+size]
		_, _ = request.MarshalToSizedBufferVT(s.unsentCopies[len(data):]) // It cannot fail.
	}
}

func (c *Client) handleTentativeAckLocked(ack *pb.ReplicaAck) {
	for _, response := range ack.Responses {
		if call := c.pending.findAttempt(response.Id); call != nil {
			call.attempt.leaderAck, call.attempt.leaderResponse = ack, response
			c.completeTwoHopLocked(call)
		}
	}
	for _, id := range ack.CopyIds {
		if call := c.pending.findAttempt(id); call != nil {
			call.attempt.followerAcks = [2]*pb.ReplicaAck{ack, call.attempt.followerAcks[0]}
			c.completeTwoHopLocked(call)
		}
	}
}

func isSameTerm(a, b *pb.ReplicaAck) bool {
	return a != nil && b != nil && a.Partition == b.Partition && a.Term == b.Term && a.ReplicaId != b.ReplicaId
}

// completeTwoHopLocked completes call if its acknowledgments prove the commit.
func (c *Client) completeTwoHopLocked(call *call) {
	a := &call.attempt
	response := a.leaderResponse
	isProved := slices.ContainsFunc(a.followerAcks[:], func(ack *pb.ReplicaAck) bool {
		return isSameTerm(a.leaderAck, ack) && slices.Contains(a.leaderAck.VoterIds, ack.ReplicaId)
	})
	if !isProved && c.options.TwoHop == TwoHopAnyTwo && a.isSent && isSameTerm(a.followerAcks[0], a.followerAcks[1]) {
		response, isProved, a.isCompletedByFollowers = predictResponse(call), true, true
	}
	if isProved {
		c.twoHop.counts.Completed++
		c.handleResponseLocked(call, response)
	}
}

// predictResponse returns the result of an append, without its commit time.
func predictResponse(call *call) *pb.Response {
	granted := call.attempt.epoch
	return &pb.Response{Commit: &pb.CommitResponse{
		Version: granted.version + 1, FirstIndex: granted.nextIndex, NextIndex: granted.nextIndex + uint64(call.messageCount),
	}}
}
