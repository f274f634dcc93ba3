package logentry

import "testing"

// countingLog has the same data in each entry.
type countingLog struct {
	EntryReader
	readCount int
}

func (l *countingLog) ReadEntry(uint64) ([]byte, error) {
	l.readCount++
	return []byte("abcdef"), nil
}

func TestPayloadsOfOneEntryShareOneRead(t *testing.T) {
	log := &countingLog{}
	reader := PayloadReader{Log: log}
	for entryIndex := uint64(1); entryIndex <= 2; entryIndex++ {
		for index, expected := range []string{"ab", "cd", "ef"} {
			if data, err := reader.ReadPayload(entryIndex, uint32(2*index), 2, false); string(data) != expected {
				t.Errorf("payload %d is %q with error %v, expected %q", index, data, err, expected)
			}
		}
	}
	if log.readCount != 2 {
		t.Errorf("two entries took %d reads", log.readCount)
	}
	if _, err := reader.ReadPayload(2, 5, 2, false); err == nil {
		t.Error("a read beyond the entry succeeded")
	}
}
