package format

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
)

// SegmentKey is the random AES-128 key of a segment: adjacent extents of one session in one object.
// Only the session's entry holds it, so an index without that entry has erased the segment. The zero
// value means that an extent is not encrypted.
type SegmentKey [16]byte

// IsEncrypted reports whether e has a key.
func (e *Extent) IsEncrypted() bool { return e.Key != SegmentKey{} }

// ApplyKeyStream encrypts or decrypts source, which starts at offset in its object. It uses counter
// mode, in which the counter is the index of the 16-byte block in the object.
func (k SegmentKey) ApplyKeyStream(destination, source []byte, offset int64) {
	block, _ := aes.NewCipher(k[:]) // It fails only for another key size.
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	skipped := counter[:offset%aes.BlockSize]
	stream.XORKeyStream(skipped, skipped)
	stream.XORKeyStream(destination, source)
}

// The flags below the object index of a segment.
const (
	encryptedSegmentFlag = 1 << iota
	exposedKeyFlag
	segmentFlagCount = iota
)

func (e *Extent) continuesSegment(previous *Extent) bool {
	return e.ObjectIndex == previous.ObjectIndex && e.Key == previous.Key &&
		e.HasExposedKey == previous.HasExposedKey &&
		e.Offset == previous.Offset+previous.Length && e.FirstIndex == previous.NextIndex
}

// AppendSegmentedEntry is AppendSessionEntry for a run of version 2.
func AppendSegmentedEntry(destination []byte, head Head, extents []Extent) []byte {
	destination = appendHead(destination, head, segmentedEntryFlag)
	for len(extents) > 0 {
		count := 1
		for count < len(extents) && extents[count].continuesSegment(&extents[count-1]) {
			count++
		}
		destination = appendSegment(destination, extents[:count])
		extents = extents[count:]
	}
	return destination
}

func appendSegment(destination []byte, extents []Extent) []byte {
	first := &extents[0]
	flags := encodeBool(first.IsEncrypted())*encryptedSegmentFlag | encodeBool(first.HasExposedKey)*exposedKeyFlag
	destination = appendUvarints(destination,
		uint64(first.ObjectIndex)<<segmentFlagCount|flags, uint64(first.Offset), first.FirstIndex, uint64(len(extents)))
	if first.IsEncrypted() {
		destination = append(destination, first.Key[:]...)
	}
	for index := range extents {
		e := &extents[index]
		destination = appendUvarints(destination,
			uint64(e.Length)<<1|encodeBool(e.HasRemovedMessages), e.NextIndex-e.FirstIndex, uint64(e.DecodedSize))
	}
	return destination
}

// visitSegment appends the extents of one segment.
func (d *decoder) visitSegment(objectCount int64, visit func(Extent) bool) (needsMore bool) {
	object := d.readBounded(math.MaxInt64)
	e := Extent{ObjectIndex: object >> segmentFlagCount, HasExposedKey: object&exposedKeyFlag != 0}
	e.Offset = d.readBounded(maxObjectSize)
	e.NextIndex = uint64(d.readBounded(maxMessageIndex))
	count := d.readBounded(int64(len(d.data)))
	if object&encryptedSegmentFlag != 0 {
		binary.LittleEndian.PutUint64(e.Key[:], d.readFixed64())
		binary.LittleEndian.PutUint64(e.Key[8:], d.readFixed64())
	}
	for ; count > 0 && d.err == nil; count-- {
		e.Offset += e.Length
		e.FirstIndex = e.NextIndex
		length := d.readBounded(2*maxObjectSize + 1)
		e.Length, e.HasRemovedMessages = length>>1, length&1 == 1
		e.NextIndex += uint64(d.readBounded(maxMessageIndex))
		e.DecodedSize = d.readBounded(maxDecodedSize)
		if e.ObjectIndex >= objectCount || e.Offset > maxObjectSize || e.FirstIndex > maxMessageIndex {
			d.fail()
		}
		if !visit(e) {
			return false
		}
	}
	return true
}
