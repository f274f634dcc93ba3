package format

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/qcommit/qcommit/internal/platform/bulk"
)

// A data object is a header followed by extents. An extent is a sequence of commits and a CRC-32C
// that is seeded with the session hash, so that another session's extent is never accepted. packed.go has
// the layout for small commits.
const dataMagic = "QCDATA_"

// ErrCorruptExtent is the ErrCorrupt of a data object, of which no replica has a copy.
var ErrCorruptExtent = fmt.Errorf("%w: invalid extent", ErrCorrupt)

// AppendDataHeader starts a data object.
func AppendDataHeader(destination []byte, version byte) []byte {
	return appendHeader(destination, dataMagic, version)
}

// AppendCommit appends one commit of an extent.
func AppendCommit(destination []byte, commit Commit) []byte {
	destination = appendUvarints(destination, commit.Version, commit.FirstIndex, uint64(commit.MessageCount),
		uint64(commit.CommitTime))
	return bulk.Append(binary.AppendUvarint(destination, uint64(len(commit.Payload))), commit.Payload)
}

// readCommit is the inverse of AppendCommit.
func (d *decoder) readCommit() Commit {
	return Commit{
		Version: d.readUvarint(), FirstIndex: d.readUvarint(), MessageCount: uint32(d.readBounded(math.MaxUint32)),
		CommitTime: int64(d.readUvarint()), Payload: d.readBytes(),
	}
}

// FinishExtent appends the checksum of the extent that starts at object[offset]. In a data object, seed is the
// session's hash.
func FinishExtent(object []byte, offset int64, seed uint64) []byte {
	return binary.LittleEndian.AppendUint32(object, crc32.Update(uint32(seed), castagnoliTable, object[offset:]))
}

// DecodeExtent verifies data and appends the commits that hold the messages [low, extent.NextIndex).
// The first may start before low. The last has a lowered MessageCount if it has replaced messages.
// Their payloads can point into data.
func DecodeExtent(commits []Commit, data []byte, extent Extent, seed, low uint64) ([]Commit, error) {
	if extent.IsEncrypted() {
		plaintext := make([]byte, len(data))
		extent.Key.ApplyKeyStream(plaintext, data, extent.Offset)
		data = plaintext
	}
	size := len(data) - crc32.Size
	if size < 0 ||
		crc32.Update(uint32(seed), castagnoliTable, data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		return nil, fmt.Errorf("%w at offset %d: the checksum differs", ErrCorruptExtent, extent.Offset)
	}
	if size > 0 && data[0] == packedMarker {
		if low >= extent.NextIndex {
			return commits, nil // The caller only verifies the checksum.
		}
		commits, isValid := unpackCommits(commits, data[1:size], extent, low)
		if !isValid {
			return nil, fmt.Errorf("%w at offset %d: its packed commits lack some of the messages %d to %d",
				ErrCorruptExtent, extent.Offset, extent.FirstIndex, extent.NextIndex)
		}
		return commits, nil
	}
	d := decoder{data: data[:size]}
	for nextIndex := extent.FirstIndex; nextIndex < extent.NextIndex; {
		commit := d.readCommit()
		if d.err != nil || commit.FirstIndex != nextIndex {
			return nil, fmt.Errorf("%w at offset %d: it lacks message %d", ErrCorruptExtent, extent.Offset, nextIndex)
		}
		commit.MessageCount = uint32(min(uint64(commit.MessageCount), extent.NextIndex-nextIndex))
		nextIndex = commit.GetNextIndex()
		if nextIndex > low {
			if len(commits) == cap(commits) {
				commits = slices.Grow(commits, len(commits)) // append grows a large slice by only a quarter.
			}
			commits = append(commits, commit)
		}
	}
	return commits, nil
}
