package tenanttable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"unsafe"
)

// A batch is the only encoding of the table: in the controller's log, between nodes, on their disks and in the bucket.
// Fixed-width integers are little-endian.
//
//	batch:  format version (1) | base version (8) | version (8) | size of the records (4) | records | CRC-32 (4)
//	record: key size (varint) | kind and key | value size (varint) | value
//
// The records ascend by kind and key, and an empty value removes its key. A batch with the base version 0 is a
// snapshot, which replaces the table. A file or a message is a sequence of batches.
const (
	formatVersion = 1
	headerSize    = 21
)

// ErrCorrupt is wrapped by the errors of DecodeBatches.
var ErrCorrupt = errors.New("the tenant table is corrupt")

// Kind is the namespace of a key.
type Kind byte

// The kinds. Package security defines the values of the first two.
const (
	// KindToken has a token's digest as its key, and KindTokenName its name.
	KindToken     Kind = 't'
	KindTokenName Kind = 'n'
	// KindPolicy has a prefix of session IDs as its key.
	KindPolicy Kind = 'p'
)

// RevokedToken is the value of a KindToken that must never be accepted.
const RevokedToken = "\x00"

// Change sets the value of a key, or removes the key if Value is empty.
type Change struct {
	Kind       Kind
	Key, Value string
}

// Batch changes the table of BaseVersion into that of Version. It is immutable.
type Batch struct {
	BaseVersion, Version uint64
	encoded              string
}

// NewBatch applies the last of several changes of one key.
func NewBatch(baseVersion, version uint64, changes []Change) Batch {
	values := make(map[string]string, len(changes))
	keys := make([]string, 0, len(changes))
	for _, change := range changes {
		key := string(change.Kind) + change.Key
		keys, values[key] = append(keys, key), change.Value
	}
	slices.Sort(keys)
	data := make([]byte, headerSize)
	for _, key := range slices.Compact(keys) {
		data = appendRecord(data, key, values[key])
	}
	return sealBatch(baseVersion, version, data)
}

// sealBatch takes ownership of data, which has the records after headerSize unset bytes.
func sealBatch(baseVersion, version uint64, data []byte) Batch {
	data[0] = formatVersion
	binary.LittleEndian.PutUint64(data[1:], baseVersion)
	binary.LittleEndian.PutUint64(data[9:], version)
	binary.LittleEndian.PutUint32(data[17:], uint32(len(data)-headerSize))
	data = binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	return Batch{baseVersion, version, unsafe.String(&data[0], len(data))}
}

// GetEncoding returns bytes that the caller must not modify.
func (b Batch) GetEncoding() []byte { return getBytes(b.encoded) }

func getBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

func (b Batch) getRecords() string { return b.encoded[headerSize : len(b.encoded)-crc32.Size] }

// ListChanges yields strings that alias the batch.
func (b Batch) ListChanges() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for records := b.getRecords(); records != ""; {
			var key, value string
			if key, value, records = cutRecord(records); !yield(Change{Kind(key[0]), key[1:], value}) {
				return
			}
		}
	}
}

// DecodeBatches copies data. With an error it also returns the batches before the first invalid one.
func DecodeBatches(data []byte) (batches []Batch, _ error) {
	for len(data) > 0 {
		if len(data) < headerSize || data[0] != formatVersion {
			return batches, fmt.Errorf("%w: batch %d has no header of format version %d",
				ErrCorrupt, len(batches), formatVersion)
		}
		size := headerSize + int(binary.LittleEndian.Uint32(data[17:]))
		if size+crc32.Size > len(data) || crc32.ChecksumIEEE(data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
			return batches, fmt.Errorf("%w: batch %d has an invalid checksum", ErrCorrupt, len(batches))
		}
		batch := Batch{
			binary.LittleEndian.Uint64(data[1:]), binary.LittleEndian.Uint64(data[9:]), string(data[:size+crc32.Size]),
		}
		for previousKey, records := "", batch.getRecords(); records != ""; {
			var key string
			if key, _, records = cutRecord(records); key <= previousKey {
				return batches, fmt.Errorf("%w: batch %d has an invalid record", ErrCorrupt, len(batches))
			}
			previousKey = key
		}
		batches, data = append(batches, batch), data[size+crc32.Size:]
	}
	return batches, nil
}

// EncodeBatches returns the argument of DecodeBatches.
func EncodeBatches(batches []Batch) []byte {
	encodings := make([]string, len(batches))
	for index, batch := range batches {
		encodings[index] = batch.encoded
	}
	return getBytes(strings.Join(encodings, ""))
}

func appendRecord(data []byte, key, value string) []byte {
	data = append(binary.AppendUvarint(data, uint64(len(key))), key...)
	return append(binary.AppendUvarint(data, uint64(len(value))), value...)
}

// cutRecord returns an empty key for a malformed record.
func cutRecord(records string) (key, value, rest string) {
	key, rest, _ = CutField(records)
	value, rest, isValid := CutField(rest)
	if !isValid {
		return "", "", ""
	}
	return key, value, rest
}

// CutField splits text after its first field, which is a size as a varint followed by that many bytes.
func CutField(text string) (field, rest string, isValid bool) {
	size, start := binary.Uvarint(getBytes(text))
	if start <= 0 || size > uint64(len(text)-start) {
		return "", "", false
	}
	return text[start : start+int(size)], text[start+int(size):], true
}

// DecodeBatch is DecodeBatches for exactly one batch.
func DecodeBatch(data []byte) (Batch, error) {
	batches, err := DecodeBatches(data)
	if err != nil {
		return Batch{}, err
	} else if len(batches) != 1 {
		return Batch{}, fmt.Errorf("%w: the data has %d batches, expected 1", ErrCorrupt, len(batches))
	}
	return batches[0], nil
}
