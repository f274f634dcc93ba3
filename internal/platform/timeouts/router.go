package timeouts

import "time"

// The router of the Go SDK and of a node that forwards requests. docs/sdk-rules.md has the rules.
const (
	// SweepInterval is the period at which a router with incomplete calls checks deadlines and connections.
	SweepInterval = 25 * time.Millisecond
	// OverdueAttempt is the time without a response after which the other replicas get route watches.
	OverdueAttempt = 100 * time.Millisecond
	// MinRetryBackoff and MaxRetryBackoff bound the delay of a call or partition that keeps failing, before jitter.
	MinRetryBackoff = 50 * time.Millisecond
	MaxRetryBackoff = time.Second
	// MinAttempt is the least time before its deadline at which a refused write is retried. A timeout in flight would
	// turn a definite refusal into outcome_unknown.
	MinAttempt = 50 * time.Millisecond
	// LeaderSearch bounds a forwarded request's wait for a connected leader, as does half of its timeout. The
	// original client then tries other gateways.
	LeaderSearch = time.Second

	// ClientHandshake starts after the name resolution. It does not depend on a call, because a handshake takes
	// several round trips and serves later calls too.
	ClientHandshake = 2 * MaxPingInterval
	// DialHedgeDelay is how long one IP address of a host has to answer before the next is tried too.
	DialHedgeDelay = 250 * time.Millisecond
	// RelayHedgeDelay is how long a node waits for a direct connection before it also tries the relays.
	RelayHedgeDelay = LeaderSearch / 2
	// RelayFallback bounds the delay that the relays add to a failed connection, and thus to a failover.
	RelayFallback = 100 * time.Millisecond
	// WatchRedialDelay is the time between the failure of a connection and the next one that no call needs.
	WatchRedialDelay = time.Second

	// WatchPoll is the duration of a watch's long poll at a node that has no subscriptions.
	WatchPoll = 20 * time.Second
	// PrefixProgressInterval is the least time before a page of a prefix watch that only advances the cursor.
	PrefixProgressInterval = 10 * time.Second

	// MapRefreshDelay is how long a partition fails before the partition map is fetched again, at intervals that
	// grow from MinMapRefreshInterval to MaxMapRefreshInterval.
	MapRefreshDelay       = 500 * time.Millisecond
	MinMapRefreshInterval = 200 * time.Millisecond
	MaxMapRefreshInterval = 5 * time.Second
	// MapHedgeDelay is how long a node has to return the partition map before the next is asked too.
	MapHedgeDelay = 100 * time.Millisecond

	// SendCoalescingDelay bounds the wait of a busy connection for a larger batch.
	SendCoalescingDelay = 200 * time.Microsecond
	// Where writes take SlowWriteLatency, a connection with several in flight sends once per SlowSendInterval, because
	// on such networks the packets themselves cause queueing (journal/data-plane.md).
	SlowWriteLatency = 5 * time.Millisecond
	SlowSendInterval = time.Millisecond
)
