package timeouts

import (
	"testing"
	"time"
)

func TestFrontendTimeoutsAreOrdered(t *testing.T) {
	for _, relation := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{ServerFlushFactor * ServerRequest, MaxRequest, "a caller cannot ask for the default timeout of a flush"},
		{ServerReadFactor * ServerRequest, ClientCall, "an SDK's read ends before a store counts as unavailable"},

		{2 * AdmissionCheckInterval, MinPingInterval, "a refusal misses the last quarter of a timeout of 1 s"},
		{AdmissionCheckInterval, MaxInputLag, "a pause for the input delays requests more than the input's lag"},
		{2 * AdmissionCheckInterval, CapacitySharing, "a quiet token loses its protection between two rounds"},
		{OverloadRetryDelay, EarlyOverloadRetryDelay, "a refusal on arrival is retried as often as an expiry"},
		{2 * EarlyOverloadRetryDelay, ServerRequest, "a forwarded request cannot retry a second refusal"},
		{2 * MaxStreamPause, MaxPingInterval, "the pauses of input and responses make a client suspect the node"},

		{LeaderSilence + 2*Vote, LeaderlessCheckInterval, "an ordinary failover cancels forwarded writes"},
		{2 * LeaderlessCheckInterval, ServerRequest, "writes without a leader keep their memory until they expire"},
		{RouteWatchInterval, MaxMapRefreshInterval, "a route watch reports a split later than a refresh"},
		{DefaultTicketLifetime, MaxTicketLifetime, "a ticket with the default lifetime is refused"},

		{MaxStreamPause + AdmissionCheckInterval, MinContendedClientStall, "the node's own pause counts as a stall"},
		{MinContendedClientStall, MaxContendedClientStall, "the stall timeout does not follow the waiting request"},
		{4 * MaxContendedClientStall, ServerRequest, "a stalled client takes a quarter of another's timeout"},
		{MaxContendedClientStall, ClientStall, "contention frees no memory earlier"},
		{StreamHeartbeatInterval, ReplaceableConnection, "a gRPC stream that the node does not read counts as idle"},
		{ClientHandshake, ClientStall / 2, "a node ends a handshake for which its client still waits"},
		{GRPCKeepaliveInterval + ClientStall, IdleClientConnection, "keepalives close no dead idle connection"},
		{RelayTargetDial, ClientHandshake, "a relay's refusal arrives after its client has left"},
		{ControllerCall, HTTPStatus, "the status page fails during one attempt to reach the controller"},
		{HTTPStatus, ClientStall, "the write timeout of HTTP ends a status page that reports a problem"},
	} {
		if relation.shorter >= relation.longer {
			t.Errorf("%v is not below %v, so %s", relation.shorter, relation.longer, relation.otherwise)
		}
	}
}
