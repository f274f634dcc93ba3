package timeouts

import (
	"testing"
	"time"
)

func TestRouterTimeoutsAreOrdered(t *testing.T) {
	for _, relation := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{OverdueAttempt + SweepInterval, NodeSilence, "the watches arrive after the election that they wait for"},
		{4 * SweepInterval, MinPingInterval, "the sweeps of one ping cost a call more than a ping interval"},
		{MinRetryBackoff*5/4 + MinAttempt, MinPingInterval, "a call with a short timeout cannot retry a refusal"},
		{2 * MaxRetryBackoff * 5 / 4, ServerRequest, "a forwarded request expires in one backoff of its partition"},
		{LeaderSilence + 2*Vote, LeaderSearch, "a gateway fails requests during an ordinary election"},
		{3 * LeaderSearch, ServerRequest, "a request expires before it has tried three gateways"},

		{DialHedgeDelay, RelayHedgeDelay, "a node prefers a relay to the leader's second IP address"},
		{RelayHedgeDelay + RelayFallback, LeaderSearch, "a forwarded request fails before a relay can connect"},
		{RelayFallback, NodeSilence, "the relays delay the failover from a killed leader beyond that of a silent one"},
		{2 * ClientHandshake, ServerRequest, "a request expires in the handshakes with two silent nodes"},
		{OverdueAttempt, WatchRedialDelay, "every round of watches dials a dead node"},

		{LeaderSilence, MapRefreshDelay, "all clients fetch the partition map before a failed leader is detected"},
		{MapHedgeDelay, MinMapRefreshInterval, "asking a second node takes longer than a new refresh"},
		{MaxMapRefreshInterval + 2*ClientHandshake, ClientCall, "a call expires before it learns of new replicas"},

		{SendCoalescingDelay, SlowSendInterval, "a slow network gets more packets than a fast one"},
		{4 * SlowSendInterval, SlowWriteLatency, "the send interval adds a quarter to the latency"},
	} {
		if relation.shorter >= relation.longer {
			t.Errorf("%v is not below %v, so %s", relation.shorter, relation.longer, relation.otherwise)
		}
	}
}
