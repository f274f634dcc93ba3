package bucket

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// LoadStatesAsOf returns for each partition the newest manifest that has no commit or delete after asOf. It compares
// the times at which the cluster accepted them, and not the original times of imported commits.
func LoadStatesAsOf(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, asOf time.Time,
) ([]PartitionState, error) {
	search := asOfSearch{asOf: asOf.UnixMicro(), now: runtime.Now()}
	if asOf.After(search.now) {
		return nil, fmt.Errorf("%w: %s is in the future", ErrNoState, formatTime(search.asOf))
	}
	var err error
	if search.settings, err = readSettingValues(ctx, runtime, store); err != nil {
		return nil, err
	}
	return selectStates(ctx, runtime, store, nil, search.selectState)
}

func formatTime(microseconds int64) string { return string(messagetext.AppendTime(nil, microseconds)) }

type asOfSearch struct {
	asOf     int64
	now      time.Time
	settings clustersettings.Values
}

func (s asOfSearch) selectState(ctx context.Context, t *timeline) (PartitionState, error) {
	if len(t.entries) == 0 {
		return PartitionState{}, fmt.Errorf("%w: it has no manifest", ErrNoState)
	}
	newest, err := t.readEntry(ctx, len(t.entries)-1)
	if err != nil {
		return PartitionState{}, err
	}
	candidates, recordIndex, err := s.readCandidates(ctx, t)
	if err != nil {
		return PartitionState{}, err
	}
	nextIndex := len(candidates)
	for nextIndex > 0 && candidates[nextIndex-1].LastCommitTime > s.asOf {
		nextIndex--
	}
	if nextIndex == 0 {
		return PartitionState{}, fmt.Errorf("%w: %s precedes its history, which starts at %s",
			ErrNoState, formatTime(s.asOf), formatTime(candidates[0].LastCommitTime))
	}
	state := newPartitionState(candidates[nextIndex-1], newest[len(newest)-1])
	if nextIndex == len(candidates) {
		return state, nil
	}
	// A stopped cluster or a replica of the bucket can still have what the deadline has required to be gone.
	if deadline := s.settings.EraseDeadline; s.now.Sub(time.UnixMicro(s.asOf)) > deadline {
		return PartitionState{}, fmt.Errorf("%w: %s is longer ago than the erase deadline of %s, so its state can "+
			"have erased data", ErrNoState, formatTime(s.asOf), clustersettings.FormatDuration(deadline))
	}
	hasID := func(manifest *format.Manifest) bool { return format.GetManifestID(manifest) == state.SourceID }
	state.IsExpiring = recordIndex >= 0 && slices.ContainsFunc(t.entries[recordIndex].manifests, hasID) &&
		s.isExpiring(t, recordIndex)
	if writer := format.GetOldestAncestor(state.Manifest); writer != state.SourceID.Range {
		index := findLastPredecessor(t, writer, state.SourceID.Generation)
		if index < 0 {
			return PartitionState{}, fmt.Errorf("%w: at %s it needed objects from before its split, which have expired",
				ErrNoState, formatTime(s.asOf))
		}
		state.IsExpiring = state.IsExpiring || t.entries[index].isRecord && s.isExpiring(t, index)
	}
	state.nextFlush, err = findNextFlush(state.Manifest, candidates[nextIndex])
	return state, err
}

// readCandidates returns the manifests around the time, oldest first, and the index of the last record that starts
// before it, or -1.
func (s asOfSearch) readCandidates(
	ctx context.Context, t *timeline,
) (candidates []*format.Manifest, recordIndex int, err error) {
	laterIndex := sort.Search(len(t.entries), func(index int) bool {
		if err != nil || t.entries[index].isRecord {
			return err != nil || t.entries[index].CommitTime > s.asOf
		}
		var manifests []*format.Manifest
		manifests, err = t.readEntry(ctx, index)
		return err != nil || manifests[0].LastCommitTime > s.asOf
	})
	if err != nil {
		return nil, 0, err
	}
	// A record overlaps the manifests whose deletion is unfinished.
	for recordIndex = laterIndex - 1; recordIndex >= 0 && !t.entries[recordIndex].isRecord; {
		recordIndex--
	}
	for _, index := range []int{recordIndex, laterIndex - 1, laterIndex} {
		if index >= 0 && index < len(t.entries) {
			manifests, err := t.readEntry(ctx, index)
			if err != nil {
				return nil, 0, err
			}
			candidates = append(candidates, manifests...)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *format.Manifest) int {
		return format.GetManifestID(a).Compare(format.GetManifestID(b))
	})
	return candidates, recordIndex, nil
}

// findLastPredecessor returns the index of the last entry that keeps the index files and unencrypted objects of the
// ancestor writer for a partition of generation, or -1.
func findLastPredecessor(t *timeline, writer keyspace.Range, generation uint64) int {
	for index, entry := range slices.Backward(t.entries) {
		if entry.Generation < generation || entry.Range == writer {
			return index
		}
	}
	return -1
}

// isExpiring reports whether the record at index can be in a batch of due records.
func (s asOfSearch) isExpiring(t *timeline, index int) bool {
	olderCount := 0
	for _, older := range t.entries[:index] {
		if older.isRecord && older.Range == t.entries[index].Range {
			olderCount++
		}
	}
	hasDueRemoval := slices.ContainsFunc(t.entries[index:], func(entry timelineEntry) bool {
		return IsRemovalDue(entry.HistoryRecordID, s.settings.GetEraseSchedule(), s.now)
	})
	isOld := !t.entries[index].IsBase() &&
		s.now.Sub(time.UnixMicro(t.entries[index].ArchiveTime)) >= s.settings.GetHistoryWindow()
	return olderCount < MaxExpiryBatchSize && isOld || hasDueRemoval
}

// findNextFlush returns the first run that next has flushed after manifest. It returns nil if next starts a restored
// cluster, and an error if manifests between the two are gone, because one of those can be the requested state.
func findNextFlush(manifest, next *format.Manifest) (*formatpb.Run, error) {
	if next.LogIndex == 0 {
		return nil, nil
	}
	index := slices.IndexFunc(next.Runs, func(run *formatpb.Run) bool { return run.LastVersion > manifest.LastVersion })
	if index < 0 || next.Runs[index].FlushCount > 1 || next.Runs[index].HasSegments {
		return nil, fmt.Errorf("%w: its history has a gap from %s to %s", ErrNoState,
			formatTime(manifest.LastCommitTime), formatTime(next.LastCommitTime))
	}
	return next.Runs[index], nil
}
