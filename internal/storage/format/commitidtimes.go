package format

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

const (
	minTimeGapLength = int64(time.Minute / time.Microsecond)
	maxTimeGapCount  = 8
)

// CommitIDTimes is a bounded superset of the creation times of commit IDs: all times up to Max, except those in Gaps.
// The gaps keep the IDs from a period of fast clocks apart from the times that the corrected clocks return to.
type CommitIDTimes struct {
	Max int64
	// Gaps is sorted and immutable.
	Gaps []*formatpb.TimeGap
}

// GetExpiredCommitIDTimes returns the times of the commit IDs whose deduplication records may have expired.
func GetExpiredCommitIDTimes(manifest *Manifest) CommitIDTimes {
	return CommitIDTimes{manifest.DedupWatermark, manifest.DedupWatermarkGaps}
}

// ExpireCommitIDTimes adds times to the result of GetExpiredCommitIDTimes.
func ExpireCommitIDTimes(manifest *Manifest, times CommitIDTimes) {
	expired := GetExpiredCommitIDTimes(manifest)
	expired.addTimes(times)
	manifest.DedupWatermark, manifest.DedupWatermarkGaps = expired.Max, expired.Gaps
}

// ContainsTime is true for every time that has been added.
func (t *CommitIDTimes) ContainsTime(idTime int64) bool {
	return idTime <= t.Max &&
		!slices.ContainsFunc(t.Gaps, func(gap *formatpb.TimeGap) bool { return gap.Start < idTime && idTime < gap.End })
}

// AddTime allocates only if idTime creates or changes a gap.
func (t *CommitIDTimes) AddTime(idTime int64) {
	if idTime >= t.Max && idTime-t.Max < minTimeGapLength {
		t.Max = idTime
	} else if !t.ContainsTime(idTime) {
		t.addTimes(CommitIDTimes{idTime, []*formatpb.TimeGap{{End: idTime}}})
	}
}

func (t *CommitIDTimes) addTimes(other CommitIDTimes) {
	var gaps []*formatpb.TimeGap
	otherGaps := other.listAllGaps()
	for _, a := range t.listAllGaps() {
		for _, b := range otherGaps {
			start, end := max(a.Start, b.Start), min(a.End, b.End)
			if end != math.MaxInt64 && end-start >= minTimeGapLength {
				gaps = append(gaps, &formatpb.TimeGap{Start: start, End: end})
			}
		}
	}
	t.Max = max(t.Max, other.Max)
	// The gap of a recent jump outlasts the longer ones of old idle periods.
	getWeight := func(gap *formatpb.TimeGap) float64 {
		return float64(gap.End-gap.Start) / float64(max(1, t.Max-gap.Start))
	}
	compareWeights := func(a, b *formatpb.TimeGap) int { return cmp.Compare(getWeight(a), getWeight(b)) }
	for len(gaps) > maxTimeGapCount {
		index := slices.Index(gaps, slices.MinFunc(gaps, compareWeights))
		gaps = slices.Delete(gaps, index, index+1)
	}
	t.Gaps = gaps
}

// listAllGaps includes the unbounded gap above t.Max.
func (t *CommitIDTimes) listAllGaps() []*formatpb.TimeGap {
	return append(slices.Clip(t.Gaps), &formatpb.TimeGap{Start: t.Max, End: math.MaxInt64})
}
