package format

import (
	"bytes"
	"errors"
	"testing"

	"pgregory.net/rapid"
)

func TestExtensionsBehaveLikeAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var extensions, ascending Extensions
		tags, expected := []ExtensionTag{0, 1, 2, 200, 255}, map[ExtensionTag]string{}
		for index, tag := range rapid.SliceOf(rapid.SampledFrom(tags)).Draw(t, "tags") {
			size := rapid.SampledFrom([]int{0, 1, 9, MaxExtensionSize}).Draw(t, "size")
			expected[tag] = string(bytes.Repeat([]byte{byte(index)}, size))
			extensions = extensions.WithValue(tag, expected[tag])
		}
		for _, tag := range tags {
			if actual := extensions.GetValue(tag); actual != expected[tag] {
				t.Fatalf("tag %d has the value %q, expected %q", tag, actual, expected[tag])
			}
			ascending = ascending.WithValue(tag, expected[tag])
		}
		if !extensions.IsValid() || extensions != ascending {
			t.Fatalf("the encoding is %q, expected the valid %q", extensions, ascending)
		}
	})
}

func TestHeadWithExtensionsHasTheDocumentedLayout(t *testing.T) {
	head := Head{Version: 3, Metadata: "m", Extensions: Extensions("").WithValue(7, "bc").WithValue(1, "a")}
	const expected = "\x0c\x03\x03\x00\x00\x00" + "\x01m" + "\x07" + "\x01\x01a" + "\x07\x02bc"
	if actual := AppendSessionEntry(nil, head, nil); string(actual) != expected {
		t.Errorf("the entry is %q, expected %q", actual, expected)
	}
}

func FuzzExtensions(f *testing.F) {
	for _, data := range []string{
		"", "\x01", "\x01\x00", "\x01\x02a", "\x01\x01a\x01\x01b", "\x02\x01a\x01\x01b", "\x01\x01a\xff\x02bc",
	} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data string) {
		head, err := DecodeHead(AppendSessionEntry(nil, Head{Extensions: Extensions(data)}, nil))
		if errors.Is(err, ErrCorrupt) {
			return
		}
		var rebuilt Extensions
		for tag := range 256 {
			rebuilt = rebuilt.WithValue(ExtensionTag(tag), head.Extensions.GetValue(ExtensionTag(tag)))
		}
		if err != nil || string(rebuilt) != data {
			t.Fatalf("the values of %q have the encoding %q; error: %v", data, rebuilt, err)
		}
	})
}
