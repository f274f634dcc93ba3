package session

import (
	"encoding/binary"
	"math/bits"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// An overlay starts with minOverlayLength elements, and an empty one keeps at most maxIdleOverlayLength.
const minOverlayLength, maxIdleOverlayLength = 16, 4096

// dedupKeyFactor is secret, so that no client can choose commit IDs that share a bucket.
var dedupKeyFactor = NewKey("")[0] | 1

// overlay holds the effects of the writes that are proposed and not yet applied. A write is evaluated against
// the overlay first, and then against the committed state.
//
// Writes are applied in the order of their proposal, so they are numbered and kept in a ring. Each bucket of the two
// hash tables is a chain of such numbers, the newest first. A chain ends at a number below firstNumber, so a removal
// touches no table. With two maps, the overlay took a tenth of the time of the event loop.
type overlay struct {
	// ring has the writes [firstNumber, nextNumber). Its length is 0 or a power of two, like that of the tables.
	ring                         []proposedWrite
	sessionBuckets, dedupBuckets []uint64
	firstNumber, nextNumber      uint64
	lastVersion                  uint64
}

type proposedWrite struct {
	key Key
	// head has version 0 if the write changes no session.
	head        format.Head
	hasCommitID bool
	dedupRecord format.DedupRecord
	// These are the numbers of the previous writes in its buckets.
	previousOfSession, previousOfDedupKey uint64
}

func newOverlay(lastVersion uint64) overlay {
	return overlay{firstNumber: 1, nextNumber: 1, lastVersion: lastVersion}
}

func (o *overlay) isEmpty() bool { return o.firstNumber == o.nextNumber }

func (o *overlay) getWrite(number uint64) *proposedWrite {
	return &o.ring[number&uint64(len(o.ring)-1)]
}

func (o *overlay) getSessionBucket(key Key) *uint64 {
	return &o.sessionBuckets[key[0]&uint64(len(o.sessionBuckets)-1)]
}

func (o *overlay) getDedupBucket(dedupKey *[16]byte) *uint64 {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(dedupKey[:])*dedupKeyFactor, uint64(len(o.dedupBuckets)))
	return &o.dedupBuckets[index]
}

// findHead returns the head after the newest proposed change of a session.
func (o *overlay) findHead(key Key) (_ format.Head, isProposed bool) {
	if o.isEmpty() {
		return format.Head{}, false
	}
	for number := *o.getSessionBucket(key); number >= o.firstNumber; number = o.getWrite(number).previousOfSession {
		if write := o.getWrite(number); write.key == key {
			return write.head, true
		}
	}
	return format.Head{}, false
}

func (o *overlay) findDedupRecord(dedupKey [16]byte) (_ format.DedupRecord, isProposed bool) {
	if o.isEmpty() {
		return format.DedupRecord{}, false
	}
	for number := *o.getDedupBucket(&dedupKey); number >= o.firstNumber; {
		write := o.getWrite(number)
		if write.dedupRecord.Key == dedupKey {
			return write.dedupRecord, true
		}
		number = write.previousOfDedupKey
	}
	return format.DedupRecord{}, false
}

func (o *overlay) addWrite(write Request, r *Record) {
	if o.nextNumber-o.firstNumber == uint64(len(o.ring)) {
		o.growRing()
	}
	*o.getWrite(o.nextNumber) = proposedWrite{
		key: write.Key, head: r.Head.WithStrings(r.Metadata, r.Extensions),
		hasCommitID: write.HasCommitID, dedupRecord: r.GetDedupRecord(),
	}
	o.indexWrite(o.nextNumber)
	o.nextNumber++
	if r.Head.Version != 0 {
		o.lastVersion = r.Head.Version
	}
}

func (o *overlay) indexWrite(number uint64) {
	write := o.getWrite(number)
	if write.head.Version != 0 {
		bucket := o.getSessionBucket(write.key)
		write.previousOfSession, *bucket = *bucket, number
		// The replaced head leaves the chain, so that a hot session does not slow the others in its bucket.
		if previous := write.previousOfSession; previous >= o.firstNumber && o.getWrite(previous).key == write.key {
			write.previousOfSession = o.getWrite(previous).previousOfSession
		}
	}
	if write.hasCommitID {
		bucket := o.getDedupBucket(&write.dedupRecord.Key)
		write.previousOfDedupKey, *bucket = *bucket, number
	}
}

func (o *overlay) growRing() {
	old, length := *o, max(minOverlayLength, 2*len(o.ring))
	o.ring = make([]proposedWrite, length)
	o.sessionBuckets, o.dedupBuckets = make([]uint64, 2*length), make([]uint64, 2*length)
	for number := o.firstNumber; number < o.nextNumber; number++ {
		*o.getWrite(number) = *old.getWrite(number)
		o.indexWrite(number)
	}
}

// removeOldestWrites takes count applied writes. It drops their strings, which may be removed metadata.
func (o *overlay) removeOldestWrites(count int) {
	for range count {
		head := &o.getWrite(o.firstNumber).head
		head.Metadata, head.Extensions = "", ""
		o.firstNumber++
	}
	if o.isEmpty() && len(o.ring) > maxIdleOverlayLength {
		*o = newOverlay(o.lastVersion)
	}
}
