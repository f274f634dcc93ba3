package flush

import (
	"cmp"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// maxVersionSampleCount lets the samples of a busy partition cover 4 minutes.
const maxVersionSampleCount = 2048

// versionSample says that all versions up to version were applied at the monotonic time appliedAt.
type versionSample struct {
	version   uint64
	appliedAt time.Duration
}

// versionAges bounds the ages of a partition's commits without a wall clock. Its samples ascend.
type versionAges []versionSample

// recordVersion takes the last applied version. It keeps one sample per timeouts.VersionAgeResolution.
func (a *versionAges) recordVersion(version uint64, now time.Duration) {
	samples, last := *a, len(*a)-1
	switch {
	case last >= 0 && version <= samples[last].version:
	case last > 0 && samples[last].appliedAt/timeouts.VersionAgeResolution == now/timeouts.VersionAgeResolution:
		samples[last] = versionSample{version, now}
	default:
		*a = append(samples[max(0, len(samples)+1-maxVersionSampleCount):], versionSample{version, now})
	}
}

// getMinAge returns a lower bound of the monotonic time since the commit with version was applied.
func (a versionAges) getMinAge(version uint64, now time.Duration) time.Duration {
	index, _ := slices.BinarySearchFunc(a, version, func(sample versionSample, version uint64) int {
		return cmp.Compare(sample.version, version)
	})
	if index == len(a) {
		return 0
	}
	return now - a[index].appliedAt
}
