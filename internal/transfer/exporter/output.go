package exporter

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// maxNameLength leaves room for a hash and the extension within the usual limit of 255 bytes.
const maxNameLength = 180

// StreamOutput writes all sessions to one stream.
type StreamOutput struct{ writer *bufio.Writer }

// NewStreamOutput returns an Output whose Close flushes writer, without closing it.
func NewStreamOutput(writer io.Writer) *StreamOutput {
	return &StreamOutput{bufio.NewWriterSize(writer, chunkSize)}
}

// WriteLines implements Output.
func (o *StreamOutput) WriteLines(_ string, lines []byte) error {
	_, err := o.writer.Write(lines)
	return err
}

// Close writes the buffered lines.
func (o *StreamOutput) Close() error { return o.writer.Flush() }

// DirectoryOutput writes each session to a file of its own.
type DirectoryOutput struct {
	directory, sessionID string
	file                 *os.File
}

// NewDirectoryOutput returns an Output to a directory that is empty, or is created with the first file.
// It refuses other directories, because files of an earlier export could hold deleted sessions.
func NewDirectoryOutput(directory string) (*DirectoryOutput, error) {
	file, err := os.Open(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return &DirectoryOutput{directory: directory}, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err = file.Readdirnames(1); err == nil {
		return nil, fmt.Errorf("output directory %q is not empty", directory)
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return &DirectoryOutput{directory: directory}, nil
}

// ResumeDirectoryOutput returns an Output that adds files to directory. It overwrites none.
func ResumeDirectoryOutput(directory string) *DirectoryOutput {
	return &DirectoryOutput{directory: directory}
}

// WriteLines implements Output.
func (o *DirectoryOutput) WriteLines(sessionID string, lines []byte) (err error) {
	if sessionID != o.sessionID {
		if o.sessionID == "" {
			err = os.MkdirAll(o.directory, 0o700)
		}
		if err = errors.Join(err, o.Close()); err != nil {
			return err
		}
		o.sessionID = sessionID
		o.file, err = os.OpenFile(filepath.Join(o.directory, GetFileName(sessionID)), os.O_WRONLY|os.O_CREATE|os.O_EXCL,
			0o600)
		if err != nil {
			return err
		}
	}
	_, err = o.file.Write(lines)
	return err
}

// Close closes the current file.
func (o *DirectoryOutput) Close() (err error) {
	if o.file != nil {
		err, o.file = o.file.Close(), nil
	}
	return err
}

// GetFileName returns a name that is distinct for each session, also on a filesystem that ignores case
// or normalizes Unicode. It keeps a-z, 0-9, "_" and a "-" that is not first, and percent-encodes every
// other byte. A long name is shortened, and ends with "~" and the SHA-256 of the ID.
func GetFileName(sessionID string) string {
	var name []byte
	for index, character := range []byte(sessionID) {
		if 'a' <= character && character <= 'z' || '0' <= character && character <= '9' || character == '_' ||
			character == '-' && index > 0 {
			name = append(name, character)
		} else {
			name = fmt.Appendf(name, "%%%02X", character)
		}
	}
	if len(name) > maxNameLength {
		name = fmt.Appendf(name[:maxNameLength], "~%x", sha256.Sum256([]byte(sessionID)))
	}
	return string(name) + ".jsonl"
}
