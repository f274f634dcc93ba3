package replication

import (
	"math"
	"slices"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// memberView derives the group's time and free space from the last frame of each member's node.
type memberView struct {
	*replicaState
	host  nodeView
	clock interface{ Now() time.Time }
}

// Data expires when a commit time is old compared with a confirmed time. Two clocks must agree on each,
// and each errs toward keeping the data, so one wrong clock deletes nothing early.

// GetConfirmedTime returns a wall time that the clocks of this node and of another voter have both
// reached.
func (v *memberView) GetConfirmedTime() time.Time {
	_, latest, _ := v.getVoterTimeRange()
	return time.UnixMicro(min(latest, v.clock.Now().UnixMicro()))
}

// GetCommitTime returns a wall time that neither the clock of this node nor that of another voter has
// passed. It is this node's time unless the clocks of all voters in contact are later.
func (v *memberView) GetCommitTime() time.Time {
	earliest, _, _ := v.getVoterTimeRange()
	return time.UnixMicro(max(earliest, v.clock.Now().UnixMicro()))
}

// IsCommitTimeConfirmed is false if the group has other voters and GetCommitTime can use the clock of none.
func (v *memberView) IsCommitTimeConfirmed() bool {
	_, _, voterCount := v.getVoterTimeRange()
	return voterCount > 0 || !slices.ContainsFunc(v.membership.Members, func(member *rpb.Member) bool {
		return member.ReplicaId != v.replicaID && !member.IsLearner
	})
}

// GetLiveVoterCount returns the number of other voters that are in contact.
func (v *memberView) GetLiveVoterCount() int {
	_, _, voterCount := v.getVoterTimeRange()
	return voterCount
}

// LimitCommitTime replaces commitTime, in microseconds, with the latest time of the other voters if at least two are
// in contact and all are over timeouts.MaxClockLead behind it. A single voter could be the one with the wrong clock.
func (v *memberView) LimitCommitTime(commitTime int64) int64 {
	_, latest, voterCount := v.getVoterTimeRange()
	if voterCount >= 2 && commitTime-latest > timeouts.MaxClockLead.Microseconds() {
		return latest
	}
	return commitTime
}

// getVoterTimeRange returns the bounds of the other voters' wall times at their last frames, in
// microseconds, or zeros. A voter that is out of contact does not count: its clock has advanced or
// been corrected since, so its last time could confirm a wrong clock.
func (v *memberView) getVoterTimeRange() (earliest, latest int64, voterCount int) {
	earliest = math.MaxInt64
	for _, member := range v.membership.Members {
		if member.ReplicaId == v.replicaID || member.IsLearner {
			continue
		}
		p := v.host.GetMemberPeer(member)
		if p.IsLive(v.host.Now()) {
			earliest, latest = min(earliest, p.WallTime), max(latest, p.WallTime)
			voterCount++
		}
	}
	return min(earliest, latest), latest, voterCount
}

// GetQuorumLevel returns the buffer level of the fullest follower that this leader's quorum needs.
func (v *memberView) GetQuorumLevel() buffer.Level {
	levels := make([]buffer.Level, 0, 4)
	for _, member := range v.membership.Members {
		if member.ReplicaId != v.replicaID && !member.IsLearner {
			if p := v.host.GetMemberPeer(member); p.IsLive(v.host.Now()) {
				levels = append(levels, p.BufferLevel)
			}
		}
	}
	if len(levels) == 0 {
		return buffer.Level{}
	}
	slices.SortFunc(levels, buffer.Level.Compare)
	return levels[min(len(levels), v.GetVoterCount()/2)-1]
}

// HasVoterWithFullIndex reports whether another voter that is in contact has reported buffer.Usage.IsIndexFull.
func (v *memberView) HasVoterWithFullIndex() bool {
	for _, member := range v.membership.Members {
		if member.ReplicaId != v.replicaID && !member.IsLearner {
			if p := v.host.GetMemberPeer(member); p.IsIndexFull && p.IsLive(v.host.Now()) {
				return true
			}
		}
	}
	return false
}
