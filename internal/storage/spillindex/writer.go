package spillindex

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/spillpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// commitsPerValue bounds the commits that a read decodes before its first one.
	commitsPerValue = 32
	// entryCost is the time to encode a session, a commit or a record, as bytes in a pacing.Schedule.
	entryCost = 64
)

var partBuffers = mempool.New(func() *[format.PartSize]byte { return new([format.PartSize]byte) })

// Writer builds a table. The caller adds the commits of a session and then the session, by ascending ID.
type Writer struct {
	ctx    context.Context
	store  *TableStore
	path   string
	footer *spillpb.SpillFooter
	pacer  *pacing.Pacer
	stream *disk.StreamWriter
	file   *format.FileWriter
	// partBuffer is nil while the file is small.
	partBuffer *[format.PartSize]byte

	sessions, commits, dedupRecords, missingSessions *format.TableWriter
	sessionCount                                     uint32
	// commitCount, firstCommit and lastCommit describe the current session.
	commitCount             int
	firstCommit, lastCommit Commit
	key, value              []byte
}

// NewWriter starts a table with at most sessionCount sessions and dedupCount deduplication records. It takes
// the ownership of footer, and completes it. The caller must call Close.
func (s *TableStore) NewWriter(
	ctx context.Context, footer *spillpb.SpillFooter, sessionCount, dedupCount int64,
) *Writer {
	id := format.ObjectID{Sequence: s.options.Runtime.Uint64()}
	w := &Writer{ctx: ctx, store: s, footer: footer, pacer: pacing.NewPacer(ctx)}
	w.path = fmt.Sprintf("%s/%016x", directoryName, id.Sequence)
	w.stream = disk.NewStreamWriter(s.options.FS, w.path)
	w.file = format.NewFileWriter(id, formatVersion, w.getPartBuffer, w.writePart)
	w.sessions, w.commits = format.NewTableWriter(w.file, sessionCount), format.NewTableWriter(w.file, 0)
	w.dedupRecords = format.NewTableWriter(w.file, dedupCount)
	w.missingSessions = format.NewTableWriter(w.file, 0)
	return w
}

func (w *Writer) getPartBuffer() []byte {
	if w.partBuffer == nil {
		w.partBuffer = partBuffers.Acquire()
	}
	return w.partBuffer[:]
}

func (w *Writer) writePart(_ int, part []byte) {
	for step := range slices.Chunk(part, pacing.StepSize) {
		w.stream.AppendBytes(step)
		w.pacer.CountBytes(len(step))
	}
	w.store.writtenBytes.Add(float64(len(part)))
}

// AddCommit adds a commit of the next session. It starts where the session's previous commit ends.
func (w *Writer) AddCommit(commit Commit) {
	if w.commitCount == 0 {
		w.firstCommit = commit
	}
	if w.commitCount%commitsPerValue == 0 {
		w.finishCommitValue()
	}
	w.value, w.lastCommit = appendCommit(w.value, commit, w.lastCommit), commit
	w.commitCount++
	w.pacer.CountBytes(entryCost)
}

func (w *Writer) finishCommitValue() {
	if w.commitCount > 0 {
		w.key = appendCommitKey(w.key[:0], w.sessionCount, w.lastCommit.NextIndex)
		w.commits.AddEntry(w.key, w.value, 0)
	}
	w.value, w.lastCommit = w.value[:0], Commit{}
}

// AddSession adds the session of the commits since the previous call.
func (w *Writer) AddSession(sessionID string, session Session) {
	w.finishCommitValue()
	stored := storedSession{session, w.sessionCount, session.Head.NextIndex}
	if w.commitCount > 0 {
		stored.lowIndex = w.firstCommit.FirstIndex
	}
	w.key, w.value = append(w.key[:0], sessionID...), appendSession(w.value, stored)
	w.sessions.AddEntry(w.key, w.value, uint64(keyspace.HashSessionIDBytes(w.key)))
	w.sessionCount, w.commitCount = w.sessionCount+1, 0
	w.pacer.CountBytes(entryCost)
}

// AddDedupRecord adds a record after all sessions. The keys must ascend.
func (w *Writer) AddDedupRecord(record format.DedupRecord) {
	w.key, w.value = append(w.key[:0], record.Key[:]...), format.AppendDedupValue(w.value[:0], record)
	w.addHashedEntry(w.dedupRecords, w.key, w.value)
}

// AddMissingSession adds the session of a delete that has the caller's own commit ID and found nothing. The
// hashes must ascend.
func (w *Writer) AddMissingSession(hash keyspace.SessionHash) {
	w.key = format.AppendSessionKey(w.key[:0], hash)
	w.addHashedEntry(w.missingSessions, w.key, nil)
}

// addHashedEntry adds a key that starts with its big-endian filter hash.
func (w *Writer) addHashedEntry(entries *format.TableWriter, key, value []byte) {
	entries.AddEntry(key, value, binary.BigEndian.Uint64(key))
	w.pacer.CountBytes(entryCost)
}

func (w *Writer) getError() error { return cmp.Or(w.ctx.Err(), w.stream.GetError()) }

// FinishTable makes the table durable, and opens it.
func (w *Writer) FinishTable() (*Table, error) {
	footer := w.footer
	footer.Sessions, footer.Commits = w.sessions.Finish(), w.commits.Finish()
	footer.DedupRecords, footer.MissingSessions = w.dedupRecords.Finish(), w.missingSessions.Finish()
	footer.FormatVersion, footer.File = formatVersion, w.file.Finish()
	encoded, err := footer.MarshalVT()
	if err != nil {
		return nil, err
	}
	if err := w.stream.FinishFile(encoded); err != nil {
		return nil, err
	}
	table, err := w.store.openTable(w.path, footer)
	if err != nil {
		w.checkRemoval(w.store.removeFile(w.path))
		return nil, err
	}
	return table, nil
}

// Close releases the writer's memory, and removes its file unless FinishTable has succeeded.
func (w *Writer) Close() {
	w.checkRemoval(w.stream.Close())
	partBuffers.Release(w.partBuffer)
	w.partBuffer = nil
}

func (w *Writer) checkRemoval(err error) {
	if err != nil {
		w.store.options.OnFailure(fmt.Errorf("remove an unfinished spill table: %w", err))
	}
}
