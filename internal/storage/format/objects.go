package format

import (
	"encoding/binary"

	"github.com/qcommit/qcommit/internal/keyspace"
)

const (
	// objectRecordSize is six 8-byte fields: the range, generation, term, sequence, and sizes with flags.
	objectRecordSize = 48
	// The last field has Size, then OwnedSize, and then the flags.
	objectSizeBits      = 30
	objectSizeMask      = 1<<objectSizeBits - 1
	sparseFlag          = 1 << 61
	encryptedObjectFlag = 1 << 62
	garbageFlag         = 1 << 63
)

// Object is a row of a run's object table.
type Object struct {
	ID   ObjectID
	Size int64
	// OwnedSize is the part of an encrypted object that the partition needed when it wrote or inherited it.
	OwnedSize int64
	// HasGarbage is true if an erasure must replace the object, because its removed bytes are readable.
	HasGarbage  bool
	IsEncrypted bool
	// IsSparse is true if so much of OwnedSize is erased that copying the rest is worth the space.
	IsSparse bool
}

// GetVersion returns the format version of the data object.
func (o Object) GetVersion() byte { return SelectVersion(o.IsEncrypted) }

// WriteObjectTable appends objects to file and returns their offset.
func WriteObjectTable(file *FileWriter, objects []Object) int64 {
	offset := file.GetSize()
	var record []byte
	for _, o := range objects {
		sizes := uint64(o.Size | o.OwnedSize<<objectSizeBits)
		flags := encodeBool(o.HasGarbage)*garbageFlag | encodeBool(o.IsEncrypted)*encryptedObjectFlag |
			encodeBool(o.IsSparse)*sparseFlag
		id := o.ID
		record = record[:0]
		for _, field := range [...]uint64{id.Range.First, id.Range.Last, id.Generation, id.Term, id.Sequence} {
			record = binary.LittleEndian.AppendUint64(record, field)
		}
		record = binary.LittleEndian.AppendUint64(record, sizes|flags)
		file.write(record)
	}
	return offset
}

// ReadObject returns one row of the object table at tableOffset.
func ReadObject(reader ContentReader, tableOffset, index int64) (Object, error) {
	var record [objectRecordSize]byte
	err := reader.ReadContent(record[:], tableOffset+index*objectRecordSize)
	return decodeObject(&record), err
}

// VisitObjects passes each row of the object table at tableOffset to visit.
func VisitObjects(reader ContentReader, tableOffset, count int64, visit func(index int64, object Object)) error {
	var record [objectRecordSize]byte
	for index := range count {
		if err := reader.ReadContent(record[:], tableOffset+index*objectRecordSize); err != nil {
			return err
		}
		visit(index, decodeObject(&record))
	}
	return nil
}

func decodeObject(record *[objectRecordSize]byte) Object {
	getField := func(field int) uint64 { return binary.LittleEndian.Uint64(record[8*field:]) }
	last := getField(5)
	return Object{
		ID:   ObjectID{keyspace.Range{First: getField(0), Last: getField(1)}, getField(2), getField(3), getField(4)},
		Size: int64(last & objectSizeMask), OwnedSize: int64(last >> objectSizeBits & objectSizeMask),
		HasGarbage: last&garbageFlag != 0, IsEncrypted: last&encryptedObjectFlag != 0, IsSparse: last&sparseFlag != 0,
	}
}
