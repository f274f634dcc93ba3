package statusview

import (
	"time"

	dto "github.com/prometheus/client_model/go"
)

// MinActivityInterval is the least time over which a status computes rates and quantiles.
const MinActivityInterval = 4 * time.Second

// FindQuantileBound returns the bound of the bucket that holds a quantile of the observations since
// previous, or else the last bound. previous may be nil. There must be at least one observation.
func FindQuantileBound(current, previous *dto.Histogram, quantile float64) (boundMs float64, isWithinBound bool) {
	count := current.GetSampleCount() - previous.GetSampleCount()
	for index, bucket := range current.Bucket {
		bucketCount := bucket.GetCumulativeCount()
		if previous != nil {
			bucketCount -= previous.Bucket[index].GetCumulativeCount()
		}
		boundMs = 1000 * bucket.GetUpperBound()
		if float64(bucketCount) >= quantile*float64(count) {
			return boundMs, true
		}
	}
	return boundMs, false
}
