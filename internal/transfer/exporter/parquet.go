package exporter

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// rowGroupSize is the uncompressed size that ends a row group, which the writer holds in memory.
const rowGroupSize = 64 << 20

// commitRow has the members of an export's line. An optional column is null for a zero value.
type commitRow struct {
	SessionID       string   `parquet:"session_id"`
	Version         int64    `parquet:"version"`
	FirstIndex      *int64   `parquet:"first_index,optional"`
	CommitTime      int64    `parquet:"commit_time,optional,timestamp(microsecond)"`
	Encoding        string   `parquet:"encoding,optional"`
	Messages        []string `parquet:"messages,optional,list"`
	Metadata        string   `parquet:"metadata,optional"`
	IsClosed        bool     `parquet:"closed,optional"`
	TTLMilliseconds int64    `parquet:"ttl_ms,optional"`
}

// changeRow has the members of a feed's line.
type changeRow struct {
	Batch      int64  `parquet:"batch"`
	Type       string `parquet:"type"`
	IsLast     bool   `parquet:"is_last"`
	TrimBefore int64  `parquet:"trim_before"`
	commitRow
}

func newCommitRow(sessionID string, commit format.Commit, forcesBase64 bool) (commitRow, error) {
	messages, err := commit.DecodeMessages()
	if err != nil {
		return commitRow{}, fmt.Errorf("session %q: %w", sessionID, err)
	}
	encoding := selectEncoding(messages, forcesBase64)
	row := commitRow{
		SessionID: sessionID, Version: int64(commit.Version), FirstIndex: new(int64(commit.FirstIndex)),
		CommitTime: commit.CommitTime, Encoding: string(encoding), Messages: make([]string, len(messages)),
		Metadata: commit.Metadata, IsClosed: commit.Extensions.IsClosed(),
		TTLMilliseconds: commit.Extensions.GetTTL().Milliseconds(),
	}
	for index, message := range messages {
		if encoding == messagetext.JSON {
			row.Messages[index] = string(message)
		} else {
			row.Messages[index] = base64.StdEncoding.EncodeToString(message)
		}
	}
	return row, nil
}

// parquetWriter bounds row groups by size. The library bounds only their row count.
type parquetWriter[Row any] struct {
	*parquet.GenericWriter[Row]
	bufferedSize int
}

func newParquetWriter[Row any](output io.Writer) *parquetWriter[Row] {
	// The bounds of a column are copies of whole values.
	return &parquetWriter[Row]{GenericWriter: parquet.NewGenericWriter[Row](output, parquet.Compression(&parquet.Zstd),
		parquet.DataPageStatistics(false), parquet.SkipPageBounds("messages", "list", "element"))}
}

func (w *parquetWriter[Row]) writeRow(row Row, size int) error {
	w.bufferedSize += size
	if _, err := w.Write([]Row{row}); err != nil || w.bufferedSize < rowGroupSize {
		return err
	}
	w.bufferedSize = 0
	return w.Flush()
}

type parquetChangeEncoder struct {
	*parquetWriter[changeRow]
	forcesBase64 bool
}

func (e *parquetChangeEncoder) encodeChange(batch int64, change bucket.Change) (err error) {
	head := change.Head
	row := changeRow{
		Batch: batch, Type: getChangeType(change), IsLast: isLastChange(change), TrimBefore: int64(head.FirstIndex),
		commitRow: commitRow{SessionID: change.SessionID, Version: int64(head.Version), CommitTime: head.UpdateTime},
	}
	if !head.IsDeleted {
		row.commitRow, err = newCommitRow(change.SessionID, change.Commit, e.forcesBase64)
	}
	if err != nil {
		return err
	}
	return e.writeRow(row, estimateLineSize(change.SessionID, change.Commit))
}

// ExportParquet is Export into one Parquet file, which is valid unless output fails.
func ExportParquet(ctx context.Context, store objstore.Store, output io.Writer, options Options) error {
	outdatedError := checkPublication(ctx, sched.NewSystemRuntime(), store, options)
	if outdatedError != nil && !errors.Is(outdatedError, ErrOutdated) {
		return outdatedError
	}
	writer := newParquetWriter[commitRow](countingWriter{output, &options.Progress.WrittenBytes})
	lastID := ""
	exportError := readCommits(ctx, store, options, func(sessionID string, commit format.Commit) error {
		row, err := newCommitRow(sessionID, commit, options.ForcesBase64)
		if err != nil {
			return err
		}
		if sessionID != lastID {
			lastID = sessionID
			options.Progress.SessionCount.Add(1)
		}
		options.Progress.CommitCount.Add(1)
		return writer.writeRow(row, estimateLineSize(sessionID, commit))
	})
	return cmp.Or(writer.Close(), exportError, outdatedError)
}
