package payload

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/huff0"
	"pgregory.net/rapid"
)

// requireSameAsLibrary also requires that the decoder writes nothing outside the content.
func requireSameAsLibrary(t rapid.TB, body []byte, size int) (isValid bool) {
	guard := bytes.Repeat([]byte{0xa5}, 32)
	memory := bytes.Join([][]byte{guard, make([]byte, size), guard}, nil)
	content := memory[len(guard):][:size]
	err := getStaticDecoder().decode(content, body)
	if !bytes.HasPrefix(memory, guard) || !bytes.HasSuffix(memory, guard) {
		t.Fatalf("the decoder wrote outside the content of %d bytes", size)
	}
	if len(body) >= size { // parseHeader refuses this.
		return false
	}
	expected, expectedError := getStaticTable().Decoder().Decompress4X(make([]byte, 0, size), body)
	if (expectedError == nil && len(expected) == size) != (err == nil) || err == nil && !bytes.Equal(content, expected) {
		t.Fatalf("decoded %q with error %v, expected %q with error %v", content, err, expected, expectedError)
	}
	return err == nil
}

func TestStaticDecoderMatchesLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content := generateBytes(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(64, 5000).Draw(t, "size"), 256)
		for index, value := range content {
			if index%29 != 0 {
				content[index] = "e taoin s"[value%9]
			}
		}
		body := new(scratch).compressWithStaticTable(content)
		if !requireSameAsLibrary(t, body, len(content)) {
			t.Fatal("the decoder refused an undamaged body")
		}
		for range 50 {
			damaged := bytes.Clone(body[:len(body)-rapid.IntRange(0, 1).Draw(t, "cut")])
			damaged[rapid.IntRange(0, len(damaged)-1).Draw(t, "index")] ^= rapid.Byte().Draw(t, "mask")
			requireSameAsLibrary(t, damaged, len(content)+rapid.IntRange(-2, 2).Draw(t, "size change"))
		}
	})
}

func FuzzStaticDecoder(f *testing.F) {
	for _, count := range []int{3, 40} {
		content := bytes.Repeat([]byte("one line in a session "), count)
		f.Add(new(scratch).compressWithStaticTable(content), uint16(len(content)))
	}
	f.Fuzz(func(t *testing.T, body []byte, size uint16) { requireSameAsLibrary(t, body, int(size)) })
}

func BenchmarkStaticDecoder(b *testing.B) {
	var payloads []header
	for _, messages := range generateCommits(b, "prose", 1550) {
		if parsed, _ := parseHeader(Append(nil, messages)); parsed.codec == codecStaticHuffman {
			payloads = append(payloads, parsed)
		}
	}
	buffer := make([]byte, huff0.BlockSizeMax)
	for name, decompress := range map[string]func(buffer, body []byte) ([]byte, error){
		"library": getStaticTable().Decoder().Decompress4X, "static": decompressWithStaticTable,
	} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				parsed := &payloads[index%len(payloads)]
				if _, err := decompress(buffer[:0:parsed.size], parsed.body); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
