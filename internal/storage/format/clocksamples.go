package format

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

const maxClockSampleCount = 16

// GetExpiryTime returns the time, at most wallTime, to compare the commit times in manifest with. A commit whose
// time is more than lifetime before it is older than lifetime in monotonic time, however the wall clocks have jumped.
func GetExpiryTime(manifest *Manifest, wallTime time.Time, lifetime time.Duration) time.Time {
	if sample := FindRecentClockSample(manifest, lifetime); sample != nil && sample.Time < wallTime.UnixMicro() {
		return time.UnixMicro(sample.Time)
	}
	return wallTime
}

// SuspendExpiry makes GetExpiryTime precede all commit times until the partition has run for the respective lifetime.
func SuspendExpiry(manifest *Manifest) {
	manifest.ClockSamples = []*formatpb.ClockSample{{Time: 1}}
}

// FindRecentClockSample returns the sample with the lowest time among those younger than maxAge, or nil.
func FindRecentClockSample(manifest *Manifest, maxAge time.Duration) *formatpb.ClockSample {
	for _, sample := range manifest.ClockSamples {
		if sample.Age < maxAge.Microseconds() {
			return sample
		}
	}
	return nil
}

// advanceClockSamples returns the samples of manifest after edit.
func advanceClockSamples(manifest *Manifest, edit *formatpb.Edit) (samples []*formatpb.ClockSample) {
	var elapsed int64
	// Otherwise a concurrent edit may have counted the same interval.
	if edit.BaseLogIndex == manifest.LogIndex {
		elapsed = edit.BaseAge
	}
	for _, sample := range manifest.ClockSamples {
		samples = append(samples, &formatpb.ClockSample{Time: sample.Time + elapsed, Age: sample.Age + elapsed})
	}
	if edit.OldestCommitTime == 0 {
		return samples
	}
	isSuperseded := func(sample *formatpb.ClockSample) bool { return sample.Time >= edit.OldestCommitTime }
	samples = append(slices.DeleteFunc(samples, isSuperseded), &formatpb.ClockSample{Time: edit.OldestCommitTime})
	if len(samples) > maxClockSampleCount {
		return mergeClosestClockSamples(samples)
	}
	return samples
}

// mergeClosestClockSamples replaces two neighbors with their lower time and lower age, which only delays expiry. It
// selects those with the least delay in proportion to the shortest lifetime that is affected.
func mergeClosestClockSamples(samples []*formatpb.ClockSample) []*formatpb.ClockSample {
	getRelativeDelay := func(index int) float64 {
		return float64(samples[index+1].Time-samples[index].Time) / float64(samples[index].Age+1)
	}
	selectedIndex := 0
	for index := range len(samples) - 1 {
		if getRelativeDelay(index) < getRelativeDelay(selectedIndex) {
			selectedIndex = index
		}
	}
	samples[selectedIndex].Age = samples[selectedIndex+1].Age
	return slices.Delete(samples, selectedIndex+1, selectedIndex+2)
}
