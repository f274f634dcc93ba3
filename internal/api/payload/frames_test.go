package payload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"
)

func drawLargeMessages(t *rapid.T) (messages [][]byte) {
	sizes := rapid.SampledFrom([]int{0, 1, 1000, frameSize - 1, frameSize, frameSize + 1, hashedFrameCount * frameSize})
	for _, size := range append(rapid.SliceOfN(sizes, 0, 3).Draw(t, "sizes"), frameSize+1) {
		messages = append(messages,
			generateBytes(uint64(size), size, rapid.SampledFrom([]int{1, 20, 256}).Draw(t, "symbolCount")))
	}
	return rapid.Permutation(messages).Draw(t, "order")
}

func requireMessages(t rapid.TB, encoded []byte, expected [][]byte) {
	messages, err := Decode(encoded)
	if err != nil || !slices.EqualFunc(messages, expected, bytes.Equal) {
		t.Fatalf("Decode returned %d messages and the error %v, expected the %d encoded ones",
			len(messages), err, len(expected))
	}
	if summary, err := Inspect(encoded); err != nil || summary != Summarize(expected) {
		t.Fatalf("Inspect = %+v, %v; expected %+v", summary, err, Summarize(expected))
	}
}

func TestFramesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		messages := drawLargeMessages(t)
		encoded := Append(nil, messages)
		requireMessages(t, encoded, messages)
		if parsed, _ := parseHeader(encoded); parsed.codec == codecZstandard {
			if _, isValid := hashFrames(parsed); !isValid {
				t.Fatal("the frames cannot be decompressed separately")
			}
			// The first release decompresses the body in one call.
			content, err := new(scratch).decompress(nil, parsed)
			if err != nil || !bytes.Equal(content, slices.Concat(messages...)) {
				t.Fatalf("decompression in one call returned other content, or the error %v", err)
			}
		}
		encoded[rapid.IntRange(0, len(encoded)-1).Draw(t, "offset")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		checkConsistency(t, encoded)
		checkConsistency(t, encoded[:rapid.IntRange(0, len(encoded)).Draw(t, "length")])
	})
}

// The first release wrote one frame, and another encoder may divide the content anywhere.
func TestOtherDivisionsIntoFramesDecode(t *testing.T) {
	content := generateBytes(1, 2*frameSize, 20)
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
	for _, size := range []int{len(content), frameSize + 1, frameSize - 1, 1000} {
		encoded := binary.AppendUvarint([]byte{codecZstandard, 1}, uint64(len(content)))
		for part := range slices.Chunk(content, size) {
			encoded = encoder.EncodeAll(part, encoded)
		}
		requireMessages(t, encoded, [][]byte{content})
	}
}

func TestDecodeAllKeepsOrder(t *testing.T) {
	var payloads, expected [][]byte
	for index, size := range []int{10, frameSize, 3 * frameSize, 0, 5000, frameSize / 2, frameSize / 2, 7} {
		messages := [][]byte{generateBytes(uint64(index), size, 20), {}}
		payloads, expected = append(payloads, Append(nil, messages)), append(expected, messages...)
	}
	if messages, err := DecodeAll(payloads); err != nil || !slices.EqualFunc(messages, expected, bytes.Equal) {
		t.Fatalf("DecodeAll returned other messages, or the error %v", err)
	}
	if _, err := DecodeAll(append(payloads, []byte{codecZstandard})); err == nil {
		t.Fatal("DecodeAll accepted a truncated payload")
	}
}

func BenchmarkLargePayload(b *testing.B) {
	for _, size := range []int{2 << 20, 15 << 20} {
		var messages [][]byte
		for _, commit := range generateCommits(b, "prose", size/256) {
			messages = append(messages, commit...)
		}
		encoded := Append(nil, messages)
		for name, run := range map[string]func(){
			"Append":  func() { Append(nil, messages) },
			"Inspect": func() { _, _ = Inspect(encoded) },
			"Decode":  func() { _, _ = Decode(encoded) },
		} {
			b.Run(fmt.Sprintf("%s/%dMiB", name, size>>20), func(b *testing.B) {
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(Summarize(messages).Size)/float64(len(encoded)), "ratio")
			})
		}
	}
}
