package payload

import (
	"bytes"
	"strings"
	"testing"

	"github.com/klauspost/compress/huff0"
	"pgregory.net/rapid"
)

func newLibraryEncoder() *huff0.Scratch {
	encoder := &huff0.Scratch{Reuse: huff0.ReusePolicyMust, WantLogLess: 2}
	encoder.TransferCTable(getStaticTable())
	return encoder
}

func TestStaticEncoderEqualsTheLibrary(t *testing.T) {
	text := []byte(strings.Repeat(sampleText, maxSampledSize/len(sampleText)+1))
	check := func(t rapid.TB, content []byte) {
		expected, _, _ := huff0.Compress4X(content, newLibraryEncoder())
		if actual := new(scratch).compressWithStaticTable(content); !bytes.Equal(actual, expected) {
			t.Fatalf("the encoding of %q is %x; expected %x", content, actual, expected)
		}
	}
	for value := range 256 {
		check(t, append(bytes.Repeat([]byte{byte(value)}, 9), text[:minCompressionSize+value]...))
	}
	check(t, generateBytes(1, maxSampledSize, 32)) // Each of these values has the longest code.
	rapid.Check(t, func(t *rapid.T) {
		content := bytes.Clone(text[:rapid.IntRange(minCompressionSize, maxSampledSize).Draw(t, "size")])
		copy(content[rapid.IntRange(0, len(content)).Draw(t, "offset"):],
			generateBytes(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(0, len(content)/2).Draw(t, "count"), 256))
		check(t, content)
	})
}

func BenchmarkStaticEncoder(b *testing.B) {
	content := []byte(strings.Repeat(sampleText, 17))
	b.Run("own", func(b *testing.B) {
		for encoder := new(scratch); b.Loop(); {
			encoder.compressWithStaticTable(content)
		}
	})
	b.Run("library", func(b *testing.B) {
		for encoder := newLibraryEncoder(); b.Loop(); {
			_, _, _ = huff0.Compress4X(content, encoder)
		}
	})
}
