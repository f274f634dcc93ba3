package quota

import (
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/tenancy/usage"
)

// countUnreportedPrefixes follows a failed report of activities, and restricts the full prefixes on this node. The
// added bytes alone cannot decide that, because a removal has no known size. It runs on the reporting task, so the
// next report names each such restriction, and the coordinator takes over its release.
func (s *Service) countUnreportedPrefixes(activities []*tenancypb.QuotaActivity) {
	runtime := s.options.Runtime
	activities = slices.DeleteFunc(slices.Clone(activities), func(a *tenancypb.QuotaActivity) bool {
		return a.MaxBytes == 0 || a.IsFull || a.AddedBytes <= a.MaxBytes/recountDivisor
	})
	if getBatchLength(activities) < len(activities) {
		// A random start gives each prefix a turn.
		start := runtime.Uint64() % uint64(len(activities))
		activities = slices.Concat(activities[start:], activities[:start])
		activities = activities[:getBatchLength(activities)]
	}
	slices.SortFunc(activities, func(a, b *tenancypb.QuotaActivity) int { return strings.Compare(a.Prefix, b.Prefix) })
	prefixes := make([]string, len(activities))
	for index, activity := range activities {
		prefixes[index] = activity.Prefix
	}
	ctx, cancel := sched.WithTimeout(s.ctx, runtime, timeouts.LocalQuotaCount)
	defer cancel()
	// A failed count has no results, and the next failed report repeats it.
	results, _ := usage.CountPrefixes(ctx, runtime, s.options.Cluster, prefixes,
		usage.Limits{MeasureCount: fastMeasureLimit, LeaderTimeout: timeouts.QuotaCountLeader})
	for index, result := range results {
		if size := getLimitedSize(result); size >= activities[index].MaxBytes {
			e, mutex := s.options.Meter.lockEntry(prefixes[index])
			e.fullSize = size
			mutex.Unlock()
		}
	}
}
