package timeouts

import "time"

// The flush, and the comparison of a log with the bucket.
const (
	// StoreRetryDelay follows a failed upload, publication or download.
	StoreRetryDelay = 250 * time.Millisecond
	// PacedFlush is the longest time over which a flush is spread.
	PacedFlush = 4 * time.Second
	// PacedDownload is the same for a replica's download of the next index files.
	PacedDownload = 2 * time.Second
	// LateFlush is the time after the flush interval at which a flush is late, so that compactions yield.
	LateFlush = 5 * time.Second
	// SplitDelay bounds the wait of a requested split for an erasure, and that of a seal for the split.
	SplitDelay = time.Minute
	// BucketCheck is how long a started replica or a flush request waits for the bucket before it proceeds
	// without it. journal/lineage.md has the trade-off.
	BucketCheck = 3 * time.Second
	// BucketCheckInterval is the period of an idle leader's checks.
	BucketCheckInterval = time.Minute
	// BucketMismatchInterval follows a check that has found a mismatch.
	BucketMismatchInterval = 5 * time.Second
)

// Reads, the disk cache and spills.
const (
	// ReadRetryDelay is added to the delay of each restart of a read whose data a flush or a merge has moved.
	ReadRetryDelay = 20 * time.Millisecond
	// StaleTreePollInterval separates the restarts of a read that waits for the next tree.
	StaleTreePollInterval = 100 * time.Millisecond
	// CacheFill bounds the wait of a release for the copy to the disk cache. The objects of the previous tree are
	// collected this long after their replacement, at the earliest.
	CacheFill = 5 * time.Second
	// WarmingRetryDelay follows a failed download for the disk cache.
	WarmingRetryDelay = 2 * time.Second
	// LatencyBurst is the longest time of slow replication that is no congestion. See journal/saturated-nodes.md.
	LatencyBurst = 500 * time.Millisecond
	// CongestionMemory is the time constant of the mean latency, and the time for which a congestion counts after
	// its end.
	CongestionMemory = 12 * time.Second
	// SpillRetryDelay follows a failed write or removal of a spilled table.
	SpillRetryDelay = 500 * time.Millisecond
	// BufferFullRetryDelay is the retry delay of a buffer_full that does not follow from a rate.
	BufferFullRetryDelay = time.Second
	// ForecastInterval separates the samples of the buffer's growth.
	ForecastInterval = 2 * time.Second
	// ForecastStartDelay precedes the first of them.
	ForecastStartDelay = 20 * time.Second
)

// Rounds of replication and fragments. journal/data-plane.md and journal/isolation.md have the measurements.
const (
	// MaxRoundInterval bounds the time for which a busy node collects submissions.
	MaxRoundInterval = 6 * time.Millisecond
	// SubmissionRateWindow is the time over which it measures their rate.
	SubmissionRateWindow = 50 * time.Millisecond
	// FragmentQueueDelay is the queueing delay that fragments may always cause.
	FragmentQueueDelay = time.Millisecond
	// MinimumLatencyPeriod is the time after which the minimum replication latency starts to expire.
	MinimumLatencyPeriod = 5 * time.Second
)

// The retention and TTLs.
const (
	// MinTTLPassInterval is the least time between two searches of a leader for sessions whose TTL has ended.
	MinTTLPassInterval = 250 * time.Millisecond
	// VersionAgeResolution bounds the time by which a leader underestimates the age of a recent commit.
	VersionAgeResolution = 125 * time.Millisecond
	// RetentionBatchInterval separates the batches of deletes of one scan.
	RetentionBatchInterval = 50 * time.Millisecond
	// MaxRetentionInterval bounds the time between two scans.
	MaxRetentionInterval = time.Hour
	// MaxRetentionRetryDelay bounds the time before a replica's first scan, and that after a failed one.
	MaxRetentionRetryDelay = time.Minute
	// ManifestTimesInterval is the least time between two records of the ages of the manifests.
	ManifestTimesInterval = time.Second
)

// The bursts of requests, to which background work yields.
const (
	// BurstWindow is the time over which a node counts its requests.
	BurstWindow = 10 * time.Millisecond
	// MeanRatePeriod is the time constant of the mean rate that a burst exceeds.
	MeanRatePeriod = time.Second
	// BurstStepInterval is the pause after each step of background work during a burst. The work does not stop, so that
	// none of its transfers appears stalled.
	BurstStepInterval = 25 * time.Millisecond
)
