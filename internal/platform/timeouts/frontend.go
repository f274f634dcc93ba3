package timeouts

import "time"

// Requests in the pipeline. docs/overload.md has the rules that use these durations.
const (
	// MaxRequest bounds a caller's timeout, and is that of a stream's request without timeout_ms.
	MaxRequest = time.Hour
	// These factors multiply ServerRequest. A read outlasts the retries of a hanging store, about 14 s, to report
	// STORE_UNAVAILABLE. A flush may upload a full buffer.
	ServerReadFactor  = 2
	ServerFlushFactor = 30
	// SlowRequest is the default of --slow-request-threshold. It is above the duration of a read from the object store.
	SlowRequest = 250 * time.Millisecond

	// AdmissionCheckInterval is the period of the checks for expired requests and stalled clients. It also bounds each
	// pause between two rounds of admission.
	AdmissionCheckInterval = 50 * time.Millisecond
	// CapacitySharing is how long capacity counts as shared after requests of two tokens have followed each other.
	CapacitySharing = 2 * time.Second
	// OverloadRetryDelay is the retry hint of a refusal. A refusal means that the queue is seconds long, so an earlier
	// retry would only add load.
	OverloadRetryDelay = time.Second
	// EarlyOverloadRetryDelay is the hint of a refusal on arrival. The caller then has all of its timeout left, and
	// even one with a timeout of 2 s would retry after OverloadRetryDelay, which doubles the excess load.
	EarlyOverloadRetryDelay = 2 * time.Second
	// A partition withholds credit once its queue has taken MaxUncreditedWait, however long the timeouts are. It then
	// keeps the queue at CreditedWait, which is long enough to leave no capacity unused while the clients react.
	MaxUncreditedWait = 1500 * time.Millisecond
	CreditedWait      = 250 * time.Millisecond
	// MaxInputLag is the age of unread input from which waiting requests are admitted only between passes.
	MaxInputLag = 100 * time.Millisecond
	// MaxStreamPause bounds how long the input and the responses of a stream with waiting requests accumulate.
	MaxStreamPause = 50 * time.Millisecond

	// LeaderlessCheckInterval separates the checks whether a forwarded write holds excess memory for a partition
	// without a leader.
	LeaderlessCheckInterval = time.Second
	// RouteWatchInterval bounds how late a route watch learns of a split or a new replica. It learns of a leadership
	// at once.
	RouteWatchInterval = time.Second

	// SubscriberCheckInterval bounds how long the idle subscriptions of a revoked token last. They get no push.
	SubscriberCheckInterval = 2 * time.Second

	// A watch ticket is part of a URL, which proxies log, and cannot be revoked without its token. So it expires soon.
	DefaultTicketLifetime = 5 * time.Minute
	MaxTicketLifetime     = time.Hour
)

// Client connections.
const (
	// ClientStall is the default for how long a client may pause while it sends a request or receives a response.
	ClientStall = 20 * time.Second
	// These bound the timeout that replaces ClientStall while others wait for the client's memory.
	MinContendedClientStall = 500 * time.Millisecond
	MaxContendedClientStall = 2 * time.Second
	// ReplaceableConnection is the idle time from which a new connection at the limit replaces another.
	ReplaceableConnection = 250 * time.Millisecond
	// IdleClientConnection is the time after which a node closes an HTTP or gRPC connection without a request.
	IdleClientConnection = 5 * time.Minute
	// GRPCKeepaliveInterval is the silence after which a node pings a gRPC connection.
	GRPCKeepaliveInterval = time.Minute
	// ConnectionLogInterval separates the warnings about closed connections.
	ConnectionLogInterval = 10 * time.Second
	// RelayTargetDial bounds the connection from a relay to its target.
	RelayTargetDial = 2 * time.Second
	// HealthWatchInterval is the period at which a gRPC health watch checks the readiness.
	HealthWatchInterval = time.Second
	// HTTPStatus bounds the collection of the cluster's status for an HTTP request.
	HTTPStatus = 5 * time.Second
)
