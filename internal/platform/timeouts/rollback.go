package timeouts

import "time"

// Restarted disks.
const (
	// ExclusionSilence is the silence of a voter after which the other two exclude it. It is also how long the end of
	// an exclusion waits for a live partner before it uses the store.
	ExclusionSilence = time.Second
	// PositionRecordInterval separates the writes of a position record, and the attempts of a failed store call.
	PositionRecordInterval = time.Second
	// RoutinePositionRecordInterval is the period of those writes on a healthy node whose partitions flush.
	RoutinePositionRecordInterval = time.Minute
)
