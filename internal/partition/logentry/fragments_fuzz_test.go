package logentry

import (
	"encoding/binary"
	"testing"
)

func FuzzFragmentList(f *testing.F) {
	const lowIndex, sealIndex, highIndex = 10, 15, 20
	f.Add(FragmentList{PayloadSize: 8, Indexes: []uint64{11, 19}}.Encode())
	f.Fuzz(func(t *testing.T, encodedList []byte) {
		hasReadSeal := false
		joined, err := JoinFragments(encodedList, lowIndex, highIndex, func(index uint64) ([]byte, error) {
			if index <= lowIndex || index >= highIndex {
				t.Fatalf("read of log index %d, expected one between %d and %d", index, lowIndex, highIndex)
			}
			if index == sealIndex {
				hasReadSeal = true
				return AppendHeader(nil, Seal), nil
			}
			return append(AppendHeader(nil, Fragment), "data"...), nil
		})
		if size, _ := binary.Uvarint(encodedList); err == nil && (hasReadSeal || uint64(len(joined)) != size) {
			t.Fatalf("accepted %d bytes for a list of size %d; a seal was read: %t", len(joined), size, hasReadSeal)
		}
	})
}
