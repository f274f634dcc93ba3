package format

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/api/payload"
)

const testSessionHash = 0x1234

func TestEntriesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		head := rapid.Make[Head]().Draw(t, "head")
		head.FirstIndex = min(head.FirstIndex, head.NextIndex)
		head.Extensions = Extensions("").WithValue(200, rapid.StringN(0, 9, -1).Draw(t, "extension"))
		extents := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Extent {
			firstIndex, sizes := rapid.Uint64Max(1<<53).Draw(t, "first index"), rapid.Int64Range(0, maxObjectSize)
			return Extent{
				ObjectIndex: rapid.Int64Range(0, 9).Draw(t, "object"), Offset: sizes.Draw(t, "offset"),
				Length: sizes.Draw(t, "length"), DecodedSize: sizes.Draw(t, "size"),
				FirstIndex: firstIndex, NextIndex: firstIndex + rapid.Uint64Max(1<<20).Draw(t, "count"),
				HasRemovedMessages: rapid.Bool().Draw(t, "has removed"),
			}
		})).Draw(t, "extents")
		actualHead, actualExtents, err := DecodeSessionEntry(AppendSessionEntry(nil, head, extents), 10, nil)
		if err != nil || actualHead != head || !slices.Equal(actualExtents, extents) {
			t.Fatalf("decoded %+v with %+v, error %v", actualHead, actualExtents, err)
		}
		record := rapid.Make[DedupRecord]().Draw(t, "record")
		if actual, err := DecodeDedupValue(record.Key, AppendDedupValue(nil, record)); err != nil || actual != record {
			t.Fatalf("decoded %+v, error %v", actual, err)
		}
		object := rapid.Make[Object]().Draw(t, "object record")
		object.Size &= maxObjectSize - 1
		object.OwnedSize &= maxObjectSize - 1
		file := writeTestFile(func(writer *FileWriter) { WriteObjectTable(writer, []Object{{}, object}) })
		if actual, err := ReadObject(file.newReader(), HeaderSize, 1); err != nil || actual != object {
			t.Fatalf("decoded %+v, error %v", actual, err)
		}
	})
}

// encodeTestExtent stores messages from index 10 on, three per commit.
func encodeTestExtent(messages [][]byte) (data []byte) {
	commit := Commit{FirstIndex: 10}
	for batch := range slices.Chunk(messages, 3) {
		commit = Commit{
			Version: commit.Version + 1, FirstIndex: commit.GetNextIndex(), MessageCount: uint32(len(batch)),
			Payload: payload.Append(nil, batch),
		}
		data = AppendCommit(data, commit)
	}
	return FinishExtent(data, 0, testSessionHash)
}

func TestLiveCommitsHoldExactlyTheLiveMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		messages := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 20), 1, 12).Draw(t, "messages")
		low := rapid.IntRange(0, len(messages)-1).Draw(t, "trimmed count")
		high := rapid.IntRange(low+1, len(messages)).Draw(t, "end")
		data := encodeTestExtent(messages)
		extent := Extent{FirstIndex: 10, NextIndex: uint64(10 + high), HasRemovedMessages: high-low < len(messages)}
		commits, err := DecodeLiveCommits(nil, data, extent, testSessionHash, uint64(10+low))
		var actual [][]byte
		for _, commit := range commits {
			decoded, decodeError := payload.Decode(commit.Payload)
			err = errors.Join(err, decodeError)
			if commit.FirstIndex != uint64(10+low+len(actual)) || int(commit.MessageCount) != len(decoded) {
				t.Fatalf("commit %+v has %d messages after %d", commit, len(decoded), len(actual))
			}
			actual = append(actual, decoded...)
		}
		if err != nil || !reflect.DeepEqual(actual, messages[low:high]) {
			t.Fatalf("decoded %v, expected %v, error %v", actual, messages[low:high], err)
		}
		if _, err := DecodeExtent(nil, data, extent, testSessionHash+1, 10); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("another session's extent gave error %v", err)
		}
		data[rapid.IntRange(0, len(data)-1).Draw(t, "offset")] ^= rapid.ByteMin(1).Draw(t, "mask")
		if _, err := DecodeExtent(nil, data, extent, testSessionHash, 10); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("a damaged extent gave error %v", err)
		}
	})
}

// FuzzExtent adds a valid checksum, so that the input reaches the decoder.
func FuzzExtent(f *testing.F) {
	data := encodeTestExtent(bytes.Fields([]byte("a bb ccc dddd e")))
	f.Add(data[:len(data)-4], uint8(1), uint8(2))
	f.Add(PackExtent(encodePlainCommits(newDeltaCommits(6, rand.New(rand.NewPCG(1, 2)))), 0, FlushPacking),
		uint8(1), uint8(2))
	f.Fuzz(func(t *testing.T, body []byte, trimmedCount, liveCount uint8) {
		low := 10 + uint64(trimmedCount)
		extent := Extent{FirstIndex: 10, NextIndex: low + uint64(liveCount) + 1, HasRemovedMessages: true}
		commits, err := DecodeLiveCommits(nil, FinishExtent(slices.Clone(body), 0, testSessionHash), extent,
			testSessionHash, low)
		if err == nil && (commits[0].FirstIndex != low || commits[len(commits)-1].GetNextIndex() != extent.NextIndex) {
			t.Fatalf("commits %+v do not cover [%d, %d)", commits, low, extent.NextIndex)
		}
	})
}

func FuzzEntries(f *testing.F) {
	f.Add(AppendSegmentedEntry(nil, Head{NextIndex: 1}, []Extent{{Length: 10, NextIndex: 1, Key: SegmentKey{1}}}))
	f.Add(AppendSessionEntry(nil, Head{Version: 2, NextIndex: 1}, []Extent{{Length: 10, NextIndex: 1}}))
	f.Add(AppendDedupValue(nil, DedupRecord{Version: 2, NextIndex: 1}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if record, err := DecodeDedupValue([16]byte{}, value); err == nil &&
			len(AppendDedupValue(nil, record)) > len(value) {
			t.Fatalf("record %+v was decoded from only %d bytes", record, len(value))
		}
		head, extents, err := DecodeSessionEntry(value, 3, nil)
		isInvalid := func(e Extent) bool {
			return e.ObjectIndex >= 3 || e.Offset < 0 || e.Length < 0 || e.NextIndex < e.FirstIndex
		}
		if err == nil && (head.FirstIndex > head.NextIndex || slices.ContainsFunc(extents, isInvalid)) {
			t.Fatalf("head %+v with extents %+v was accepted", head, extents)
		}
	})
}
