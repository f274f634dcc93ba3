package simulation

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"iter"
	"path"
	"slices"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

// Every message starts with markerPrefix and a unique 8-byte marker, so that the checks can find it
// in disk writes and in objects without knowing a format. Both are valid in a JSON string, so metadata has them too.
var markerPrefix = []byte{0xf3, 0x9c, 0x91, 0xa8, 0xd7, 0xb6}

// marker has 24 bits.
type marker uint32

// encode adds a checksum, so that a cut marker and the bytes after it do not form another marker.
func (m marker) encode() uint64 { return uint64(m)<<24 | uint64(uint32(m)*0x9e3779b1>>8) }

func appendMarker(message []byte, value marker) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, value.encode())
	return base64.RawURLEncoding.AppendEncode(append(message, markerPrefix...), encoded[2:])
}

func findMarkers(data []byte) iter.Seq[marker] {
	return func(yield func(marker) bool) {
		for {
			_, data, _ = bytes.Cut(data, markerPrefix)
			if len(data) < 8 {
				return
			}
			var decoded [8]byte
			size, _ := base64.RawURLEncoding.Decode(decoded[2:], data[:8]) // After an error, size is below 6.
			encoded := binary.BigEndian.Uint64(decoded[:])
			if value := marker(encoded >> 24); size == 6 && value.encode() == encoded && !yield(value) {
				return
			}
		}
	}
}

// syncRecorder records which markers one machine has written to its WAL and then synced.
type syncRecorder struct {
	unsynced map[string][]marker // by file name
	synced   map[marker]bool
}

func (r *syncRecorder) copyUnsynced() map[string][]marker {
	copied := map[string][]marker{}
	for name, markers := range r.unsynced {
		copied[name] = slices.Clone(markers)
	}
	return copied
}

type recordingFS struct {
	disk.FS
	recorder *syncRecorder
}

type recordingFile struct {
	disk.File
	name     string
	recorder *syncRecorder
}

func (f recordingFS) Open(name string, flags disk.OpenFlags) (disk.File, error) {
	file, err := f.FS.Open(name, flags)
	if err != nil || path.Dir(name) != "wal" {
		return file, err
	}
	return &recordingFile{file, name, f.recorder}, nil
}

func (f *recordingFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.recorder.unsynced[f.name] = slices.AppendSeq(f.recorder.unsynced[f.name], findMarkers(data[:count]))
	return count, err
}

func (f *recordingFile) Sync() error {
	covered := slices.Clone(f.recorder.unsynced[f.name])
	if err := f.File.Sync(); err != nil {
		return err
	}
	for _, value := range covered {
		f.recorder.synced[value] = true
	}
	f.recorder.unsynced[f.name] = slices.DeleteFunc(f.recorder.unsynced[f.name], func(value marker) bool {
		return f.recorder.synced[value]
	})
	return nil
}
