package timeouts

import (
	"testing"
	"time"
)

func TestPartitionDurationsAreOrdered(t *testing.T) {
	for _, relation := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{PacedFlush + StoreRetryDelay, LateFlush, "pacing and one retry make a flush late"},
		{PacedDownload, CacheFill, "a paced download outlasts the objects of the previous tree"},
		{LateFlush + CacheFill, SplitDelay, "a split stops waiting for a flush that is on time"},
		{4 * StoreRetryDelay, BucketCheck, "a few failed calls let a replica serve without a check"},
		{BucketCheck + Barrier, ServerRequest, "a flush request ends before it can ignore a silent store"},
		{StoreRetryDelay, BucketMismatchInterval, "a mismatch causes more listings than an outage"},
		{BucketMismatchInterval, BucketCheckInterval, "a mismatch postpones the next check"},
		{StaleTreePollInterval, PacedDownload, "polling delays a read more than the download of its tree"},
		{2 * TickInterval, LatencyBurst, "one slow sample is a congestion"},
		{10 * LatencyBurst, CongestionMemory, "the mean latency follows a congestion before it is detected"},
		{BufferFullRetryDelay, ServerRequest, "a node cannot retry a refused write for its client"},
		{4 * MaxRoundInterval, SubmissionRateWindow, "the rate of submissions is measured over too few rounds"},
		{MaxRoundInterval, BurstWindow, "one round looks like a burst"},
		{MeanRatePeriod, PacedFlush, "a flush that yields to a burst misses its deadline"},
		{MaxRoundInterval, KeepaliveInterval, "rounds are rarer than keepalives"},
		{Proposal, MinimumLatencyPeriod, "one stalled fragment becomes the minimum latency"},
		{RetentionBatchInterval, MaxRetentionRetryDelay, "a failing scan runs faster than a working one"},
		{VersionAgeResolution, MinTTLPassInterval, "an underestimated age delays an expiry by more than one pass"},
		{MaxRetentionRetryDelay, MaxRetentionInterval, "a failure postpones the next scan"},
		{ManifestTimesInterval, MaxRetentionRetryDelay / 4, "a restart loses a whole step of a manifest's age"},
	} {
		if relation.shorter >= relation.longer {
			t.Errorf("%v is not below %v, so %s", relation.shorter, relation.longer, relation.otherwise)
		}
	}
}
