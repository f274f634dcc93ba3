package format

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// ErrEditRejected is wrapped by every error of ApplyEdit.
var ErrEditRejected = errors.New("manifest edit rejected")

// NewEdit returns an edit of manifest's partition that changes nothing.
func NewEdit(manifest *Manifest) *formatpb.Edit {
	return &formatpb.Edit{Generation: manifest.Generation, FirstHash: manifest.FirstHash, LastHash: manifest.LastHash}
}

// ApplyEdit returns the manifest after the edit at logIndex. It is deterministic and modifies neither
// argument. The partition's own index files that lose their last reference join the delete list.
func ApplyEdit(manifest *Manifest, edit *formatpb.Edit, logIndex uint64) (*Manifest, error) {
	result := copyManifest(manifest, logIndex)
	batch := &formatpb.DeleteBatch{LogIndex: logIndex, Keys: slices.Clone(edit.GetOrphanKeys())}
	err := validateEdit(manifest, edit, logIndex)
	if err == nil && edit.Compaction != nil {
		err = applyCompaction(result, edit.Compaction, batch)
	}
	if err == nil && edit.Flush != nil {
		err = applyFlush(result, edit.Flush)
	}
	if err == nil && len(edit.Relocations) > 0 {
		err = applyRelocations(result, edit.Relocations, batch)
	}
	if err == nil {
		err = validateManifest(result)
	}
	if err != nil {
		return nil, fmt.Errorf("%w at log index %d: %w", ErrEditRejected, logIndex, err)
	}
	if edit.HistoryVersion > result.HistoryVersion {
		StartHistory(result, edit.HistoryVersion)
	}
	result.ClockSamples = advanceClockSamples(manifest, edit)
	expireDedupSections(result, edit.ExpiredDedupFiles, batch)
	result.ExpiryWindow = cmp.Or(edit.ExpiryWindow, result.ExpiryWindow)
	if ComparePositions(edit.Fence, result.Fence) > 0 {
		result.Fence = edit.Fence
	}
	result.DeleteList = slices.DeleteFunc(result.DeleteList, func(listed *formatpb.DeleteBatch) bool {
		return listed.LogIndex <= edit.DeletedLogIndex && !slices.Contains(edit.RetainedLogIndexes, listed.LogIndex)
	})
	if edit.ConfirmsInheritedReplacements {
		result.InheritedReplacements = nil
	}
	if edit.Compaction != nil || len(edit.ExpiredDedupFiles) > 0 || len(edit.Relocations) > 0 {
		batch.Keys = appendDroppedIndexKeys(batch.Keys, manifest, result)
	}
	if len(batch.Keys) > 0 || len(batch.ReplacedRanges) > 0 {
		batch.Replacements = edit.Replacements
		result.DeleteList = append(result.DeleteList, batch)
	}
	return result, nil
}

func validateEdit(manifest *Manifest, edit *formatpb.Edit, logIndex uint64) error {
	switch {
	case edit == nil || edit.Generation != manifest.Generation ||
		keyspace.GetRange(edit) != keyspace.GetRange(manifest):
		return fmt.Errorf("it is for range %v of generation %d, expected range %v of generation %d",
			keyspace.GetRange(edit), edit.GetGeneration(), keyspace.GetRange(manifest), manifest.Generation)
	case logIndex <= manifest.LogIndex:
		return fmt.Errorf("the manifest already has log index %d", manifest.LogIndex)
	case (edit.Flush != nil || edit.Compaction != nil || len(edit.Relocations) > 0) &&
		ComparePositions(edit.Job, manifest.Fence) < 0:
		return fmt.Errorf("its job (term %d, sequence %d) precedes the fence (term %d, sequence %d)",
			edit.Job.GetTerm(), edit.Job.GetSequence(), manifest.Fence.Term, manifest.Fence.Sequence)
	}
	return nil
}

func applyFlush(manifest *Manifest, flush *formatpb.FlushEdit) error {
	hasContent := flush.Run != nil || flush.DedupSection != nil
	if flush.FlushedIndex < manifest.FlushedIndex || (hasContent && flush.FlushedIndex == manifest.FlushedIndex) {
		return fmt.Errorf("flushed_index %d does not exceed the manifest's %d",
			flush.FlushedIndex, manifest.FlushedIndex)
	}
	if previous := flush.PreviousFlushedIndex; previous != nil && *previous != manifest.FlushedIndex {
		return fmt.Errorf("the flush follows flushed_index %d, but the manifest has %d",
			*previous, manifest.FlushedIndex)
	}
	manifest.FlushedIndex = flush.FlushedIndex
	manifest.LastVersion = max(manifest.LastVersion, flush.LastVersion)
	if flush.Run != nil {
		manifest.Runs = append(manifest.Runs, flush.Run)
		recordFlushedWrites(manifest, flush)
	}
	if flush.DedupSection != nil {
		manifest.DedupSections = append(manifest.DedupSections, flush.DedupSection)
	}
	return nil
}

func applyCompaction(manifest *Manifest, compaction *formatpb.CompactionEdit, batch *formatpb.DeleteBatch) error {
	if len(compaction.Inputs) == 0 {
		return errors.New("the compaction has no inputs")
	}
	isRunOfFile := func(run *formatpb.Run, file *formatpb.IndexFile) bool {
		return GetFileID(run.File) == GetFileID(file)
	}
	start := slices.IndexFunc(manifest.Runs, func(run *formatpb.Run) bool {
		return isRunOfFile(run, compaction.Inputs[0])
	})
	end := start + len(compaction.Inputs)
	if start < 0 || end > len(manifest.Runs) ||
		!slices.EqualFunc(manifest.Runs[start:end], compaction.Inputs, isRunOfFile) {
		return fmt.Errorf("one of the %d compaction inputs has left the manifest", len(compaction.Inputs))
	}
	batch.Keys = append(batch.Keys, compaction.ReplacedKeys...)
	for _, run := range manifest.Runs[start:end] {
		batch.OldestRemovalTime = GetOlderTime(batch.OldestRemovalTime, getPendingRemovalTime(run))
	}
	batch.ReplacedRanges = listInheritedRanges(manifest, manifest.Runs[start:end])
	manifest.Runs = slices.Delete(manifest.Runs, start, end)
	if compaction.Output != nil {
		manifest.Runs = slices.Insert(manifest.Runs, start, compaction.Output)
	}
	return nil
}

// listInheritedRanges returns the ranges of the ancestors that wrote data objects of runs. Only the collector of
// release 0.3 reads them.
func listInheritedRanges(manifest *Manifest, runs []*formatpb.Run) (ranges []*formatpb.PartitionRange) {
	isSeen := map[keyspace.Range]bool{keyspace.GetRange(manifest): true}
	for _, run := range runs {
		for _, dataRange := range slices.Concat(run.DataRanges, run.EncryptedRanges) {
			if !isSeen[keyspace.GetRange(dataRange)] {
				isSeen[keyspace.GetRange(dataRange)] = true
				ranges = append(ranges, dataRange)
			}
		}
	}
	return ranges
}

func expireDedupSections(manifest *Manifest, files []*formatpb.IndexFile, batch *formatpb.DeleteBatch) {
	isExpired := collectFileIDs(files)
	manifest.DedupSections = slices.DeleteFunc(manifest.DedupSections, func(section *formatpb.DedupSection) bool {
		if !isExpired[GetFileID(section.File)] {
			return false
		}
		ExpireCommitIDTimes(manifest, CommitIDTimes{section.MaxCommitIdTime, section.CommitIdTimeGaps})
		batch.OldestRemovalTime = GetOlderTime(batch.OldestRemovalTime, section.GetOldestDeleteTime())
		return true
	})
}

func appendDroppedIndexKeys(keys []string, before, after *Manifest) []string {
	isReferenced := collectFileIDs(GetIndexFiles(after))
	for _, file := range GetIndexFiles(before) {
		if id := GetFileID(file); !isReferenced[id] && id.Range == keyspace.GetRange(before) {
			for partIndex := range GetPartCount(file) {
				keys = append(keys, id.GetIndexKey(partIndex))
			}
		}
	}
	return keys
}

func collectFileIDs(files []*formatpb.IndexFile) map[ObjectID]bool {
	ids := make(map[ObjectID]bool, len(files))
	for _, file := range files {
		ids[GetFileID(file)] = true
	}
	return ids
}
