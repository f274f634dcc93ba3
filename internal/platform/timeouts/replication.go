package timeouts

import "time"

// Contact between nodes. journal/failure-detection.md and journal/scale.md have the measurements.
const (
	// PeerHeartbeatInterval applies to two followers of one group, which exchange nothing else. It keeps their
	// connection ready for an election.
	PeerHeartbeatInterval = time.Second
	// ProbeFrameInterval replaces PeerHeartbeatInterval while neither node is idle, to carry enough latency probes.
	ProbeFrameInterval = 150 * time.Millisecond
	// LatencyWindow is the age up to which a latency sample counts.
	LatencyWindow = 4 * time.Second
	// IdleDelay is the time in which an event loop must send nothing but periodic heartbeats to become idle.
	IdleDelay = 5 * time.Second
	// MemberDisconnection is the time without contact after which the status reports a member as disconnected.
	MemberDisconnection = 5 * time.Second
	// PeerExpiry is the time without a frame in either direction after which a peer is forgotten.
	PeerExpiry = time.Minute
	// StallRetention is how long a stall of either node raises the timeout for keepalives.
	StallRetention = 10 * time.Second
	// FalsePositiveRetention replaces StallRetention for a stall above NodeSilence.
	FalsePositiveRetention = 5 * time.Minute
	// MaxStall is the duration above which a stall was a failure, and does not raise that timeout.
	MaxStall = time.Second
	// MaxClockLead is how far a commit time may be ahead of the clocks in the last frames of both other voters.
	MaxClockLead = time.Minute
)

// Leadership transfers.
const (
	// DiskStall is the age of an unsynced write at which a node transfers its leaderships.
	DiskStall = 400 * time.Millisecond
	// DiskHandoverDelay is how long a peer must lack a health flag of this node before it gets the leaderships.
	DiskHandoverDelay = 500 * time.Millisecond
	// StoreHandoverDelay replaces it for the store, because nodes detect one outage at different times.
	StoreHandoverDelay = 15 * time.Second
	// TransferRetryDelay separates a leader's attempts at a transfer for balance. It is also the least time that
	// the recipient has been in contact.
	TransferRetryDelay = 2 * time.Second
	// UnreadyCampaignDelay is how long a replica that could not serve leaves elections to the others.
	UnreadyCampaignDelay = 2 * time.Second
	// ElectionHold bounds the wait of a request for an election, up to the next tick.
	ElectionHold = 250 * time.Millisecond
)

// Replicas.
const (
	// MissingReplica is how long a voter's node must keep reporting that it lacks the replica.
	MissingReplica = 5 * time.Second
	// CatchUp is the time after which a paced follower has been offered the whole log.
	CatchUp = 20 * time.Second
	// CommitRecordDelay is the time without a commit after which a replica stores its commit index.
	CommitRecordDelay = time.Second
)
