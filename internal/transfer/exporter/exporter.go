// Package exporter writes the sessions in a bucket, or their changes, as JSON lines or Parquet.
package exporter

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// chunkSize is the decoded size of the commits that one worker encodes at once.
	chunkSize = 256 << 10
	// lineOverhead is about the size of a line without its messages and session ID.
	lineOverhead = 128
	// maxWorkerCount bounds the chunks in memory, each of which can hold a commit of 16 MiB.
	maxWorkerCount = 8
)

// Options configure Export.
type Options struct {
	Prefix       string
	ForcesBase64 bool
	// Progress is updated during the export.
	Progress *Progress
	// BackupID names the backup that the store presents, if any.
	BackupID string
	// IsExactID, Shard, Cursor and OnSkip are those of bucket.ExportOptions.
	IsExactID bool
	Shard     bucket.Shard
	Cursor    *bucket.ExportCursor
	OnSkip    func(sessionID string, damage error)
	// OnOutdated, if set, receives each selected session whose last changes are in no manifest.
	OnOutdated func(sessionID string)
}

// Progress can be read while an export runs.
type Progress struct {
	SessionCount, CommitCount, DeleteCount, WrittenBytes atomic.Int64
	// Percent is an estimate from the stored bytes of all sessions, regardless of the prefix.
	Percent atomic.Int64
}

// Output receives whole lines. The calls for one session are consecutive.
type Output interface {
	WriteLines(sessionID string, lines []byte) error
}

// chunk is a sequence of commits that is encoded by one worker. Decompression and JSON validation
// are slower than the store, so chunks are encoded in parallel and written in order.
type chunk struct {
	sessions []chunkSession
	size     int
	// done receives the result of encodeLines.
	done chan error
}

type chunkSession struct {
	id      string
	commits []format.Commit
	lines   []byte
}

// Export writes one line for each commit with live messages. Unless the output fails, it finishes the
// current session and writes all earlier ones, also after the cancellation of ctx.
func Export(ctx context.Context, store objstore.Store, output Output, options Options) error {
	outdatedError := checkPublication(ctx, sched.NewSystemRuntime(), store, options)
	if outdatedError != nil && !errors.Is(outdatedError, ErrOutdated) {
		return outdatedError
	}
	chunks := make(chan *chunk, min(maxWorkerCount, runtime.GOMAXPROCS(0)))
	writer, writerCtx := errgroup.WithContext(context.WithoutCancel(ctx))
	writer.Go(func() error { return writeChunks(chunks, output, options.Progress) })
	current := &chunk{}
	submitChunk := func() error {
		submitted := current
		current, submitted.done = &chunk{}, make(chan error, 1)
		go func() { submitted.done <- submitted.encodeLines(options.ForcesBase64) }()
		select {
		case chunks <- submitted:
			return nil
		case <-writerCtx.Done():
			return writerCtx.Err()
		}
	}
	emit := func(sessionID string, commit format.Commit) error {
		current.addCommit(sessionID, commit)
		if current.size < chunkSize {
			return nil
		}
		return submitChunk()
	}
	exportError := readCommits(ctx, store, options, emit)
	_ = submitChunk() // It fails only with the writer.
	close(chunks)
	return cmp.Or(writer.Wait(), exportError, outdatedError)
}

func readCommits(
	ctx context.Context, store objstore.Store, options Options, emit func(string, format.Commit) error,
) error {
	source, err := bucket.ReadExportSource(ctx, store, options.BackupID)
	if err != nil {
		return err
	}
	if options.Cursor != nil && cmp.Or(options.Cursor.Source, source) != source {
		return fmt.Errorf("the source is %v, but the interrupted export had %v; correct --store and --backup, "+
			"or export again without --resume", source, options.Cursor.Source)
	}
	err = bucket.Export(ctx, sched.NewSystemRuntime(), store, bucket.ExportOptions{
		Prefix: options.Prefix, Shard: options.Shard, Cursor: options.Cursor, OnSkip: options.OnSkip,
		OnProgress: func(fraction float64) { options.Progress.Percent.Store(int64(100 * fraction)) },
		IsExactID:  options.IsExactID,
	}, emit)
	if interruption, isResumable := errors.AsType[*bucket.InterruptedError](err); isResumable {
		interruption.Cursor.Source = source
	}
	return err
}

func writeChunks(chunks <-chan *chunk, output Output, progress *Progress) error {
	lastID := ""
	for encoded := range chunks {
		if err := <-encoded.done; err != nil {
			return err
		}
		for _, session := range encoded.sessions {
			if err := output.WriteLines(session.id, session.lines); err != nil {
				return err
			}
			if session.id != lastID {
				lastID = session.id
				progress.SessionCount.Add(1)
			}
			progress.CommitCount.Add(int64(len(session.commits)))
			progress.WrittenBytes.Add(int64(len(session.lines)))
		}
	}
	return nil
}

func (c *chunk) addCommit(sessionID string, commit format.Commit) {
	if len(c.sessions) == 0 || c.sessions[len(c.sessions)-1].id != sessionID {
		c.sessions = append(c.sessions, chunkSession{id: sessionID})
	}
	session := &c.sessions[len(c.sessions)-1]
	session.commits = append(session.commits, commit)
	c.size += estimateLineSize(sessionID, commit)
}

func estimateLineSize(sessionID string, commit format.Commit) int {
	decodedSize, _ := payload.GetDecodedSize(commit.Payload) // The encoder reports an invalid payload.
	return decodedSize + len(sessionID) + len(commit.Metadata) + lineOverhead
}

func (c *chunk) encodeLines(forcesBase64 bool) error {
	lines := make([]byte, 0, c.size*3/2)
	for index := range c.sessions {
		session, start := &c.sessions[index], len(lines)
		quotedID, err := json.Marshal(session.id)
		if err != nil {
			return err
		}
		for _, commit := range session.commits {
			messages, err := commit.DecodeMessages()
			if err != nil {
				return fmt.Errorf("session %q: %w", session.id, err)
			}
			lines = appendLine(lines, quotedID, commit, messages, forcesBase64)
		}
		session.lines = lines[start:]
	}
	return nil
}

func selectEncoding(messages [][]byte, forcesBase64 bool) messagetext.Encoding {
	needsBase64 := func(message []byte) bool { return !messagetext.IsEmbeddableJSON(message) }
	if forcesBase64 || slices.ContainsFunc(messages, needsBase64) {
		return messagetext.Base64
	}
	return messagetext.JSON
}

// appendLine does not use encoding/json for messages, because that would reformat them.
func appendLine(line, quotedID []byte, commit format.Commit, messages [][]byte, forcesBase64 bool) []byte {
	encoding := selectEncoding(messages, forcesBase64)
	line = append(append(line, `{"session_id":`...), quotedID...)
	line = strconv.AppendUint(append(line, `,"version":`...), commit.Version, 10)
	line = strconv.AppendUint(append(line, `,"first_index":`...), commit.FirstIndex, 10)
	line = messagetext.AppendTime(append(line, `,"commit_time":"`...), commit.CommitTime)
	line = append(append(append(line, `","encoding":"`...), encoding...), `","messages":[`...)
	for index, message := range messages {
		if index > 0 {
			line = append(line, ',')
		}
		if encoding == messagetext.JSON {
			line = append(line, message...)
		} else {
			line = append(base64.StdEncoding.AppendEncode(append(line, '"'), message), '"')
		}
	}
	line = messagetext.AppendMetadataMember(append(line, ']'), []byte(commit.Metadata))
	extensions := commit.Extensions.Decode()
	if extensions.IsClosed {
		line = append(line, `,"closed":true`...)
	}
	if extensions.TTLMilliseconds != 0 {
		line = strconv.AppendUint(append(line, `,"ttl_ms":`...), extensions.TTLMilliseconds, 10)
	}
	return append(line, "}\n"...)
}
