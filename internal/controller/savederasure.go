package controller

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// pendingErasureKey is log metadata that exists while a removal is pending or unrecorded. Its suffix is the format
	// version. Its value is the result of encodeRemovals, or one byte without meaning.
	pendingErasureKey = "pending-erasure/1"
	// unknownRemovalTime differs from every time that a replica reports.
	unknownRemovalTime = -1
	wordSize           = 8
)

// savedRemoval represents all removals with one observedRemoval.savedDuration.
type savedRemoval struct {
	wallTime, resolvedWallTime int64
	duration                   time.Duration
}

// encodeRemovals returns the fields of each savedRemoval as little-endian words, by descending duration.
// One with a duration of 0 has only its wallTime.
func encodeRemovals(removals []observedRemoval) (value []byte) {
	byDuration := map[time.Duration]savedRemoval{}
	for _, removal := range removals {
		saved, exists := byDuration[removal.savedDuration]
		if !exists || removal.wallTime < saved.wallTime {
			saved.wallTime = removal.wallTime
		}
		saved.resolvedWallTime = max(saved.resolvedWallTime, removal.resolvedWallTime)
		byDuration[removal.savedDuration] = saved
	}
	for _, duration := range slices.Backward(slices.Sorted(maps.Keys(byDuration))) {
		value = binary.LittleEndian.AppendUint64(value, uint64(byDuration[duration].wallTime))
		if duration > 0 {
			value = binary.LittleEndian.AppendUint64(value, uint64(byDuration[duration].resolvedWallTime))
			value = binary.LittleEndian.AppendUint64(value, uint64(duration))
		}
	}
	return value
}

// decodeRemovals returns one removal at wallTime for a value without meaning.
func decodeRemovals(value []byte, wallTime int64) (removals []savedRemoval) {
	for record := range slices.Chunk(value, 3*wordSize) {
		saved := savedRemoval{wallTime: wallTime}
		if len(record) >= wordSize {
			saved.wallTime = int64(binary.LittleEndian.Uint64(record))
		}
		if len(record) == 3*wordSize {
			saved.resolvedWallTime = int64(binary.LittleEndian.Uint64(record[wordSize:]))
			saved.duration = time.Duration(binary.LittleEndian.Uint64(record[2*wordSize:]))
		}
		removals = append(removals, saved)
	}
	return removals
}

// savePendingErasure writes to the log only when the value changes.
func (e *localErasure) savePendingErasure() {
	if value := e.encodePendingErasure(); !slices.Equal(value, e.log.GetMetadata(pendingErasureKey)) {
		e.log.SetMetadata(pendingErasureKey, value)
		e.log.Submit()
	}
}

// encodePendingErasure returns the value of pendingErasureKey, whose durations advance once per
// timeouts.ErasureSaveInterval.
func (e *localErasure) encodePendingErasure() []byte {
	if len(e.removals) == 0 && len(e.unrecorded) > 0 {
		return []byte{1}
	}
	if now := e.runtime.Elapsed(); now-e.lastProgressSave >= timeouts.ErasureSaveInterval {
		e.lastProgressSave = now
		for index, removal := range e.removals {
			duration := min(removal.resolvedDuration, e.intervals.getEraseInterval())
			e.removals[index].savedDuration = duration.Truncate(timeouts.ErasureSaveInterval)
		}
	}
	return encodeRemovals(e.removals)
}

// loadPendingErasure keeps the removals in value pending for the rest of their erase interval. The replicas may
// no longer report them, although the log, the cache or the index directory still has their bytes.
func (e *localErasure) loadPendingErasure(value []byte) {
	now, wallTime := e.runtime.Elapsed(), e.runtime.Now()
	for _, saved := range decodeRemovals(value, wallTime.UnixMicro()) {
		// The cache dates its recovered files by the wall clock, which may have been set back.
		duration := max(0, min(saved.duration, wallTime.Sub(time.UnixMicro(saved.resolvedWallTime))))
		e.removals = append(e.removals, observedRemoval{
			removalTime:      unknownRemovalTime,
			removalTimes:     e.newRemovalTimes(saved.wallTime, wallTime.Sub(time.UnixMicro(saved.wallTime))),
			resolvedDuration: duration, savedDuration: duration, resolvedWallTime: wallTime.Add(-duration).UnixMicro(),
			expiredAt: now,
		})
		e.lastObservation, e.lastProgressSave = now, now
	}
}
