package payload

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

const sampleText = `{"role":"user","content":"Please summarize the three open incidents and name their owners."}`

// generateBytes returns size bytes drawn uniformly from symbolCount values.
func generateBytes(seed uint64, size, symbolCount int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.IntN(symbolCount))
	}
	return data
}

func drawMessages(t *rapid.T) [][]byte {
	symbolCount := rapid.SampledFrom([]int{1, 2, 20, 100, 256}).Draw(t, "symbolCount")
	var messages [][]byte
	for _, size := range rapid.SliceOfN(rapid.IntRange(0, 3000), 0, 8).Draw(t, "sizes") {
		if rapid.Bool().Draw(t, "isText") {
			messages = append(messages, []byte(strings.Repeat(sampleText, 20)[:size/3]))
		} else {
			messages = append(messages, generateBytes(uint64(size), size, symbolCount))
		}
	}
	return messages
}

func encodeUncompressed(messages [][]byte) []byte {
	encoded := binary.AppendUvarint([]byte{codecUncompressed}, uint64(len(messages)))
	for _, message := range messages {
		encoded = binary.AppendUvarint(encoded, uint64(len(message)))
	}
	return append(encoded, bytes.Join(messages, nil)...)
}

// checkConsistency requires that all three decoders agree on arbitrary input.
func checkConsistency(t rapid.TB, encoded []byte) {
	messages, decodeError := Decode(encoded)
	summary, inspectError := Inspect(encoded)
	if (decodeError == nil) != (inspectError == nil) {
		t.Fatalf("Decode error = %v, Inspect error = %v", decodeError, inspectError)
	}
	if decodeError != nil {
		return
	}
	expected, err := Inspect(encodeUncompressed(messages))
	size, _ := GetDecodedSize(encoded)
	if err != nil || summary != expected || size != expected.Size || summary.MessageCount != len(messages) {
		t.Fatalf("summary = %+v, size = %d, expected %+v (error %v)", summary, size, expected, err)
	}
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		messages := drawMessages(t)
		encoded := Append(nil, messages)
		decoded, err := Decode(encoded)
		if err != nil || !slices.EqualFunc(decoded, messages, bytes.Equal) {
			t.Fatalf("decoded messages differ (error %v)", err)
		}
		if !bytes.Equal(Append([]byte{7}, messages), append([]byte{7}, encoded...)) {
			t.Fatal("a second Append gave other bytes")
		}
		checkConsistency(t, encoded)
	})
}

func TestCorruptInput(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		encoded := Append(nil, drawMessages(t))
		index := rapid.IntRange(0, len(encoded)-1).Draw(t, "index")
		_, err := Decode(encoded[:index])
		if err == nil && encoded[0] != codecHuffman && encoded[0] != codecStaticHuffman {
			t.Fatalf("a payload truncated to %d of %d bytes was accepted", index, len(encoded))
		}
		checkConsistency(t, encoded[:index])
		encoded[index] ^= rapid.ByteRange(1, 255).Draw(t, "mask")
		checkConsistency(t, encoded)
	})
}

func TestCodecSelection(t *testing.T) {
	for _, test := range []struct {
		size, symbolCount int
		expected          byte
	}{
		{50, 20, codecUncompressed}, {1500, 20, codecHuffman}, {1500, 256, codecUncompressed},
		{4000, 20, codecHuffman}, {4000, 1, codecZstandard}, {4000, 256, codecUncompressed},
		{100_000, 20, codecZstandard}, {100_000, 256, codecUncompressed}, {MaxSize, 1, codecZstandard},
	} {
		encoded := Append(nil, [][]byte{generateBytes(1, test.size, test.symbolCount)})
		if summary, err := Inspect(encoded); encoded[0] != test.expected || err != nil || summary.Size != test.size {
			t.Errorf("%+v: codec = %d, summary = %+v, error = %v", test, encoded[0], summary, err)
		}
	}
}

// TestStaticTableIsUnchanged decodes a stored payload.
func TestStaticTableIsUnchanged(t *testing.T) {
	stored, _ := hex.DecodeString(
		"040194022a002c002900edb35721e8167e95e2abcad7d7d7571f40d9a6a99ad7d934a2b130ab577b" +
			"d9ad67499dd5c22c8d2c974afafaea0328db3455f33a9b46341666f56a2fbbf52ca9b35a98a591e5" +
			"525959962975397c09f5f5756a7b6803bddacb6e3d4beaac16666964b9545696654a5d0e5f427d7d" +
			"9dda1edaf6d9ab10740bbf4af155e5eb072bcb32a52e872fa1bebe4e6d0f6dfbec5508ba855fa5f8" +
			"aaf2f5f5f5d50750b669aae675368d682ccc0a")
	expected := []byte(strings.Repeat(sampleText, 3))
	messages, err := Decode(stored)
	if err != nil || stored[0] != codecStaticHuffman || !bytes.Equal(messages[0], expected) {
		t.Fatalf("messages = %q, error %v; the current encoding is %x", messages, err, Append(nil, [][]byte{expected}))
	}
}

func TestLimits(t *testing.T) {
	if _, err := Decode(Append(nil, make([][]byte, MaxMessageCount))); err != nil {
		t.Error(err)
	}
	for _, messages := range [][][]byte{make([][]byte, MaxMessageCount+1), {make([]byte, MaxSize), {0}}} {
		if _, err := Decode(Append(nil, messages)); !errors.Is(err, ErrTooLarge) {
			t.Errorf("%d messages: error = %v, expected ErrTooLarge", len(messages), err)
		}
	}
}

func TestHashCoversBoundaries(t *testing.T) {
	first, _ := Inspect(Append(nil, [][]byte{[]byte("ab"), []byte("c")}))
	second, _ := Inspect(Append(nil, [][]byte{[]byte("a"), []byte("bc")}))
	if first.Hash == second.Hash {
		t.Error("different message boundaries gave the same hash")
	}
}

func FuzzDecode(f *testing.F) {
	for _, size := range []int{10, 1000, 5000} {
		f.Add(Append(nil, [][]byte{generateBytes(1, size, 8), nil}))
	}
	f.Add(Append(nil, [][]byte{[]byte(strings.Repeat(sampleText, 12))}))
	f.Fuzz(func(t *testing.T, encoded []byte) { checkConsistency(t, encoded) })
}
