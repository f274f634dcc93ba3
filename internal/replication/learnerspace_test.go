package replication

import (
	"testing"

	"github.com/qcommit/qcommit/internal/node/buffer"
)

func TestLearnerIsPacedAndWithheldWhileTheQuorumNeedsAFullVoter(t *testing.T) {
	f, followers := newLeaderTracker(t)
	followers.getFollower(2).isCurrent = false
	f.peers[3].BufferLevel.Fill = buffer.MaxFollowerFill + 0.01
	f.addMember(4).IsLearner = true
	followers.getFollower(4).isReplicating = true
	followers.updateWithheldFollowers()
	if !followers.throttleAppend(newAppend(4, 1, 1)) {
		t.Error("an append to the lagging learner is not paced")
	}
	f.peers[4].BufferLevel.Fill = buffer.MaxFollowerFill + 0.01
	followers.updateWithheldFollowers()
	if !followers.shouldDrop(newAppend(4, 2, 1)) {
		t.Error("the full learner gets entries")
	}
	if followers.shouldDrop(newAppend(3, 10, 1)) {
		t.Error("the voter that the quorum needs gets no entries")
	}
}
