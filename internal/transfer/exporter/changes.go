package exporter

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// Format is an output format, and the extension of its files.
type Format string

// The output formats.
const (
	JSONLines Format = "jsonl"
	Parquet   Format = "parquet"
)

// changeEncoder writes the records of one batch. Close flushes them, and leaves the writer open.
type changeEncoder interface {
	encodeChange(batch int64, change bucket.Change) error
	io.Closer
}

func newChangeEncoder(writer io.Writer, format Format, forcesBase64 bool) changeEncoder {
	if format == Parquet {
		return &parquetChangeEncoder{newParquetWriter[changeRow](writer), forcesBase64}
	}
	return &jsonChangeEncoder{bufio.NewWriterSize(writer, chunkSize), forcesBase64}
}

type jsonChangeEncoder struct {
	writer       *bufio.Writer
	forcesBase64 bool
}

func (e *jsonChangeEncoder) encodeChange(batch int64, change bucket.Change) error {
	quotedID, err := json.Marshal(change.SessionID)
	if err != nil {
		return err
	}
	line := fmt.Appendf(e.writer.AvailableBuffer(), `{"batch":%d,"type":%q,"is_last":%t,"trim_before":%d`,
		batch, getChangeType(change), isLastChange(change), change.Head.FirstIndex)
	if change.Head.IsDeleted {
		_, err = e.writer.Write(appendDeleteMembers(line, quotedID, change))
		return err
	}
	messages, err := change.Commit.DecodeMessages()
	if err != nil {
		return fmt.Errorf("session %q: %w", change.SessionID, err)
	}
	braceIndex := len(line)
	line = appendLine(line, quotedID, change.Commit, messages, e.forcesBase64)
	line[braceIndex] = ',' // The members of the export's line continue the same object.
	_, err = e.writer.Write(line)
	return err
}

func (e *jsonChangeEncoder) Close() error { return e.writer.Flush() }

func appendDeleteMembers(line, quotedID []byte, change bucket.Change) []byte {
	line = fmt.Appendf(line, `,"session_id":%s,"version":%d`, quotedID, change.Head.Version)
	if change.Head.UpdateTime != 0 {
		line = append(messagetext.AppendTime(append(line, `,"commit_time":"`...), change.Head.UpdateTime), '"')
	}
	return append(line, "}\n"...)
}

func getChangeType(change bucket.Change) string {
	if change.Head.IsDeleted {
		return "delete"
	}
	return "commit"
}

// isLastChange reports whether a consumer that has applied change has a state that the session really had.
func isLastChange(change bucket.Change) bool {
	return change.Head.IsDeleted || change.Commit.Version == change.Head.Version
}
