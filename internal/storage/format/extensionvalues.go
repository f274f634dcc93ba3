package format

import (
	"cmp"
	"encoding/binary"
	"time"
)

// The tags that this binary knows. Each value starts with uvarints. docs/bucket-format.md has their layouts.
const (
	sizeTag ExtensionTag = iota + 1
	writerTag
	closedTag
	ttlTag
	originalTimeTag
	creationTag
)

// MaxKnownExtensionsSize bounds the encoding of ExtensionValues without unknown tags.
const MaxKnownExtensionsSize = 6*2 + 8*binary.MaxVarintLen64 + maxSequenceFingerprintsSize

// ExtensionValues is the decoded form of Extensions. The zero value is that of a session without any.
type ExtensionValues struct {
	// With HasSize, CountedBytes is the uncompressed size of the session's messages after its first UncountedCount.
	// Without it, no message is counted.
	CountedBytes, UncountedCount uint64
	HasSize                      bool
	IsClosed                     bool
	// WriterEpoch is 0 if the session has no writer, and Sequence before the writer's first one.
	WriterEpoch, Sequence uint64
	// Fingerprints belongs to Sequence and its predecessors.
	Fingerprints SequenceFingerprints
	// TTLMilliseconds is 0 if the session has no TTL.
	TTLMilliseconds uint64
	// OriginalTime is 0 unless the last commit was copied from elsewhere. See GetCommitTime.
	OriginalTime int64
	// CreationVersion is 0 until the session's first truncation. See GetCreationBound.
	CreationVersion uint64
	// unknown has the fields with higher tags.
	unknown Extensions
}

// Decode does not allocate. The result refers to the memory of e.
func (e Extensions) Decode() (values ExtensionValues) {
	for ; e != "" && ExtensionTag(e[0]) <= creationTag; e = e[e.getFieldSize():] {
		first, remainder := cutUvarint(string(e[2:e.getFieldSize()]))
		second, remainder := cutUvarint(remainder)
		switch ExtensionTag(e[0]) {
		case sizeTag:
			values.HasSize, values.CountedBytes, values.UncountedCount = true, first, second
		case writerTag:
			values.WriterEpoch, values.Sequence = first, second
			values.Fingerprints.decode(remainder)
		case closedTag:
			values.IsClosed = true
		case ttlTag:
			values.TTLMilliseconds = first
		case originalTimeTag:
			values.OriginalTime = int64(first)
		case creationTag:
			values.CreationVersion = first
		}
	}
	values.unknown = e
	return values
}

// cutUvarint returns 0 for an empty text, so a value can omit a last number that is 0.
func cutUvarint(text string) (value uint64, remainder string) {
	for index := range len(text) {
		value |= uint64(text[index]&0x7f) << (7 * index)
		if text[index] < 0x80 {
			return value, text[index+1:]
		}
	}
	return value, ""
}

// IsClosed reports whether the session refuses appends.
func (e Extensions) IsClosed() bool { return e.GetValue(closedTag) != "" }

// GetUncountedCount returns the number of messages, from the first of head on, that CountedBytes omits.
func (v *ExtensionValues) GetUncountedCount(head Head) uint64 {
	if !v.HasSize {
		return head.NextIndex - head.FirstIndex
	}
	return v.UncountedCount
}

// GetCommitTime returns the time that callers see for a commit with updateTime and e, and that is stored with its
// messages. Retention, TTLs and erasure use updateTime, which is that of this cluster.
func (e Extensions) GetCommitTime(updateTime int64) int64 {
	originalTime, _ := cutUvarint(e.GetValue(originalTimeTag))
	return GetOlderTime(updateTime, int64(originalTime))
}

// GetCommitTime returns Extensions.GetCommitTime for the last commit.
func (h Head) GetCommitTime() int64 { return h.Extensions.GetCommitTime(h.UpdateTime) }

// GetCreationBound returns the version that has created the session. It is a later one if a release before 0.6.0 or a
// cluster without extensions has truncated the session.
func (h Head) GetCreationBound() uint64 {
	creationVersion, _ := cutUvarint(h.Extensions.GetValue(creationTag))
	return cmp.Or(creationVersion, h.RewriteVersion)
}

// GetEncodedSizeLimit bounds the bytes that AppendEncoding adds.
func (v *ExtensionValues) GetEncodedSizeLimit() int { return MaxKnownExtensionsSize + len(v.unknown) }

// AppendEncoding appends the Extensions that decode to v.
func (v *ExtensionValues) AppendEncoding(buffer []byte) []byte {
	if v.HasSize {
		buffer = appendExtension(buffer, sizeTag, v.CountedBytes, v.UncountedCount)
	}
	if v.WriterEpoch != 0 {
		start := len(buffer)
		buffer = appendExtension(buffer, writerTag, v.WriterEpoch, v.Sequence)
		if v.Sequence != 0 {
			buffer = v.Fingerprints.appendEncoding(buffer)
			buffer[start+1] = byte(len(buffer) - start - 2)
		}
	}
	if v.IsClosed {
		buffer = appendExtension(buffer, closedTag, 1, 0)
	}
	if v.TTLMilliseconds != 0 {
		buffer = appendExtension(buffer, ttlTag, v.TTLMilliseconds, 0)
	}
	if v.OriginalTime != 0 {
		buffer = appendExtension(buffer, originalTimeTag, uint64(v.OriginalTime), 0)
	}
	if v.CreationVersion != 0 {
		buffer = appendExtension(buffer, creationTag, v.CreationVersion, 0)
	}
	return append(buffer, v.unknown...)
}

// Encode returns the Extensions that decode to v.
func (v *ExtensionValues) Encode() Extensions { return Extensions(v.AppendEncoding(nil)) }

func appendExtension(buffer []byte, tag ExtensionTag, first, second uint64) []byte {
	start := len(buffer)
	buffer = binary.AppendUvarint(append(buffer, byte(tag), 0), first)
	if second != 0 {
		buffer = binary.AppendUvarint(buffer, second)
	}
	buffer[start+1] = byte(len(buffer) - start - 2)
	return buffer
}

// DecodeCurrentExtensions returns the extensions of head without a writer that a restore or a recovery has ended. Those
// can lose acknowledged sequences, and even the acquisition that had fenced the writer.
func DecodeCurrentExtensions(head Head, historyVersion uint64) ExtensionValues {
	values := head.Extensions.Decode()
	if head.Version <= historyVersion {
		values.SetWriter(0)
	}
	return values
}

// SetWriter starts epoch, which has no sequence yet. An epoch of 0 removes the writer.
func (v *ExtensionValues) SetWriter(epoch uint64) {
	v.WriterEpoch, v.Sequence, v.Fingerprints = epoch, 0, SequenceFingerprints{}
}

// GetEpochBase returns the difference between a writer epoch and the version of the commit that has acquired it. No
// version is reused within a cluster and its restores, which share originID. The base separates unrelated clusters,
// between which a session can move by an import.
func GetEpochBase(originID uint64) uint64 { return originID % epochBaseLimit }

// GetTTL returns 0 if the session has none.
func (e Extensions) GetTTL() time.Duration {
	milliseconds, _ := cutUvarint(e.GetValue(ttlTag))
	return time.Duration(milliseconds) * time.Millisecond
}

// GetTTLDeadline returns the time, in Unix microseconds, at which the TTL of a session ends by the wall clock, or 0.
func GetTTLDeadline(updateTime int64, extensions Extensions) int64 {
	if ttl := extensions.GetTTL(); ttl != 0 {
		return updateTime + ttl.Microseconds()
	}
	return 0
}

// GetEarliestTTLDeadline returns 0 if no run of manifest, which may be nil, has a session with a TTL.
func GetEarliestTTLDeadline(manifest *Manifest) (deadline int64) {
	for _, run := range manifest.GetRuns() {
		deadline = GetOlderTime(deadline, run.EarliestTtlDeadline)
	}
	return deadline
}

// KeepForSubstitute returns those of e that the substitute for a later, lost head takes. That head may have had
// another size, and may have removed the TTL.
func (e Extensions) KeepForSubstitute() Extensions {
	values := e.Decode()
	return (&ExtensionValues{IsClosed: values.IsClosed, unknown: values.unknown}).Encode()
}
