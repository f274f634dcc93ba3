package rollback

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// A position record is an encoded rpb.PositionRecord followed by its little-endian XXH64.
const (
	formatVersion = 1
	checksumSize  = 8
	// revokedSequence is a position that no disk contains.
	revokedSequence = math.MaxUint64
)

// GetPositionRecordKey returns the key of the object in which a node records how far its WAL has advanced.
func GetPositionRecordKey(nodeID uint64) string { return fmt.Sprintf("witness/%016x", nodeID) }

func encodePositionRecord(position *rpb.Position) []byte {
	// A message of integers always encodes.
	data, _ := (&rpb.PositionRecord{FormatVersion: formatVersion, Position: position}).MarshalVT()
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
}

// DecodePositionRecord returns the position in the object at GetPositionRecordKey.
func DecodePositionRecord(data []byte) (*rpb.Position, error) {
	size := len(data) - checksumSize
	if size < 0 || binary.LittleEndian.Uint64(data[size:]) != xxhash.Sum64(data[:size]) {
		return nil, fmt.Errorf("position record of %d bytes has a wrong checksum", len(data))
	}
	var record rpb.PositionRecord
	if err := record.UnmarshalVT(data[:size]); err != nil {
		return nil, fmt.Errorf("decode position record: %w", err)
	}
	if record.FormatVersion != formatVersion {
		return nil, fmt.Errorf("position record has format version %d, expected %d",
			record.FormatVersion, formatVersion)
	}
	return record.Position, nil
}
