package format

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// HistoryPrefix starts the keys of history records. After it, keys sort by the first hash of their partition.
const HistoryPrefix = "history/"

const (
	historyMagic     = "QCHISTO"
	historyKeyLayout = HistoryPrefix + "%016x-%016x/%020d-%d-%020d-%d-%d-%d"
	// maxHistoryRecordSize bounds the memory that a decoder uses.
	maxHistoryRecordSize = 1 << 30
)

// HistoryRecordID has everything that selects a record for a restore or for its deletion, so that a listing suffices.
// The times are Unix microseconds.
type HistoryRecordID struct {
	// ManifestID and CommitTime are the ID and the LastCommitTime of the record's first manifest.
	ManifestID
	CommitTime int64
	// ArchiveTime starts the window. It follows the replacement of all manifests and keys in the record.
	ArchiveTime int64
	// RemovalTime is the oldest removal whose bytes may be in the record's keys, or 0.
	RemovalTime int64
}

// GetKey returns the key of the record id. The keys of one range sort from oldest to newest.
func (id HistoryRecordID) GetKey() string {
	return fmt.Sprintf(historyKeyLayout, id.Range.First, id.Range.Last, id.Generation, id.Depth, id.LogIndex,
		id.CommitTime, id.ArchiveTime, id.RemovalTime)
}

// IsBase reports whether the record has only a manifest that was current when it was stored. It stays as long as that
// state belongs to the window.
func (id HistoryRecordID) IsBase() bool { return id.ArchiveTime == 0 }

// GetRangeEndKey returns a key that sorts directly after the keys of all records with the range of id.
func (id HistoryRecordID) GetRangeEndKey() string { return HistoryPrefix + id.Range.String() + "0" }

// ParseHistoryKey is the inverse of HistoryRecordID.GetKey. ok is false for any other key.
func ParseHistoryKey(key string) (id HistoryRecordID, ok bool) {
	_, err := fmt.Sscanf(key, historyKeyLayout, &id.Range.First, &id.Range.Last, &id.Generation, &id.Depth,
		&id.LogIndex, &id.CommitTime, &id.ArchiveTime, &id.RemovalTime)
	return id, err == nil && id.Range.First <= id.Range.Last && key == id.GetKey()
}

// Both constructors fail only for invalid options.
var (
	getHistoryEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
		return encoder
	})
	getHistoryDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxHistoryRecordSize), zstd.WithDecoderLowmem(true))
		return decoder
	})
)

// EncodeHistoryRecord compresses record, because consecutive manifests are nearly equal.
func EncodeHistoryRecord(record *formatpb.HistoryRecord) []byte {
	content, _ := record.MarshalVT() // It fails only for field types that the schema lacks.
	data := getHistoryEncoder().EncodeAll(content, appendHeader(nil, historyMagic, ExtensionsVersion))
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

// DecodeHistoryRecord verifies and decodes the result of EncodeHistoryRecord that was stored as id.
func DecodeHistoryRecord(data []byte, id HistoryRecordID) (*formatpb.HistoryRecord, error) {
	size := len(data) - crc32.Size
	if size < HeaderSize || crc32.Checksum(data[:size], castagnoliTable) != binary.LittleEndian.Uint32(data[size:]) {
		return nil, newCorruptionError("history record of %d bytes has an invalid checksum", len(data))
	}
	if err := validateHeader(data, historyMagic); err != nil {
		return nil, err
	}
	record := &formatpb.HistoryRecord{}
	content, err := getHistoryDecoder().DecodeAll(data[HeaderSize:size], nil)
	if err == nil {
		err = record.UnmarshalVT(content)
	}
	if err != nil {
		return nil, newCorruptionError("history record: %v", err)
	}
	if len(record.Manifests) == 0 || GetManifestID(record.Manifests[0]) != id.ManifestID {
		return nil, newCorruptionError("the history record does not start with %s", id.ManifestID.GetKey())
	}
	for _, manifest := range record.Manifests {
		if err := validateManifest(manifest); err != nil {
			return nil, err
		}
	}
	return record, nil
}
