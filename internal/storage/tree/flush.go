package tree

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// uploadBudgetPercent is the number of bytes, per hundred flushed, that the flush and all later
// compactions may upload together. The rest of 300 is for index merges without credit.
const uploadBudgetPercent = 290

// SessionChange is a session's new head and the commits that it gained since the previous run.
type SessionChange struct {
	ID   string
	Head format.Head
	// Commits is ascending and contiguous, and holds only live messages.
	Commits []format.Commit
}

// FlushInput is the content of one run.
type FlushInput struct {
	FlushedIndex, LastVersion uint64
	// Sessions has the changes of all versions in (PreviousVersion, LastVersion].
	PreviousVersion uint64
	// Sessions is sorted by ID. A change is valid only while it is yielded.
	Sessions iter.Seq[SessionChange]
	// HasMetadata and HasExtensions must be true if the head of any change has that field.
	HasMetadata, HasExtensions bool
	// Requests is sorted by session hash.
	Requests []format.SessionRequests
	// Dedup is sorted in place.
	Dedup              []format.DedupRecord
	MaxCommitIDTime    int64
	CommitIDTimeGaps   []*formatpb.TimeGap
	HasOpaqueCommitIDs bool
	// OldestCommitTime is the lowest time of all writes.
	OldestCommitTime int64
	// OldestRemovalTime is 0 if no write removed messages or metadata.
	OldestRemovalTime int64
	// HasOwnDedupFile keeps the deduplication section out of the file that has the session IDs.
	HasOwnDedupFile bool
	// OldestDeleteTime is 0 unless the file of this or an older section can have a deleted session's ID
	// or removed metadata.
	OldestDeleteTime int64
	// IsUncommitted writes the file that release 0.4.0 stored beside a full voter. Only tests of its readers set it.
	IsUncommitted bool
}

// WriteRun uploads input and returns the edit that adds it to the manifest.
func (s *IndexStore) WriteRun(ctx context.Context, job *Job, input FlushInput) (*formatpb.Edit, error) {
	w := s.newRunWriter(ctx, job, writerOptions{
		hasMetadata: input.HasMetadata, hasExtensions: input.HasExtensions,
		packsExtents: s.mayPackExtents(), packingLevel: format.FlushPacking,
	})
	defer w.close()
	if input.IsUncommitted {
		format.WriteUncommittedMarker(w.file)
	}
	var lastCommitTime int64
	for change := range input.Sessions {
		lastCommitTime = max(lastCommitTime, change.Head.UpdateTime)
		if err := validateChange(change, w.key); err != nil {
			return nil, err
		}
		if change.Head.Extensions != "" && !input.HasExtensions {
			return nil, errors.New("a flushed session has extensions, but FlushInput.HasExtensions is false")
		}
		w.sessionHash = keyspace.HashSessionID(change.ID)
		for _, commit := range change.Commits {
			if err := w.addCommit(commit); err != nil {
				return nil, err
			}
		}
		w.finishSession(change.ID, change.Head)
		if w.sessionCount%64 == 0 && w.getError() != nil {
			return nil, w.getError()
		}
	}
	for _, session := range input.Requests {
		w.addRequests(session)
	}
	edit := job.newEdit()
	flush := &formatpb.FlushEdit{FlushedIndex: input.FlushedIndex, LastVersion: input.LastVersion, Run: w.finishRun()}
	edit.Flush, edit.OldestCommitTime = flush, input.OldestCommitTime
	flush.LastCommitTime = lastCommitTime
	sharesFile := input.needsDedupSection() && !input.HasOwnDedupFile
	if sharesFile {
		flush.DedupSection = w.writeDedupSection(&input)
	} else if input.needsDedupSection() {
		var err error
		flush.DedupSection, err = s.writeDedupFile(ctx, job, &input)
		if err != nil {
			return nil, err
		}
	}
	if flush.Run == nil && !sharesFile {
		return edit, nil
	}
	if run := flush.Run; run != nil {
		run.FlushCount, run.OldestRemovalTime = 1, input.OldestRemovalTime
		run.CompleteAfterVersion, run.LastVersion = min(input.PreviousVersion, input.LastVersion), input.LastVersion
		if !input.IsUncommitted {
			format.WriteFlushTrailer(w.file, edit)
		}
	}
	// Readers expect the manifest soon after the index file, however long the data objects take.
	if err := w.uploads.Wait(); err != nil {
		return nil, err
	}
	file, err := w.finishFile()
	if err != nil {
		return nil, err
	}
	if sharesFile {
		flush.DedupSection.File = file
	}
	if run := flush.Run; run != nil {
		run.File = file
		run.RewriteCredit = (run.LiveBytes+format.GetRunIndexSize(run))*uploadBudgetPercent/100 - w.uploadedBytes
	}
	return edit, nil
}

// validateChange refuses input that would give a run with valid checksums and wrong content.
func validateChange(change SessionChange, previousID []byte) error {
	if change.ID <= string(previousID) {
		return fmt.Errorf("session %q does not sort after %q", change.ID, previousID)
	}
	nextIndex := change.Head.NextIndex
	for _, commit := range slices.Backward(change.Commits) {
		if commit.GetNextIndex() != nextIndex || commit.FirstIndex < change.Head.FirstIndex ||
			commit.MessageCount == 0 {
			return fmt.Errorf("session %q: version %d has the messages [%d, %d), expected a suffix of [%d, %d)",
				change.ID, commit.Version, commit.FirstIndex, commit.GetNextIndex(), change.Head.FirstIndex, nextIndex)
		}
		nextIndex = commit.FirstIndex
	}
	return nil
}
