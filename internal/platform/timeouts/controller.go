package timeouts

import "time"

// PeerRefusalExpiry is how long status and readiness name a peer after its last refused message.
const PeerRefusalExpiry = 5 * time.Second

// The agent on each node.
const (
	// ReportInterval is the period of reports to the controller leader, up to 200 nodes.
	ReportInterval             = time.Second
	LargeClusterReportInterval = 2 * time.Second
	// AgentPollInterval is the period at which the agent reads the local groups and the leader takes a step.
	AgentPollInterval = 250 * time.Millisecond
	// MapWriteInterval is the least time between two writes of the map file.
	MapWriteInterval = 5 * time.Second
	// PeerRead is short, because a replica also asks for data that no other one has.
	PeerRead                   = 2 * time.Second
	FormerIdentityPollInterval = 2 * time.Second
	// LocationProbeInterval is the timeout of a round of probes, and the pause after it.
	LocationProbeInterval = 3 * time.Second
	// ErasureSaveInterval is the period and the resolution of observedRemoval.savedDuration.
	ErasureSaveInterval = 30 * time.Second
	// SettingsConfirmationLifetime is the time for which one answer of the leader serves all calls of ConfirmSettings.
	SettingsConfirmationLifetime = time.Second
	SettingsRetryInterval        = 2 * time.Second
	// SettingsCheckInterval is the period at which the leader looks for a lost or damaged object.
	SettingsCheckInterval = time.Minute
	// SplitPollInterval is the period at which Split looks for the halves in the map.
	SplitPollInterval = 50 * time.Millisecond
	// SplitRequest also covers the flush that precedes a split.
	SplitRequest = time.Minute
)

// The controller leader.
const (
	RepairInterval    = time.Second
	BalancingInterval = 2 * time.Second
	// BalancingDelay is how long a new leader measures load before it moves replicas or splits.
	BalancingDelay = 10 * time.Second
	// SettlingDelay postpones balancing after a join or a split, so that nodes that are started
	// together are placed together, and new partitions have measured rates.
	SettlingDelay = 3 * time.Second
	// RateTimeConstant is the time constant of the smoothed rates. It spans several load bursts.
	RateTimeConstant = 20 * time.Second
	// ErasureProbe leaves most of timeouts.ControllerCall to the response.
	ErasureProbe = 300 * time.Millisecond
)

// Initialization, joins and recovery.
const (
	DefaultInitWait = 30 * time.Second
	// JoinPollInterval is the period at which init asks a node whether it has joined.
	JoinPollInterval = 50 * time.Millisecond
	// JoinInterval is the period at which a node without a cluster ID asks its seeds.
	JoinInterval = time.Second
	// LossProbe is how long a node that is declared lost gets to answer.
	LossProbe = 3 * time.Second
	// RecoveryResumption bounds the wait for the forced groups to replay their logs and publish a manifest.
	RecoveryResumption = 2 * time.Minute
	// RecoveryDecision bounds the wait of a starting node for a recovery that names it.
	RecoveryDecision = 30 * time.Second
	// AbandonmentStepInterval separates the repetitions of a step. It spans two polls of the agents.
	AbandonmentStepInterval = 500 * time.Millisecond
	// FinalFlush bounds the flush of all partitions.
	FinalFlush = 2 * time.Minute
	// AbandonmentDelay lets a node send its response, and its followers release their flushed entries.
	AbandonmentDelay = time.Second
	// WriteSuspension is how long a node refuses writes after each SUSPEND_WRITES.
	WriteSuspension = 10 * time.Second
)

// Checks of who uses the store.
const (
	// TakeoverProbe is how long a node of a previous cluster gets to answer one probe.
	TakeoverProbe = 2 * time.Second
	// RefusalPollInterval separates the connection attempts of waitForRefusal.
	RefusalPollInterval = 50 * time.Millisecond
	// StopPollInterval is the period at which a takeover checks whether the fenced nodes have stopped.
	StopPollInterval = 250 * time.Millisecond
	// OwnershipRead bounds a read of the owner outside the path of a store call.
	OwnershipRead       = 5 * time.Second
	SharedStoreInterval = time.Second
	// SharedStoreCheck is how long a node's first publication waits for the comparison.
	SharedStoreCheck = 3 * time.Second
	// IsolationInterval separates the requests of a node whose cluster answers only through the store.
	IsolationInterval   = 30 * time.Second
	FenceNoticeLifetime = 30 * 24 * time.Hour
)
