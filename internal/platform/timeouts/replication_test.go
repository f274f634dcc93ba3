package timeouts

import (
	"testing"
	"time"
)

func TestReplicationTimeoutsAreOrdered(t *testing.T) {
	for _, relation := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{PeerHeartbeatInterval + IdleTickInterval, IdleLeaderSilence, "two idle followers lose contact"},
		{ProbeFrameInterval + TickInterval, LeaderSilence, "two busy followers lose contact"},
		{PeerHeartbeatInterval + IdleLeaderSilence, MemberDisconnection, "one lost frame disconnects a member"},
		{MemberDisconnection, PeerExpiry, "a peer expires before it is reported as disconnected"},
		{NodeSilence, MaxStall, "a stall that has caused an election does not raise the timeout"},
		{StallRetention, FalsePositiveRetention, "a stall that has caused an election expires first"},
		{IdleLeaderSilence, MaxClockLead, "the age of a live peer's last frame counts as a clock error"},

		{DiskStall + TickInterval, Proposal, "writes are refused before a stalled leader starts its transfer"},
		{DiskHandoverDelay, StoreHandoverDelay, "a shared store outage moves leaderships like a disk fault"},
		{LeaderSilence + 2*Vote, TransferRetryDelay, "a transfer is repeated during its own election"},
		{PreVoteLifetime + 2*Vote, UnreadyCampaignDelay, "an unready replica competes in the first election"},
		{NodeSilence, ElectionHold, "a held request is redirected to the silent leader"},
		{ElectionHold + TickInterval, WriteQueue, "a held write expires in the queue"},

		{LeaderSilence + Election, MissingReplica, "a voter is removed during the election that delays its split"},
		{CommitRecordDelay + TickInterval, IdleDelay, "the commit index waits for an idle tick"},
	} {
		if relation.shorter >= relation.longer {
			t.Errorf("%v is not below %v, so %s", relation.shorter, relation.longer, relation.otherwise)
		}
	}
}
