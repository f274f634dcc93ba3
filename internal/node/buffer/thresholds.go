package buffer

// This file has every threshold of a fill. TestThresholdsAreOrdered lists their relations, each with its reason.

// Thresholds of Level.Fill.
const (
	// A commit that finds less than nearlyEmptyFill is never throttled.
	nearlyEmptyFill = 0.1
	// Throttling starts when the peak fill passes throttleFill, and ends when it falls below unthrottleFill.
	unthrottleFill = 0.3
	throttleFill   = 0.5
	// At a peak of targetFill, commits are admitted at exactly the drain rate.
	targetFill = 0.6
	// HighFill is the fill from which the status reports buffer_full.
	HighFill = 0.7
	// MaxHandoverFill is the highest fill at which a voter can replace one with a full disk in a quorum.
	MaxHandoverFill = 0.8
	// A node that throttles commits runs one upload per FillPerUpload below SingleUploadFill.
	FillPerUpload    = 0.08
	SingleUploadFill = 0.9
	// From bridgeFill on, the rate of unfinished uploads replaces an unknown drain rate.
	bridgeFill = 0.9
	// UnreadyFill is reached only if the buffer does not drain. A node is not ready from there on.
	UnreadyFill = 0.95
	// While nothing drains, commits stop at stalledFill. The rest bridges the first releases afterwards.
	stalledFill = 0.96
	// FullFill is the capacity. Above it, memtables are sealed at once and a lagging follower gets no entries.
	FullFill = 1
	// maxDeleteFill leaves deletes a reserve beyond the capacity.
	maxDeleteFill = 1.02
	// Above MaxFollowerFill, a current follower gets no entries while the quorum does not need it. The margin is for
	// the last appends of several leaders to a lagging follower, which are far larger.
	MaxFollowerFill = 1.03
)

// Thresholds of Usage.BacklogFill.
const (
	// Above MaxPacedFill, the buffer drains at full speed.
	MaxPacedFill = 0.25
	// Above MinLateFill, compactions leave the store's bandwidth to the flushes.
	MinLateFill = 0.3
)

// Thresholds of Usage.ResidentFill.
const (
	// Above UrgentSpillFill, memtables are spilled at once and at full speed.
	UrgentSpillFill = 0.35
	// Above MaxReplayFill, a replay waits for the spills.
	MaxReplayFill = 0.4
	// Above minLimitingResidentFill, the spills fail or are too slow, so the fraction counts as Level.Fill.
	minLimitingResidentFill = 0.5
)

// Thresholds of the index of flushed data.
const (
	// HighIndexFill is the Usage.IndexFill from which the status reports index_large. It leaves a steadily growing
	// index as much time until commits are refused as it has had.
	HighIndexFill = 0.5
	// indexBudgetShare is the part of the node's usable disk that the index may take. The rest stays free for the
	// buffer, and for the merges that shrink the index after deletes.
	indexBudgetShare = 0.8
)
