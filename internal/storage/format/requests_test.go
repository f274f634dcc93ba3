package format

import (
	"slices"
	"testing"
)

func FuzzDecodeRequests(f *testing.F) {
	f.Add(AppendRequests(nil, []Request{{Digest: 1, Messages: AllIndexes}, {Digest: 2, RemovalTime: 1 << 50}}))
	f.Add(AppendRemoval(nil, Removal{Time: 1 << 50, Kept: IndexRange{2, 9}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		var expected, actual []Request
		_ = DecodeRequests(value, func(r Request) { expected = append(expected, r) }) // A valid prefix also counts.
		err := DecodeRequests(AppendRequests(nil, expected), func(r Request) { actual = append(actual, r) })
		isEqual := func(a, b Request) bool {
			return a.Digest == b.Digest && a.Messages == b.Messages && a.RemovalTime >= b.RemovalTime
		}
		if err != nil || !slices.EqualFunc(actual, expected, isEqual) {
			t.Fatalf("the requests are %v, expected %v: %v", actual, expected, err)
		}
		if removal, err := DecodeRemoval(value); err == nil && removal.Time != 0 {
			if decoded, err := DecodeRemoval(AppendRemoval(nil, removal)); decoded != removal {
				t.Fatalf("the removal is %v, expected %v: %v", decoded, removal, err)
			}
		}
	})
}
