package clustermap

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// EncodeRecord returns the protobuf encoding of message followed by its CRC-32.
func EncodeRecord(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, _ := message.MarshalVT() // It fails only for field types that the schema lacks.
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// DecodeRecord verifies the result of EncodeRecord and decodes it into message.
func DecodeRecord(data []byte, message interface{ UnmarshalVT([]byte) error }) error {
	size := len(data) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		return fmt.Errorf("record of %d bytes has an invalid checksum", len(data))
	}
	return message.UnmarshalVT(data[:size])
}

// Encode returns the whole map as an encoded update.
func (m *Map) Encode() []byte { return EncodeRecord(m.GetUpdate(0, 0)) }

// ApplyEncodedUpdate is ApplyUpdate for the result of Encode or EncodeRecord.
func (m *Map) ApplyEncodedUpdate(data []byte) (*Map, error) {
	update := &controllerpb.MapUpdate{}
	if err := DecodeRecord(data, update); err != nil {
		return nil, fmt.Errorf("cluster map: %w", err)
	}
	return m.ApplyUpdate(update)
}
