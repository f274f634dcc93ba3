package tree

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxComparisonSortLength bounds the records that are sorted without a pause.
const maxComparisonSortLength = 48

// SortDedupRecords sorts records, whose keys are equal in their first depth bytes, in place. The keys are
// hashes, so a radix sort needs two passes where a comparison sort needs 16.
func SortDedupRecords(records []format.DedupRecord, depth int, pacer *pacing.Pacer) {
	if len(records) <= maxComparisonSortLength || depth == len(records[0].Key) {
		slices.SortFunc(records, compareDedupRecords)
		return
	}
	start := 0
	for _, end := range groupByKeyByte(records, depth, pacer) {
		if end-start > 1 {
			SortDedupRecords(records[start:end], depth+1, pacer)
		}
		start = end
	}
}

func compareDedupRecords(a, b format.DedupRecord) int {
	if order := cmp.Compare(format.GetDedupHash(&a.Key), format.GetDedupHash(&b.Key)); order != 0 {
		return order
	}
	return bytes.Compare(a.Key[:], b.Key[:])
}

// groupByKeyByte orders records by the byte of their keys at depth, and returns the end of each group.
func groupByKeyByte(records []format.DedupRecord, depth int, pacer *pacing.Pacer) (ends [256]int) {
	for index := range records {
		ends[records[index].Key[depth]]++
	}
	var nextIndexes [256]int
	for group := 1; group < len(ends); group++ {
		nextIndexes[group] = ends[group-1]
		ends[group] += ends[group-1]
	}
	for group, end := range ends {
		for nextIndexes[group] < end {
			current := &records[nextIndexes[group]]
			targetIndex := &nextIndexes[current.Key[depth]]
			*current, records[*targetIndex] = records[*targetIndex], *current
			*targetIndex++
			pacer.CountBytes(comparisonCost)
		}
	}
	return ends
}
