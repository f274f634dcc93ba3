package timeouts

import (
	"testing"
	"time"
)

func TestTimeoutsAreOrdered(t *testing.T) {
	for _, relation := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{KeepaliveInterval + 2*PeerCheckInterval, NodeSilence, "a keepalive that is on time starts an election"},
		{NodeSilence + 2*PeerCheckInterval, LeaderSilence, "keepalives detect a failure no earlier than heartbeats"},
		{3 * TickInterval, LeaderSilence, "two lost heartbeats start an election"},
		{3 * IdleTickInterval, IdleLeaderSilence, "two lost heartbeats of an idle leader start an election"},
		{2*PeerCheckInterval + CampaignInterval, PreVoteLifetime, "a pre-vote expires before the other voter checks"},
		{PreVoteLifetime + 2*Vote, Election, "requests fail during the first attempt of an election"},

		{3 * TickInterval, RejoinSilence, "two lost queries make a running voter count as silent"},
		{RejoinSilence + UnverifiedStart, LateVoter, "restarted voters omit a voter that waits for the store"},
		{LeaderSilence + Vote, ExclusionSilence, "every election starts an exclusion"},
		{UnverifiedStart + LateVoter + Election, DeadNode, "a restart of all nodes causes repairs"},

		{WriteQueue + PageLoad + Proposal + Barrier, ServerRequest, "a stalled write ends without its cause"},
		{WriteQueue + LargeWrite + Proposal, ServerRequest, "a stalled large write ends without its cause"},
		{IdleLeaderSilence + Election + WriteQueue, ServerRequest, "a forwarded request does not outlast a failover"},
		{2 * ServerRequest, ClientCall, "a call through a gateway has no time for a second attempt"},
		{2 * StreamHeartbeatInterval, MinPingInterval, "one late heartbeat makes a client suspect a busy node"},
		{2*MaxPingInterval + IdleLeaderSilence + Election, ClientCall, "a call does not outlast a silent leader"},

		{ControlResendInterval, ControllerCall, "one lost message fails a call to the controller"},
		{ControllerCall + ControlResendInterval, ControlRequestLifetime, "the leader drops a request that is repeated"},
		{IdleLeaderSilence + Election + ControllerCall, OperatorRequest, "a controller failover fails a command"},

		{StorePollInterval, Takeover, "init misses a cluster that only the store reaches"},
		{OwnershipLease, Takeover, "the old cluster of an emptied bucket overwrites objects of the next one"},
		{2 * FenceNoticeInterval, UnverifiedStart, "one lost notice lets a replaced node serve"},
	} {
		if relation.shorter >= relation.longer {
			t.Errorf("%v is not below %v, so %s", relation.shorter, relation.longer, relation.otherwise)
		}
	}
}
