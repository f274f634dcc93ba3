package payload

import (
	"bytes"
	"testing"
)

// The seeds of FuzzDecode have one frame. This one has three, and compresses to a size that mutates well.
func FuzzDecodeFrames(f *testing.F) {
	f.Add(Append(nil, [][]byte{bytes.Repeat([]byte("ab"), 300<<10), []byte("last")}))
	f.Fuzz(func(t *testing.T, encoded []byte) { checkConsistency(t, encoded) })
}
