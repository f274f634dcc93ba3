package sdkconformance

import (
	"slices"
	"time"
)

type scenario struct {
	Name string
	// Endpoints holds node indexes. The default is all nodes.
	Endpoints []int
	Token     string
	// Unless IsCold, the client has made one commit before the first step, which does not count as traffic.
	IsCold bool `yaml:"is_cold"`
	// IgnoresWatches gives the nodes the behavior of release 0.2. A scenario that expects redirects needs it, because
	// on a busy machine any call can become overdue, and an announcement would then replace the redirect.
	IgnoresWatches bool `yaml:"ignores_watches"`
	Steps          []step
}

// step has one field. A number is a node index unless the name says otherwise.
type step struct {
	// Run is Start and then WaitForResults, which checks the results of all started calls.
	Run, Start     *call
	WaitForResults *struct {
		InCallOrder bool `yaml:"in_call_order"`
		// PendingCount calls remain without a result.
		PendingCount int `yaml:"pending_count"`
	} `yaml:"wait_for_results"`
	WaitForAttemptCount int `yaml:"wait_for_attempt_count"`
	WaitForWatchCount   int `yaml:"wait_for_watch_count"`
	Sleep               time.Duration

	// Respond replaces the responses to the next requests, on whichever node they arrive.
	Respond           []scriptedResponse
	SetLeader         *int  `yaml:"set_leader"`
	SetReplicas       []int `yaml:"set_replicas"`
	SetPartitionCount int   `yaml:"set_partition_count"`
	Kill, Pause       *int
	HoldRequests      *int `yaml:"hold_requests"`
	ReleaseRequests   *int `yaml:"release_requests"`
	CloseConnections  *int `yaml:"close_connections"`
	DropConnections   *int `yaml:"drop_connections"`
	ReplaceNodes      *struct {
		Nodes     []int
		ClusterID uint64 `yaml:"cluster_id"`
		OriginID  uint64 `yaml:"origin_id"`
	} `yaml:"replace_nodes"`
	MisrouteConnection *struct{ From, To int } `yaml:"misroute_connection"`
	RestoreCluster     bool                    `yaml:"restore_cluster"`
	RequireToken       string                  `yaml:"require_token"`

	// Apply is a write of another client.
	Apply *appliedWrite
	// WaitForSubscriptions has the number of subscriptions of each node.
	WaitForSubscriptions []int `yaml:"wait_for_subscriptions"`
	EndSubscriptions     bool  `yaml:"end_subscriptions"`
	IgnoreSubscriptions  bool  `yaml:"ignore_subscriptions"`

	// ExpectTraffic checks the traffic since the last such step.
	ExpectTraffic *expectedTraffic `yaml:"expect_traffic"`
}

// appliedWrite is by default a commit to the session "s".
type appliedWrite struct {
	Session       string
	Messages      []string
	Metadata      *string
	TruncateFrom  *uint64 `yaml:"truncate_from"`
	Close, Delete bool
}

// call is by default one commit to the session "s" that succeeds within 30 s.
type call struct {
	ID        int    `json:"id" yaml:"-"`
	Operation string `json:"operation"`
	// "#" in Session and Message stands for the index among Count calls.
	Session         string  `json:"session"`
	Message         string  `json:"message"`
	Count           int     `json:"-"`
	CommitID        string  `json:"commit_id,omitempty" yaml:"commit_id"`
	ExpectedVersion *uint64 `json:"expected_version,omitempty" yaml:"expected_version"`
	AfterVersion    *uint64 `json:"after_version,omitempty" yaml:"after_version"`
	WaitMs          int     `json:"wait_ms,omitempty" yaml:"wait_ms"`
	WithMetadata    bool    `json:"with_metadata,omitempty" yaml:"with_metadata"`
	WithTruncations bool    `json:"with_truncations,omitempty" yaml:"with_truncations"`
	SkipExisting    bool    `json:"skip_existing,omitempty" yaml:"skip_existing"`
	Cursor          string  `json:"cursor,omitempty"`
	Limit           int     `json:"limit,omitempty"`
	TimeoutMs       int     `json:"timeout_ms" yaml:"timeout_ms"`
	AcquiresWriter  bool    `json:"acquire_writer,omitempty" yaml:"acquire_writer"`
	WriterEpoch     uint64  `json:"writer_epoch,omitempty" yaml:"writer_epoch"`
	Sequence        uint64  `json:"sequence,omitempty"`
	Closes          bool    `json:"close,omitempty" yaml:"close"`

	IsFenced         bool     `json:"-" yaml:"is_fenced"`
	ExpectedError    string   `json:"-" yaml:"error"`
	ExpectedMessages []string `json:"-" yaml:"messages"`
	// OtherMessages has the further results that a race permits.
	OtherMessages [][]string `json:"-" yaml:"other_messages"`
}

func (c *call) acceptsMessages(actual []string) bool {
	isActual := func(expected []string) bool { return slices.Equal(actual, expected) }
	return isActual(c.ExpectedMessages) || slices.ContainsFunc(c.OtherMessages, isActual)
}

// scriptedResponse is an error, no response if IsLost, or else the node's own response. The first two have no effect
// unless IsApplied.
type scriptedResponse struct {
	Error          string
	Message        string
	RetryAfterMs   uint32 `yaml:"retry_after_ms"`
	CurrentVersion uint64 `yaml:"current_version"`
	IsExpired      bool   `yaml:"is_expired"`
	IsApplied      bool   `yaml:"is_applied"`
	IsLost         bool   `yaml:"is_lost"`
	// WithholdsCredit is set in the node's own response.
	WithholdsCredit bool `yaml:"withholds_credit"`
	// IsRepeated applies the response to all requests until the next Respond.
	IsRepeated bool `yaml:"is_repeated"`
}

// bounds is a minimum and a maximum, inclusive.
type bounds *[2]int

// expectedTraffic checks only the fields that are set.
type expectedTraffic struct {
	// Nodes has the receiver of each attempt.
	Nodes []int
	// Sequences has the sequence of each attempt, or 0.
	Sequences       []uint64
	AttemptCount    bounds `yaml:"attempt_count"`
	WatchCount      bounds `yaml:"watch_count"`
	PingCount       bounds `yaml:"ping_count"`
	ConnectionCount bounds `yaml:"connection_count"`
	// Attempts describes the first attempts.
	Attempts []struct {
		// MinDelayMs is counted from the previous attempt.
		MinDelayMs int    `yaml:"min_delay_ms"`
		TimeoutMs  bounds `yaml:"timeout_ms"`
		WaitMs     bounds `yaml:"wait_ms"`
		CallMs     bounds `yaml:"call_ms"`
		// ConnectionMs and CallMs are those of the request's age.
		ConnectionMs bounds `yaml:"connection_ms"`
		// Preceding has the index of the attempt that each of preceding_commit_ids names.
		Preceding []int
	}
}
