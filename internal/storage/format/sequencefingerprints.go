package format

import "encoding/binary"

// MaxSequenceFingerprintCount is the number of a writer's last sequences whose content a session can compare.
const MaxSequenceFingerprintCount = 8

const (
	// unrecordedFingerprint stands for a sequence that release 0.5.0 has applied. Any content matches it.
	unrecordedFingerprint       = 0
	sequenceFingerprintSize     = 4
	maxSequenceFingerprintsSize = 1 + MaxSequenceFingerprintCount*sequenceFingerprintSize
)

// SequenceFingerprints identifies the content of a writer's last sequences. Its encoding ends the writer's extension:
//
//	| count: 1 | fingerprint: 4, count times, the newest first |
//
// Release 0.5.0 ignores those bytes, and omits them when it writes the session, so they are never stale.
type SequenceFingerprints struct {
	// IsRecorded is false before an epoch's first sequence, and if release 0.5.0 has written the session last.
	IsRecorded bool
	count      uint8
	values     [MaxSequenceFingerprintCount]uint32
}

// AddFingerprint records the content of sequence, which must be the next one.
func (f *SequenceFingerprints) AddFingerprint(sequence uint64, fingerprint uint32) {
	if !f.IsRecorded {
		// Each of those values is unrecordedFingerprint.
		f.count = uint8(min(sequence-1, MaxSequenceFingerprintCount))
	}
	copy(f.values[1:], f.values[:])
	f.IsRecorded, f.count, f.values[0] = true, min(f.count+1, MaxSequenceFingerprintCount), fingerprint
}

// SkipFingerprint records that the next sequence has no fingerprint, which also drops the earlier ones.
func (f *SequenceFingerprints) SkipFingerprint() { *f = SequenceFingerprints{IsRecorded: true} }

// IsEmpty reports whether no sequence has a fingerprint.
func (f *SequenceFingerprints) IsEmpty() bool { return f.count == 0 }

// CompareFingerprint compares fingerprint with that of the sequence which precedes the last one by distance.
func (f *SequenceFingerprints) CompareFingerprint(distance uint64, fingerprint uint32) (isMatch, isFound bool) {
	if distance >= uint64(f.count) {
		return false, false
	}
	return f.values[distance] == fingerprint || f.values[distance] == unrecordedFingerprint, true
}

func (f *SequenceFingerprints) appendEncoding(buffer []byte) []byte {
	if !f.IsRecorded {
		return buffer
	}
	buffer = append(buffer, f.count)
	for _, fingerprint := range f.values[:f.count] {
		buffer = binary.LittleEndian.AppendUint32(buffer, fingerprint)
	}
	return buffer
}

// decode expects that f is zero.
func (f *SequenceFingerprints) decode(encoded string) {
	if encoded == "" {
		return
	}
	f.IsRecorded = true
	f.count = uint8(min(int(encoded[0]), (len(encoded)-1)/sequenceFingerprintSize, MaxSequenceFingerprintCount))
	for index := range int(f.count) {
		value := encoded[1+index*sequenceFingerprintSize:][:sequenceFingerprintSize]
		f.values[index] = binary.LittleEndian.Uint32([]byte(value))
	}
}
