package payload

import (
	"bytes"
	"testing"
)

func TestSliceMessagesKeepsExactlyTheRange(t *testing.T) {
	for _, repeatCount := range []int{1, 100, frameSize} {
		messages := [][]byte{[]byte("the first message"), {}, bytes.Repeat([]byte("a line of text "), repeatCount), {1}}
		for _, encoded := range [][]byte{Append(nil, messages), AppendUncompressed(nil, messages)} {
			for end := range len(messages) + 1 {
				for start := range end {
					actual, err := SliceMessages(encoded, start, end)
					if err != nil || !bytes.Equal(actual, AppendUncompressed(nil, messages[start:end])) {
						t.Errorf("codec %d: the messages [%d, %d) differ; error: %v", encoded[0], start, end, err)
					}
				}
			}
			if _, err := SliceMessages(encoded, 0, len(messages)+1); err == nil {
				t.Error("a range beyond the last message was accepted")
			}
		}
	}
}
