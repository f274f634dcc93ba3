// Package timeouts has the durations whose order matters for safety or availability, because one component
// waits for another. Its test lists every relation with its reason. A duration that depends on no other one
// stays in the package that uses it, and clustersettings.EraseSchedule has those of an erasure.
package timeouts

import "time"

// Failure detection and elections. journal/failure-detection.md and journal/scale.md have the measurements.
const (
	// TickInterval is the period of Raft heartbeats and of a state machine's timers.
	TickInterval = 100 * time.Millisecond
	// KeepaliveInterval is the longest time without a frame from a busy node to its followers.
	KeepaliveInterval = 60 * time.Millisecond
	// PeerCheckInterval is the least time between two checks for due keepalives and silent peers. The
	// actual time is random and up to twice that, because the checks also sample latencies, and CPU quotas
	// are periodic.
	PeerCheckInterval = 25 * time.Millisecond
	// NodeSilence is the least time without a keepalive after which followers regard a leader as failed.
	NodeSilence = 175 * time.Millisecond
	// LeaderSilence is the time without a Raft message after which a follower starts an election. A closed
	// connection has the same effect at once.
	LeaderSilence = 450 * time.Millisecond
	// IdleTickInterval and IdleLeaderSilence apply to an idle node.
	IdleTickInterval  = 5 * TickInterval
	IdleLeaderSilence = 3*IdleTickInterval + LeaderSilence
	// CampaignInterval separates the first campaigns of the voters, and is the first retry delay.
	CampaignInterval = 25 * time.Millisecond
	// PreVoteLifetime is how long a pre-vote request that arrived too early is kept, and how long a replica
	// leaves the election to a candidate that it supports.
	PreVoteLifetime = 100 * time.Millisecond
	// Vote is the least time allowed for the syncs of an election. The first attempt gets up to twice that.
	Vote = 250 * time.Millisecond
	// Election is the time without a leader from which requests fail without waiting for one.
	Election = 2 * time.Second
)

// Restarts and repair.
const (
	// RejoinSilence is how long a restarted replica waits for a voter before it relies on the bucket.
	RejoinSilence = time.Second
	// LateVoter replaces RejoinSilence if no voter is serving, as after a power loss of the whole cluster.
	LateVoter = 10 * time.Second
	// DeadNode is the default silence after which a node's replicas are rebuilt elsewhere.
	DeadNode = time.Minute
)

// A request, from the partition outward to the client.
const (
	// WriteQueue bounds the wait of a write for an elected leader to start serving.
	WriteQueue = time.Second
	// PageLoad bounds the wait of a write for index pages from the local disk.
	PageLoad = 2 * time.Second
	// LargeWrite bounds the wait of a large write for its first fragment.
	LargeWrite = 5 * time.Second
	// Proposal is the age of the oldest uncommitted entry at which writes that cannot be proposed are
	// refused. They would otherwise use up the node's limit for all partitions.
	Proposal = 2 * time.Second
	// Barrier bounds the time in which no waiting barrier completes. A leader whose quorum has a stalled
	// disk commits nothing, but still receives heartbeat responses and does not step down.
	Barrier = 2 * time.Second
	// ServerRequest is the default for a request that a node retries on behalf of its client.
	ServerRequest = 10 * time.Second
	// ClientCall is the default for a call of an SDK, with all its attempts.
	ClientCall = 30 * time.Second

	// StreamHeartbeatInterval separates the empty batches that a node sends while it does not read a stream.
	// The client's pings queue behind its requests, so it would otherwise consider the node failed.
	StreamHeartbeatInterval = 100 * time.Millisecond
	// A client pings a stream that expects input after one ping interval without any, and replaces it after
	// another. The interval is a quarter of a call's timeout, within these bounds.
	MinPingInterval = 250 * time.Millisecond
	MaxPingInterval = 1500 * time.Millisecond
)

// Requests to the controller.
const (
	// ControlResendInterval is the period at which a control request is repeated until it is answered.
	ControlResendInterval = 500 * time.Millisecond
	// ControllerCall bounds one attempt to reach the controller leader, and a probe for the status.
	ControllerCall = time.Second
	// ControlRequestLifetime is how long the leader works on a request that its sender no longer repeats.
	ControlRequestLifetime = 2 * time.Second
	// OperatorRequest bounds the calls that serve an operator's request.
	OperatorRequest = 15 * time.Second
	// SettingsChange also covers calls to the object store. It is below the command's default request timeout.
	SettingsChange = OperatorRequest + 10*time.Second
)

// Ownership of the store.
const (
	// StorePollInterval is the period at which a cluster reads the takeover request and the marker.
	StorePollInterval = 2 * time.Second
	// OwnershipLease is how long after a read of the marker a node starts PUTs.
	OwnershipLease = 2 * time.Second
	// Takeover is how long a running cluster gets to notice a takeover request or a new marker.
	Takeover = 4 * time.Second
	// FenceNoticeInterval is the period at which a restored cluster notifies the nodes that it has replaced.
	FenceNoticeInterval = 500 * time.Millisecond
	// UnverifiedStart is how long a starting node waits for the store or a fence notice.
	UnverifiedStart = 2 * time.Second
)
