package payload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"go/build"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// generateCommits returns 256 commits of 5 messages, of about size bytes each commit. Messages are
// random bytes, or JSON chat messages around excerpts of a file in the Go distribution.
func generateCommits(b *testing.B, kind string, size int) (commits [][][]byte) {
	text := generateBytes(1, 1<<20, 256)
	path := map[string]string{"prose": "src/testdata/Isaac.Newton-Opticks.txt", "code": "src/net/http/server.go"}[kind]
	if path != "" {
		var err error
		text, err = os.ReadFile(filepath.Join(build.Default.GOROOT, path))
		if err != nil {
			b.Skip(err)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 256 {
		var messages [][]byte
		for index := range 5 {
			message := text[random.IntN(len(text)-size/5):][:size/5]
			if kind != "random" {
				content, _ := json.Marshal(string(message[:len(message)-70]))
				message = fmt.Appendf(nil, `{"id":"msg_%016x","role":%q,"content":%s}`,
					random.Uint64(), []string{"user", "assistant"}[index%2], content)
			}
			messages = append(messages, message)
		}
		commits = append(commits, messages)
	}
	return commits
}

// candidate compresses and decompresses into a buffer. A nil result of compress means incompressible.
type candidate struct {
	name                 string
	compress, decompress func(buffer, input []byte) []byte
}

func newZstandardCandidate(name string, dictionary []byte, options ...zstd.EOption) candidate {
	options = append(options, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithAllLitEntropyCompression(true))
	if dictionary != nil {
		options = append(options, zstd.WithEncoderDictRaw(1, dictionary))
	}
	encoder, _ := zstd.NewWriter(nil, options...)
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderDictRaw(1, dictionary))
	return candidate{
		name,
		func(buffer, input []byte) []byte { return encoder.EncodeAll(input, buffer[:0]) },
		func(buffer, input []byte) []byte { output, _ := decoder.DecodeAll(input, buffer[:0]); return output },
	}
}

func newCandidates(dictionary []byte) []candidate {
	var state scratch
	return []candidate{
		newZstandardCandidate("zstd", nil, zstd.WithEncoderCRC(false)),
		newZstandardCandidate("zstd-checksum", nil),
		newZstandardCandidate("zstd-dictionary", dictionary, zstd.WithEncoderCRC(false)),
		{"s2", s2.Encode, func(buffer, input []byte) []byte { output, _ := s2.Decode(buffer, input); return output }},
		{
			"huff0",
			func(_, input []byte) []byte {
				state.huffmanEncoder.Reuse = huff0.ReusePolicyNone
				output, _, _ := huff0.Compress4X(input, &state.huffmanEncoder)
				return output
			},
			func(buffer, input []byte) []byte {
				output, _ := state.decompressHuffman(buffer[:0], input)
				return output
			},
		},
	}
}

func forEachCorpus(b *testing.B, run func(b *testing.B, commits [][][]byte)) {
	for _, kind := range []string{"prose", "code", "random"} {
		for _, size := range []int{500, 1550, 4000, 65_000} {
			b.Run(fmt.Sprintf("%s/%d", kind, size), func(b *testing.B) { run(b, generateCommits(b, kind, size)) })
		}
	}
}

// BenchmarkCandidates compares the codecs of journal/compression.md.
func BenchmarkCandidates(b *testing.B) {
	forEachCorpus(b, func(b *testing.B, commits [][][]byte) {
		var contents [][]byte
		for _, messages := range commits {
			contents = append(contents, bytes.Join(messages, nil))
		}
		dictionary, contents := bytes.Join(contents[:64], nil)[:16<<10], contents[64:]
		buffer := make([]byte, 1<<20)
		for _, codec := range newCandidates(dictionary) {
			var compressed [][]byte
			size, compressedSize := 0, 0
			for _, content := range contents {
				compressed = append(compressed, bytes.Clone(codec.compress(buffer, content)))
				size, compressedSize = size+len(content), compressedSize+cmp.Or(len(compressed[len(compressed)-1]),
					len(content))
			}
			b.Run(codec.name+"/compress", func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					codec.compress(buffer, contents[index%len(contents)])
				}
				b.ReportMetric(float64(size)/float64(compressedSize), "ratio")
			})
			b.Run(codec.name+"/decompress", func(b *testing.B) {
				if compressedSize >= size {
					b.Skip("incompressible")
				}
				for index := 0; b.Loop(); index++ {
					length := len(contents[index%len(contents)])
					codec.decompress(buffer[:length:length], compressed[index%len(contents)])
				}
			})
		}
	})
}

func BenchmarkPayload(b *testing.B) {
	forEachCorpus(b, func(b *testing.B, commits [][][]byte) {
		var payloads [][]byte
		size, encodedSize := 0, 0
		for index, messages := range commits {
			payloads = append(payloads, Append(nil, messages))
			size, encodedSize = size+len(bytes.Join(messages, nil)), encodedSize+len(payloads[index])
		}
		b.Run("Append", func(b *testing.B) {
			var buffer []byte
			for index := 0; b.Loop(); index++ {
				buffer = Append(buffer[:0], commits[index%len(commits)])
			}
			b.ReportMetric(float64(size)/float64(encodedSize), "ratio")
		})
		b.Run("Inspect", func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if _, err := Inspect(payloads[index%len(payloads)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	})
}
