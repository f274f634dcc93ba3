package format

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/api/payload"
)

func TestColumnsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		columns := rapid.SliceOf(rapid.SliceOf(rapid.Uint64())).Draw(t, "columns")
		var writer columnWriter
		for _, column := range columns {
			writer.writeColumn(column)
		}
		reader := columnReader{data: writer.finishColumns()}
		for _, column := range columns {
			if actual := reader.readColumn(nil, int64(len(column))); reader.isInvalid || !slices.Equal(actual, column) {
				t.Fatalf("read %v, expected %v", actual, column)
			}
		}
		if reader.readColumn(nil, 8); !reader.isInvalid {
			t.Fatal("a read beyond the end is valid")
		}
	})
}

func encodePlainCommits(commits []Commit) (data []byte) {
	for _, commit := range commits {
		data = AppendCommit(data, commit)
	}
	return data
}

// drawCommits returns mostly small commits with any versions and times.
func drawCommits(t *rapid.T) (commits []Commit) {
	nextIndex := rapid.Uint64Max(maxMessageIndex).Draw(t, "first index")
	for range rapid.IntRange(1, 40).Draw(t, "commit count") {
		messages := make([][]byte, rapid.SampledFrom([]int{1, 1, 2, 9}).Draw(t, "message count"))
		for index := range messages {
			repeatCount := rapid.SampledFrom([]int{0, 1, 1, 5, 5, 40, 150}).Draw(t, "repeat count")
			messages[index] = bytes.Repeat(fmt.Appendf(nil, "to %d ", len(commits)+index), repeatCount)
		}
		commits = append(commits, Commit{
			Version: rapid.Uint64Min(1).Draw(t, "version"), FirstIndex: nextIndex, MessageCount: uint32(len(messages)),
			CommitTime: rapid.Int64().Draw(t, "time"), Payload: payload.Append(nil, messages),
		})
		nextIndex += uint64(len(messages))
	}
	return commits
}

// decodeNormalized gives each payload the same codec.
func decodeNormalized(t *rapid.T, body []byte, extent Extent, low uint64) []Commit {
	commits, err := DecodeExtent(nil, FinishExtent(slices.Clone(body), 0, 1), extent, 1, low)
	for index, commit := range commits {
		messages, decodeError := payload.Decode(commit.Payload)
		commits[index].Payload, err = payload.AppendUncompressed(nil, messages), errors.Join(err, decodeError)
	}
	if err != nil {
		t.Fatal(err)
	}
	return commits
}

func TestPackedExtentHasTheCommitsOfThePlainOne(t *testing.T) {
	packedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		commits := drawCommits(t)
		plain, level := encodePlainCommits(commits), rapid.SampledFrom([]PackingLevel{FlushPacking, MergePacking})
		prefix := []byte("an earlier extent")
		object := PackExtent(slices.Concat(prefix, plain), int64(len(prefix)), level.Draw(t, "level"))
		packed, hasPrefix := bytes.CutPrefix(object, prefix)
		if len(packed) < len(plain) {
			packedCount++
		} else if !bytes.Equal(packed, plain) || !hasPrefix {
			t.Fatalf("%d bytes were replaced by %d", len(plain), len(packed))
		}
		first, next := commits[0].FirstIndex, commits[len(commits)-1].GetNextIndex()
		extent := Extent{FirstIndex: first, NextIndex: rapid.Uint64Range(first+1, next).Draw(t, "next index")}
		low := rapid.Uint64Range(first, extent.NextIndex).Draw(t, "low")
		actual, expected := decodeNormalized(t, packed, extent, low), decodeNormalized(t, plain, extent, low)
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v, expected %+v", actual, expected)
		}
		for offset := range uint64(2) {
			other := Extent{FirstIndex: first + offset, NextIndex: next + 1}
			_, err := DecodeExtent(nil, FinishExtent(slices.Clone(packed), 0, 1), other, 1, 0)
			if !errors.Is(err, ErrCorruptExtent) {
				t.Fatalf("extent %+v of the messages [%d, %d) gave error %v", other, first, next, err)
			}
		}
	})
	if packedCount == 0 {
		t.Error("no extent was packed")
	}
}

// newDeltaCommits returns commits as a session makes them at 20 a second, in a partition with 67,000 a second.
func newDeltaCommits(count int, random *rand.Rand) (commits []Commit) {
	commit := Commit{Version: 1e8, FirstIndex: 10, CommitTime: 1.8e15}
	for range count {
		var message []byte
		for range 1 + random.IntN(12) {
			message = fmt.Appendf(message, "%x ", mixBits(uint64(random.ExpFloat64()*40))>>44)
		}
		interval := random.ExpFloat64() * 50_000
		commit = Commit{
			Version:    commit.Version + uint64(max(1, 0.067*interval+50*random.NormFloat64())),
			FirstIndex: commit.GetNextIndex(), MessageCount: 1, CommitTime: commit.CommitTime + int64(interval),
			Payload: payload.Append(nil, [][]byte{message}),
		}
		commits = append(commits, commit)
	}
	return commits
}

// The rebuild of a lost object depends on this.
func TestPackingDoesNotDependOnEarlierExtents(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	reused := new(packer)
	for range 200 {
		fresh := &packer{commits: newDeltaCommits(4+random.IntN(600), random)}
		*reused = packer{commits: fresh.commits, encoders: reused.encoders}
		for _, p := range []*packer{fresh, reused} {
			p.splitCommits()
			p.encodeExtent(MergePacking)
		}
		if !bytes.Equal(fresh.packed, reused.packed) {
			t.Fatalf("a used encoder gives %d bytes, and a new one %d others", len(reused.packed), len(fresh.packed))
		}
	}
}

func TestNumbersOfADeltaTakeUnderFiveBytes(t *testing.T) {
	const count = 500
	p := &packer{commits: newDeltaCommits(count, rand.New(rand.NewPCG(1, 2)))}
	p.splitCommits()
	if p.encodeExtent(MergePacking); len(p.columns) >= 5*count {
		t.Errorf("the columns of %d commits take %d bytes", count, len(p.columns))
	}
}

func TestExtentOfMostlyLargeCommitsStaysPlain(t *testing.T) {
	commits := newDeltaCommits(10, rand.New(rand.NewPCG(1, 2)))
	commits[5].Payload = payload.AppendUncompressed(nil, [][]byte{make([]byte, 10_000)})
	plain := encodePlainCommits(commits)
	if packed := PackExtent(slices.Clone(plain), 0, MergePacking); !bytes.Equal(packed, plain) {
		t.Errorf("%d bytes were replaced by %d", len(plain), len(packed))
	}
}

func BenchmarkPackedExtent(b *testing.B) {
	for _, test := range []struct {
		count int
		level PackingLevel
	}{{40, FlushPacking}, {640, MergePacking}} {
		plain := encodePlainCommits(newDeltaCommits(test.count, rand.New(rand.NewPCG(1, 2))))
		packed := FinishExtent(PackExtent(slices.Clone(plain), 0, test.level), 0, 1)
		b.Run(fmt.Sprint("pack/", test.count), func(b *testing.B) {
			var object []byte
			for b.Loop() {
				object = PackExtent(append(object[:0], plain...), 0, test.level)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*test.count), "ns/commit")
			b.ReportMetric(float64(len(object))/float64(len(plain)), "size/plain")
		})
		b.Run(fmt.Sprint("unpack/", test.count), func(b *testing.B) {
			extent, commits := Extent{FirstIndex: 10, NextIndex: uint64(10 + test.count)}, []Commit(nil)
			for b.Loop() {
				commits, _ = DecodeExtent(commits[:0], packed, extent, 1, 0)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(commits)), "ns/commit")
		})
	}
}
