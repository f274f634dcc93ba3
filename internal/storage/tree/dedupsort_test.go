package tree

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestRadixSortOrdersRecordsAndLosesNone(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, count := range []int{0, 1, maxComparisonSortLength + 1, 30_000} {
		for _, commonPrefixLength := range []int{0, 9, 15, 16} {
			records := make([]format.DedupRecord, count)
			for index := range records {
				_, _ = random.Read(records[index].Key[commonPrefixLength:])
				records[index].Version = uint64(index)
			}
			sorted := slices.Clone(records)
			SortDedupRecords(sorted, 0, nil)
			isSorted := slices.IsSortedFunc(sorted, func(a, b format.DedupRecord) int {
				return bytes.Compare(a.Key[:], b.Key[:])
			})
			restored := make([]format.DedupRecord, count)
			for _, record := range sorted {
				restored[record.Version] = record
			}
			if !isSorted || !slices.Equal(restored, records) {
				t.Errorf("%d records with %d equal key bytes are unsorted or changed", count, commonPrefixLength)
			}
		}
	}
}
