package format

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

const (
	maxClockSampleCount = 16
	// TTLSuspension is the least running time after SuspendExpiry in which no restored session expires by its TTL.
	// A TTL can be seconds, which is too short to import the unflushed commit that has removed it.
	TTLSuspension = 24 * time.Hour
)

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

// GetRemainingTTLSuspension returns 0 once the manifest has recorded TTLSuspension since SuspendExpiry, or without that
// call. The sample of SuspendExpiry stays the first, and its time is the running time.
func GetRemainingTTLSuspension(manifest *Manifest) time.Duration {
	if len(manifest.ClockSamples) == 0 {
		return 0
	}
	return time.Duration(max(0, TTLSuspension.Microseconds()-manifest.ClockSamples[0].Time)) * time.Microsecond
}

// AgeClockSamples returns copies of samples after elapsed microseconds.
func AgeClockSamples(samples []*formatpb.ClockSample, elapsed int64) (aged []*formatpb.ClockSample) {
	for _, sample := range samples {
		aged = append(aged, &formatpb.ClockSample{Time: sample.Time + elapsed, Age: sample.Age + elapsed})
	}
	return aged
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
	samples = AgeClockSamples(manifest.ClockSamples, elapsed)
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
