package bench

import (
	"bytes"
	"fmt"
)

const minDeltaSize, maxDeltaSize = 5, 200

// deltaCodec defines each turn's deltas: consecutive parts of the corpus in quotes. Those of text are JSON strings.
type deltaCodec struct {
	corpus []byte
	sizes  *quantileTable
}

// deltaSequence is a position in the deltas of one turn.
type deltaSequence struct {
	codec       *deltaCodec
	sessionHash uint64
	nextIndex   uint64
	offset      int
}

func (c *deltaCodec) startSequence(sessionHash uint64) deltaSequence {
	offset := sessionHash % (corpusSize - maxDeltaCount*maxDeltaSize)
	return deltaSequence{codec: c, sessionHash: sessionHash, offset: int(offset)}
}

// appendDelta appends the next delta to destination.
func (s *deltaSequence) appendDelta(destination []byte) []byte {
	size := s.codec.sizes.drawValue(mixHash(s.sessionHash, s.nextIndex)) - len(`""`)
	content := s.codec.corpus[s.offset:][:size]
	s.nextIndex, s.offset = s.nextIndex+1, s.offset+size
	return append(append(append(destination, '"'), content...), '"')
}

// verifyDeltas advances past deltas. It fails unless they are the next ones of the sentCount that were sent.
func (s *deltaSequence) verifyDeltas(firstIndex uint64, deltas [][]byte, sentCount uint64) error {
	if firstIndex != s.nextIndex {
		return fmt.Errorf("a page starts at index %d; expected %d", firstIndex, s.nextIndex)
	}
	if endIndex := firstIndex + uint64(len(deltas)); endIndex > sentCount {
		return fmt.Errorf("a page ends at index %d, but only %d deltas were sent", endIndex, sentCount)
	}
	var buffer [maxDeltaSize]byte
	for _, delta := range deltas {
		if expected := s.appendDelta(buffer[:0]); !bytes.Equal(delta, expected) {
			return fmt.Errorf("delta %d is %q; expected %q", s.nextIndex-1, delta, string(expected))
		}
	}
	return nil
}
