package format

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// The key prefixes. After them, keys sort by the first hash of the partition that wrote them.
const (
	ManifestPrefix = "manifests/"
	ObjectPrefix   = "objects/"
)

const (
	manifestKeyLayout = ManifestPrefix + "%016x-%016x/%d-%d-%020d"
	objectKeyLayout   = ObjectPrefix + "%016x-%016x/%d-%d-%d.%s"
	dataSuffix        = "data"
	indexSuffixLayout = "index%d"
)

// ObjectID identifies a data object or an index file. No ID is used twice.
type ObjectID struct {
	// Range is the range of the partition that wrote the object.
	Range                      keyspace.Range
	Generation, Term, Sequence uint64
}

// GetFileID returns the ID of file.
func GetFileID(file *formatpb.IndexFile) ObjectID {
	return ObjectID{keyspace.GetRange(file), file.GetGeneration(), file.GetTerm(), file.GetSequence()}
}

// GetDataKey returns the key of the data object id.
func (id ObjectID) GetDataKey() string { return id.formatKey(dataSuffix) }

// GetIndexKey returns the key of one part of the index file id.
func (id ObjectID) GetIndexKey(partIndex int) string {
	return id.formatKey(fmt.Sprintf(indexSuffixLayout, partIndex))
}

// GetTermEndKey returns a key that sorts directly after all keys with the range, generation and term of id.
func (id ObjectID) GetTermEndKey() string {
	// "." sorts after the "-" that follows the term, and before the digits of a longer term.
	return fmt.Sprintf("%s%v/%d-%d.", ObjectPrefix, id.Range, id.Generation, id.Term)
}

// formatKey follows objectKeyLayout. It avoids package fmt, because each read of flushed data calls it.
func (id ObjectID) formatKey(suffix string) string {
	key := append(make([]byte, 0, 128), ObjectPrefix...)
	key = append(appendHash(key, id.Range.First), '-')
	key = append(appendHash(key, id.Range.Last), '/')
	key = append(strconv.AppendUint(key, id.Generation, 10), '-')
	key = append(strconv.AppendUint(key, id.Term, 10), '-')
	key = append(strconv.AppendUint(key, id.Sequence, 10), '.')
	return string(append(key, suffix...))
}

// appendHash appends 16 hexadecimal digits.
func appendHash(destination []byte, hash uint64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], hash)
	return hex.AppendEncode(destination, encoded[:])
}

// GetPosition returns the position of id among the objects of its partition and generation.
func (id ObjectID) GetPosition() *formatpb.KeyPosition {
	return &formatpb.KeyPosition{Term: id.Term, Sequence: id.Sequence}
}

// ComparePositions orders two positions. nil is the lowest.
func ComparePositions(first, second *formatpb.KeyPosition) int {
	return cmp.Or(cmp.Compare(first.GetTerm(), second.GetTerm()),
		cmp.Compare(first.GetSequence(), second.GetSequence()))
}

// ParseObjectKey is the inverse of GetDataKey and GetIndexKey. ok is false for any other key.
func ParseObjectKey(key string) (id ObjectID, isData, ok bool) {
	var suffix string
	_, err := fmt.Sscanf(key, objectKeyLayout, &id.Range.First, &id.Range.Last, &id.Generation, &id.Term, &id.Sequence,
		&suffix)
	if err != nil || id.Range.First > id.Range.Last {
		return ObjectID{}, false, false
	}
	if suffix == dataSuffix {
		return id, true, key == id.GetDataKey()
	}
	var partIndex int
	_, err = fmt.Sscanf(suffix, indexSuffixLayout, &partIndex)
	return id, false, err == nil && key == id.GetIndexKey(partIndex)
}

// ManifestID identifies a manifest.
type ManifestID struct {
	Range      keyspace.Range
	Generation uint64
	Depth      uint32
	LogIndex   uint64
}

// GetManifestID returns the ID of manifest.
func GetManifestID(manifest *formatpb.Manifest) ManifestID {
	return ManifestID{keyspace.GetRange(manifest), manifest.Generation, manifest.Depth, manifest.LogIndex}
}

// GetKey returns the key of the manifest id.
func (id ManifestID) GetKey() string {
	return fmt.Sprintf(manifestKeyLayout, id.Range.First, id.Range.Last, id.Generation, id.Depth, id.LogIndex)
}

// Compare orders manifests with overlapping ranges from oldest to newest.
func (id ManifestID) Compare(other ManifestID) int {
	return cmp.Or(cmp.Compare(id.Generation, other.Generation), cmp.Compare(id.Depth, other.Depth),
		cmp.Compare(id.LogIndex, other.LogIndex))
}

// ParseManifestKey is the inverse of ManifestID.GetKey. ok is false for any other key.
func ParseManifestKey(key string) (id ManifestID, ok bool) {
	_, err := fmt.Sscanf(key, manifestKeyLayout, &id.Range.First, &id.Range.Last, &id.Generation, &id.Depth,
		&id.LogIndex)
	return id, err == nil && id.Range.First <= id.Range.Last && key == id.GetKey()
}
