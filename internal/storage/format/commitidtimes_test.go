package format

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestExpiredCommitIDTimesContainEveryTimeOfEachSection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const unit = minTimeGapLength / 3
		sections := rapid.SliceOf(rapid.SliceOf(rapid.Int64Range(1, 500))).Draw(t, "sections")
		manifest := &Manifest{}
		for _, section := range sections {
			var times CommitIDTimes
			for _, idTime := range section {
				times.AddTime(idTime * unit)
			}
			ExpireCommitIDTimes(manifest, times)
		}
		expired := GetExpiredCommitIDTimes(manifest)
		for _, section := range sections {
			for _, idTime := range section {
				if !expired.ContainsTime(idTime*unit) || len(expired.Gaps) > maxTimeGapCount {
					t.Fatalf("%v lacks the time %d, or has over %d gaps", expired, idTime*unit, maxTimeGapCount)
				}
			}
		}
	})
}

func TestGapOfClockJumpOutlastsGapsOfIdlePeriods(t *testing.T) {
	var times CommitIDTimes
	addTimes := func(count int, interval time.Duration) {
		for range count {
			times.AddTime(times.Max + interval.Microseconds())
		}
	}
	addTimes(100, 48*time.Hour)
	correctedTime := times.Max + (3 * time.Hour).Microseconds()
	addTimes(1, 8*time.Hour)
	addTimes(90, 2*time.Minute)
	if times.ContainsTime(correctedTime) {
		t.Fatalf("%v contains the time %d, which the clocks have skipped", times, correctedTime)
	}
}
