package replication

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/platform/pacing"
)

// newLeaderTracker returns the tracker of the leader 1, whose followers are current.
func newLeaderTracker(t *testing.T) (*fixture, *followerTracker) {
	f := newFixture(t, 1)
	followers := &followerTracker{replicaState: &f.replicaState, host: f, group: f, buffer: f}
	*followers.getFollower(2) = follower{isReplicating: true, isCurrent: true, answeredAt: f.now}
	*followers.getFollower(3) = follower{isReplicating: true, isCurrent: true, answeredAt: f.now}
	return f, followers
}

func newAppend(to, previousIndex uint64, size int) *raftpb.Message {
	entries := []*raftpb.Entry{{Data: make([]byte, size)}}
	return &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: &to, Index: &previousIndex, Entries: entries}
}

func TestFullFollowerGetsEntriesOnlyIfTheQuorumNeedsIt(t *testing.T) {
	for _, isOtherCurrent := range []bool{true, false} {
		f, followers := newLeaderTracker(t)
		followers.getFollower(2).isCurrent = isOtherCurrent
		f.peers[3].BufferLevel.Fill = buffer.MaxFollowerFill + 0.01
		followers.updateWithheldFollowers()
		if isDropped := followers.shouldDrop(newAppend(3, 10, 1)); isDropped != isOtherCurrent {
			t.Errorf("isDropped is %t while isOtherCurrent is %t", isDropped, isOtherCurrent)
		}
	}
}

func TestLaggingFollowerIsThrottledUntilTheQuorumNeedsIt(t *testing.T) {
	f, followers := newLeaderTracker(t)
	followers.getFollower(3).isCurrent = false
	followers.updateWithheldFollowers()
	for index := range uint64(4) {
		if !followers.throttleAppend(newAppend(3, index, pacing.CatchUpRate)) {
			t.Fatalf("append %d was not queued", index)
		}
	}
	followers.sendThrottledAppends()
	f.requireCalls(t, "MsgApp to 3")
	f.now += time.Second
	followers.sendThrottledAppends()
	f.requireCalls(t, "MsgApp to 3")
	followers.getFollower(2).isCurrent = false
	followers.updateWithheldFollowers()
	f.requireCalls(t, "MsgApp to 3", "MsgApp to 3")
}

func TestGroupsShareTheCatchUpRateOfTheirNode(t *testing.T) {
	const groupCount, appendsPerSecond = 12, 20
	node := newFixture(t, 1)
	var trackers []*followerTracker
	for range groupCount {
		_, followers := newLeaderTracker(t)
		followers.host, followers.group, followers.getFollower(3).isCurrent = node, node, false
		followers.updateWithheldFollowers()
		for index := range uint64(100) {
			followers.throttleAppend(newAppend(3, index, pacing.CatchUpRate/appendsPerSecond))
		}
		trackers = append(trackers, followers)
	}
	for range 20 {
		for _, followers := range trackers {
			followers.sendThrottledAppends()
		}
		node.now += 50 * time.Millisecond
	}
	if len(node.calls) != appendsPerSecond {
		t.Errorf("%d groups sent %d appends in a second, expected %d", groupCount, len(node.calls), appendsPerSecond)
	}
}

// Under reads every heartbeat can have a context, so the tick decides which response may reveal a lost append.
func TestOneHeartbeatResponsePerTickPermitsAnEmptyAppend(t *testing.T) {
	_, followers := newLeaderTracker(t)
	followers.getFollower(2).isAppendCheckDue = true
	for responseCount := range 3 {
		followers.handleHeartbeatResponse(2)
		isDropped := followers.shouldDrop(&raftpb.Message{Type: raftpb.MsgApp.Enum(), To: new(uint64(2))})
		if isDropped != (responseCount > 0) {
			t.Errorf("isDropped is %t after %d earlier responses", isDropped, responseCount)
		}
	}
}

func TestLaggingFollowerConfirmsBarriersOnlyIfTheQuorumNeedsIt(t *testing.T) {
	for _, isOtherCurrent := range []bool{true, false} {
		_, followers := newLeaderTracker(t)
		followers.getFollower(2).isCurrent = isOtherCurrent
		*followers.getFollower(3) = follower{isHeartbeatDue: true}
		followers.updateWithheldFollowers()
		heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(uint64(3))}
		if followers.shouldDrop(heartbeat) {
			t.Error("the heartbeat of the tick was dropped")
		}
		if isDropped := followers.shouldDrop(heartbeat); isDropped != isOtherCurrent {
			t.Errorf("isDropped is %t while isOtherCurrent is %t", isDropped, isOtherCurrent)
		}
	}
}
