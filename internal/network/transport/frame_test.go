package transport

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"testing"

	"pgregory.net/rapid"
)

type rawMessage []byte

func (m rawMessage) SizeVT() int                                       { return len(m) }
func (m rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }

func TestCorruptStreamYieldsOnlyAPrefixOfTheMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		messages := rapid.SliceOfN(rapid.SliceOf(rapid.Byte()), 1, 8).Draw(t, "messages")
		var stream []byte
		for _, message := range messages {
			stream, _ = appendFrame(stream, rawMessage(message), len(message))
		}
		mask := rapid.Byte().Draw(t, "mask")
		stream[rapid.IntRange(0, len(stream)-1).Draw(t, "offset")] ^= mask
		reader, count := frameReader{source: bytes.NewReader(stream)}, 0
		for message, err := reader.readMessage(); err == nil; message, err = reader.readMessage() {
			if !bytes.Equal(message, messages[count]) {
				t.Fatalf("message %d is %x, expected %x", count, message, messages[count])
			}
			count++
		}
		if (count == len(messages)) != (mask == 0) {
			t.Fatalf("read %d of %d messages with mask %d", count, len(messages), mask)
		}
	})
}

func TestLengthAloneCausesNoLargeAllocation(t *testing.T) {
	for _, size := range []uint64{MaxMessageSize, MaxMessageSize + 1, 1<<32 - 1} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reader := frameReader{source: bytes.NewReader(binary.LittleEndian.AppendUint64(nil, size))}
		_, err := reader.readMessage()
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > 2*maxInitialAllocation {
			t.Errorf("length %d: error %v after allocating %d bytes", size, err, allocated)
		}
	}
}

func FuzzReadMessage(f *testing.F) {
	frame, _ := appendFrame(nil, rawMessage("message"), 7)
	f.Add(frame)
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := frameReader{source: bytes.NewReader(stream)}
		if message, err := reader.readMessage(); err == nil {
			if frame, _ := appendFrame(nil, rawMessage(message), len(message)); !bytes.HasPrefix(stream, frame) {
				t.Fatalf("message %x does not encode to the start of the stream", message)
			}
		}
	})
}
