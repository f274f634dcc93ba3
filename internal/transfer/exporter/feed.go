package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// defaultBatchSize bounds the output that is repeated after a crash.
const defaultBatchSize = 256 << 20

// FeedOptions configure OpenFeed. Options.Cursor and Options.OnSkip are not used.
type FeedOptions struct {
	Options
	CursorPath string
	// OutputDirectory receives one file per batch. If it is empty, Stream receives JSON lines.
	OutputDirectory string
	Stream          io.Writer
	// Format applies to the files in OutputDirectory.
	Format       Format
	AllowsResync bool
	// LastBatch is the last batch of which the consumer has taken a record, 0 before the first, or nil if unknown.
	LastBatch *int64
	// BatchSize is the size as JSON lines from which a batch ends with its current session. 0 selects the default.
	BatchSize int
}

// Feed writes the changes of a bucket in batches, and keeps its position in a cursor file. The order of its durable
// writes lets no crash lose a change:
//
//  1. A session's ID is added to the session set before any of its commits is written.
//  2. A batch is synced before the cursor that covers it.
//  3. A deleted session's ID is removed from the set after that cursor.
type Feed struct {
	// nextCheckTime is 0 before the first CheckPublication.
	nextCheckTime time.Duration

	*sessionSet
	// isSessionSetComplete is true once the set is known to include every session of the consumer.
	isSessionSetComplete bool

	options FeedOptions
	source  bucket.Feed
	cursor  cursorFile
	output  batchOutput

	// encoder is nil between batches.
	encoder   changeEncoder
	batchSize int
	// lastID is the session of the batch's last change.
	lastID string
	// deletedIDs holds the sessions whose last change in the batch is a delete.
	deletedIDs map[string]bool
	// failure is the first error of a write. The output is then incomplete, so no cursor may follow it.
	failure error
}

// OpenFeed continues at the cursor file, or starts before the first commit if that does not exist.
func OpenFeed(runtime sched.Runtime, store objstore.Store, options FeedOptions) (*Feed, error) {
	if !utf8.ValidString(options.Prefix) {
		return nil, fmt.Errorf("the prefix %q is not valid UTF-8", options.Prefix)
	}
	if options.OutputDirectory == "" {
		if err := checkStreamKeepsLines(options.Stream); err != nil {
			return nil, err
		}
	}
	cursor, set, err := openCursor(options.CursorPath, options.Prefix, options.Shard)
	if err != nil {
		return nil, err
	}
	f := &Feed{sessionSet: set, options: options, cursor: cursor, deletedIDs: map[string]bool{}}
	f.source = bucket.Feed{Runtime: runtime, Store: store, Sink: f, Cursor: &f.cursor.FeedCursor}
	f.output = batchStream{options.Stream}
	if options.OutputDirectory != "" {
		if f.output, err = openBatchDirectory(options.OutputDirectory, options.Format, set.state); err != nil {
			return nil, errors.Join(err, set.database.Close())
		}
	}
	if options.LastBatch != nil {
		if err := f.checkLastBatch(*options.LastBatch); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	f.isSessionSetComplete = cursor.Revision == 0 ||
		options.LastBatch != nil && *options.LastBatch <= max(set.state.ClosedBatch, set.state.SavedBatch)
	return f, nil
}

// Close releases the files. It does not save the cursor, but records that an unfinished batch gets no more sessions.
func (f *Feed) Close() (err error) {
	if f.isSessionSetComplete && f.state.ClosedBatch < f.state.LastBatch {
		f.state.ClosedBatch = f.state.LastBatch
		err = f.writeUpdate(nil, nil)
	}
	return errors.Join(err, f.output.Close(), f.database.Close())
}

const publicationCheckInterval = time.Minute

// CheckPublication adopts the flushes without a manifest, and returns ErrOutdated if selected sessions still lack
// changes. ExportChanges then repeats it before each resync, and rechecks once per publicationCheckInterval.
func (f *Feed) CheckPublication(ctx context.Context) error {
	f.nextCheckTime = f.source.Runtime.Elapsed() + publicationCheckInterval
	unpublished, err := bucket.WaitForPublication(ctx, f.source.Runtime, f.source.Store, f.options.Shard)
	if err == nil {
		unpublished, err = f.source.AdoptFlushes(ctx, unpublished)
	}
	return cmp.Or(err, reportOutdatedSessions(unpublished, f.options.Options))
}

// ExportChanges writes the changes that are published by now. It saves its progress also after the cancellation of
// ctx and after an error of the store.
func (f *Feed) ExportChanges(ctx context.Context) error {
	if f.nextCheckTime != 0 && f.source.Runtime.Elapsed() >= f.nextCheckTime {
		unpublished, err := f.source.RecheckPublication(ctx, f.options.Shard)
		if err = cmp.Or(err, reportOutdatedSessions(unpublished, f.options.Options)); err != nil {
			return err
		}
		f.nextCheckTime = f.source.Runtime.Elapsed() + f.source.LimitRecheckDelay(publicationCheckInterval)
	}
	if err := f.completeSessionSet(ctx); err != nil {
		return err
	}
	clear(f.isPrefixVerified[:])
	err := f.source.ReadChanges(ctx)
	if f.options.AllowsResync && errors.Is(err, bucket.ErrHistoryReplaced) {
		err = f.readReplacedHistory(ctx)
	}
	if f.cursor.Revision == 0 {
		return err // The cursor must not be bound to a store that was not read.
	}
	return cmp.Or(f.SaveCursor(), err)
}

// readReplacedHistory first excludes a lost manifest, whose predecessor looks like an older copy of the bucket.
func (f *Feed) readReplacedHistory(ctx context.Context) error {
	if f.nextCheckTime != 0 {
		if err := f.CheckPublication(ctx); err != nil {
			return err
		}
	}
	source := f.source
	source.AllowsResync = true
	return source.ReadChanges(ctx)
}

// AddSessions implements bucket.ChangeSink.
func (f *Feed) AddSessions(sessionIDs []string) error {
	for _, sessionID := range sessionIDs {
		delete(f.deletedIDs, sessionID)
	}
	return f.addSessions(sessionIDs)
}

// WriteChange implements bucket.ChangeSink.
func (f *Feed) WriteChange(change bucket.Change) error {
	if f.failure == nil {
		f.failure = f.writeChange(change)
	}
	return f.failure
}

func (f *Feed) writeChange(change bucket.Change) error {
	progress := f.options.Progress
	if change.SessionID != f.lastID {
		if err := f.prepareBatch(); err != nil {
			return err
		}
		f.lastID = change.SessionID
	}
	if change.Head.IsDeleted {
		f.deletedIDs[change.SessionID] = true
		progress.DeleteCount.Add(1)
	} else {
		progress.CommitCount.Add(1)
	}
	f.batchSize += estimateLineSize(change.SessionID, change.Commit)
	return f.encoder.encodeChange(f.state.LastBatch, change)
}

// prepareBatch ends a full batch, and starts one if none is open.
func (f *Feed) prepareBatch() error {
	if f.batchSize >= cmp.Or(f.options.BatchSize, defaultBatchSize) {
		if err := f.saveCursor(); err != nil {
			return err
		}
	}
	if f.encoder != nil {
		return nil
	}
	// The consumer may have read the batch before a crash, so its number is never used again.
	f.state.LastBatch++
	if err := f.writeUpdate(nil, nil); err != nil {
		return err
	}
	writer, err := f.output.startBatch(f.state.LastBatch)
	if err != nil {
		return err
	}
	writer = countingWriter{writer, &f.options.Progress.WrittenBytes}
	f.encoder = newChangeEncoder(writer, f.options.Format, f.options.ForcesBase64)
	return nil
}

// SaveCursor implements bucket.ChangeSink.
func (f *Feed) SaveCursor() error {
	if f.failure == nil {
		f.failure = f.saveCursor()
	}
	return f.failure
}

func (f *Feed) saveCursor() error {
	if f.encoder == nil && f.cursor.Checksum == f.cursor.computeChecksum() {
		return nil
	}
	if f.state.SavingBatch = 0; f.encoder != nil {
		f.state.SavingBatch = f.state.LastBatch
	}
	// This precedes the rename of a batch's file, so no consumer of files can have taken a batch that is not closed.
	f.state.ClosedBatch = f.state.LastBatch
	f.state.LastRevision++
	if err := f.writeUpdate(nil, nil); err != nil {
		return err
	}
	if err := f.finishBatch(); err != nil {
		return fmt.Errorf("write batch %d: %w", f.state.LastBatch, err)
	}
	f.cursor.Revision = f.state.LastRevision
	if err := f.cursor.writeFile(f.options.CursorPath); err != nil {
		return err
	}
	f.state.recordSavedBatch()
	if len(f.deletedIDs) > 0 {
		f.state.FirstRevision = f.cursor.Revision
	}
	defer clear(f.deletedIDs)
	return f.writeUpdate(nil, f.deletedIDs)
}

func (f *Feed) finishBatch() error {
	if f.encoder == nil {
		return nil
	}
	if err := f.encoder.Close(); err != nil {
		return err
	}
	f.encoder, f.batchSize, f.lastID = nil, 0, ""
	return f.output.finishBatch()
}
