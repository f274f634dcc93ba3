package partition

import (
	"encoding/binary"
	"testing"
)

func FuzzFragmentList(f *testing.F) {
	const lowIndex, sealIndex, highIndex = 10, 15, 20
	f.Add(fragmentList{payloadSize: 8, indexes: []uint64{11, 19}}.encode())
	f.Fuzz(func(t *testing.T, encodedList []byte) {
		hasReadSeal := false
		joined, err := joinFragments(encodedList, lowIndex, highIndex, func(index uint64) ([]byte, error) {
			if index <= lowIndex || index >= highIndex {
				t.Fatalf("read of log index %d, expected one between %d and %d", index, lowIndex, highIndex)
			}
			if index == sealIndex {
				hasReadSeal = true
				return appendEntryHeader(nil, sealEntry), nil
			}
			return append(appendEntryHeader(nil, fragmentEntry), "data"...), nil
		})
		if size, _ := binary.Uvarint(encodedList); err == nil && (hasReadSeal || uint64(len(joined)) != size) {
			t.Fatalf("accepted %d bytes for a list of size %d; a seal was read: %t", len(joined), size, hasReadSeal)
		}
	})
}
