package format

import "encoding/binary"

// MaxSequenceFingerprintCount is the number of a writer's last sequences whose content a session can compare.
const MaxSequenceFingerprintCount = 8

const (
	// unrecordedFingerprint stands for a sequence that release 0.5.0 has applied. Any content matches it.
	unrecordedFingerprint       = 0
	sequenceFingerprintSize     = 4
	maxSequenceFingerprintsSize = MaxSequenceFingerprintCount * sequenceFingerprintSize
)

// SequenceFingerprints identifies the content of a writer's last sequences. Its encoding ends the writer's extension,
// and has 4 bytes for each, the newest first. Release 0.5.0 ignores those bytes, and omits them when it writes the
// session, so they are never stale.
type SequenceFingerprints struct {
	count  uint8
	values [MaxSequenceFingerprintCount]uint32
}

// GetCount returns 0 before an epoch's first sequence, and if release 0.5.0 has written the session last.
func (f *SequenceFingerprints) GetCount() int { return int(f.count) }

// AddFingerprint records the content of sequence, which must be the next one, and keeps the last maxCount.
func (f *SequenceFingerprints) AddFingerprint(sequence uint64, fingerprint uint32, maxCount uint8) {
	if f.count == 0 {
		// Each of those values is unrecordedFingerprint.
		f.count = uint8(min(sequence-1, MaxSequenceFingerprintCount))
	}
	copy(f.values[1:], f.values[:])
	f.count, f.values[0] = min(f.count+1, maxCount), fingerprint
	clear(f.values[f.count:])
}

// CompareFingerprint compares fingerprint with that of the sequence which precedes the last one by distance.
func (f *SequenceFingerprints) CompareFingerprint(distance uint64, fingerprint uint32) (isMatch, isFound bool) {
	if distance >= uint64(f.count) {
		return false, false
	}
	return f.values[distance] == fingerprint || f.values[distance] == unrecordedFingerprint, true
}

func (f *SequenceFingerprints) appendEncoding(buffer []byte) []byte {
	for _, fingerprint := range f.values[:f.count] {
		buffer = binary.LittleEndian.AppendUint32(buffer, fingerprint)
	}
	return buffer
}

// decode expects that f is zero.
func (f *SequenceFingerprints) decode(encoded string) {
	f.count = uint8(min(len(encoded)/sequenceFingerprintSize, MaxSequenceFingerprintCount))
	for index := range int(f.count) {
		value := encoded[index*sequenceFingerprintSize:][:sequenceFingerprintSize]
		f.values[index] = binary.LittleEndian.Uint32([]byte(value))
	}
}
