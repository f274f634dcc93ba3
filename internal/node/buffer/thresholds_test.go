package buffer

import "testing"

func TestThresholdsAreOrdered(t *testing.T) {
	for _, relation := range []struct {
		lower, higher float64
		otherwise     string
	}{
		{nearlyEmptyFill, unthrottleFill, "throttling continues although it refuses nothing"},
		{unthrottleFill, throttleFill, "throttling has no hysteresis"},
		{throttleFill, targetFill, "the buffer cannot settle at its target"},
		{targetFill, HighFill, "a buffer that has settled at its target is a problem in the status"},
		{targetFill, MaxHandoverFill, "a throttled node cannot take over from a full disk"},
		{HighFill, UnreadyFill, "a node becomes unready without a problem in the status"},
		{MaxHandoverFill, UnreadyFill, "an unready node receives leaderships"},
		{targetFill + 2*FillPerUpload, SingleUploadFill, "a buffer at its target runs only one upload"},
		{bridgeFill, stalledFill, "commits resume only after a whole upload"},
		{UnreadyFill, stalledFill, "a node that refuses every commit stays ready"},
		{stalledFill, FullFill, "no space bridges the first uploads after an outage"},
		{FullFill, maxDeleteFill, "a full buffer refuses deletes"},
		{maxDeleteFill, MaxFollowerFill, "deletes alone make a leader withhold entries"},
		{MaxFollowerFill, encodedFullDisk, "a leader of release 0.4.0 sends entries to a full disk"},

		{MaxPacedFill, MinLateFill, "compactions yield to flushes that are still paced"},
		{MinLateFill, throttleFill, "commits are throttled while compactions use the store"},

		{UrgentSpillFill, MaxReplayFill, "a replay waits for paced spills"},
		{MaxReplayFill, minLimitingResidentFill, "a replay alone throttles commits"},
	} {
		if relation.lower >= relation.higher {
			t.Errorf("%v is not below %v, so %s", relation.lower, relation.higher, relation.otherwise)
		}
	}
}
