package simulation

import (
	"slices"
	"strings"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxClockSkew is the value of package partition.
	maxClockSkew = 10 * time.Minute
	// A leader may use a follower's last report of its clock for clockReportLifetime after a correction.
	clockReportLifetime = time.Second
)

func (m *machine) hasSlowClock() bool { return m.clockOffset < -maxClockSkew }

func (m *machine) hadSlowClockSince(startTime time.Duration) bool {
	return m.hasSlowClock() || m.slowClockEndTime > 0 && m.slowClockEndTime >= startTime
}

// getRecordedError returns the error for the history, whose model has no clock and expects invalid_argument only for
// an index out of range. Two slow clocks also refuse a correctly dated commit ID, which must then have no effect.
// That is the known issue repeated-time-refuses-generated-ids.
func (sim *simulatedCluster) getRecordedError(refused *attempt, received *pb.Error) *pb.Error {
	if !strings.HasPrefix(received.Message, "commit_id is dated") || refused.commitIDTime > sim.main.Now().UnixMicro() {
		return received
	}
	if refused.isForwarded && !refused.request.hasCommitID() {
		// The node has dated the ID with its own clock, which may be fast.
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", received.Message)
	}
	if refused.commitIDTime == 0 {
		sim.fail("%s refused a commit ID without a time for its date: %w", refused.target.address, received)
	}
	if !sim.hasTwoSlowClocks(refused) {
		sim.fail("%s refused a correctly dated commit ID without two slow clocks in its partition: %w",
			refused.target.address, received)
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", received.Message)
}

// hasTwoSlowClocks reports whether the clocks of the refusing node and of another voter of the partition were slow.
func (sim *simulatedCluster) hasTwoSlowClocks(refused *attempt) bool {
	if refused.isForwarded {
		// The response does not name the leader.
		startTime := time.Duration(refused.operation.CallTime) - clockReportLifetime
		hadNoSlowClock := func(m *machine) bool { return !m.hadSlowClockSince(startTime) }
		return len(slices.DeleteFunc(slices.Clone(sim.machines), hadNoSlowClock)) >= 2
	}
	leader := refused.target
	var members []*rpb.Member
	for _, group := range leader.node.Host().Groups() {
		if group.ID() <= uint64(keyspace.HashSessionID(refused.request.getSessionID())) {
			members = group.Membership().Members
		}
	}
	connections := leader.node.Host().Loops()[0].Connections()
	isSlowFollower := func(m *machine) bool {
		isVoter := slices.ContainsFunc(members, func(member *rpb.Member) bool {
			return !member.IsLearner && connections.GetAddress(member) == m.address
		})
		return isVoter && m != leader && m.hadSlowClockSince(sim.scheduler.Elapsed()-clockReportLifetime)
	}
	return leader.hadSlowClockSince(time.Duration(refused.operation.CallTime)) &&
		slices.ContainsFunc(sim.machines, isSlowFollower)
}
