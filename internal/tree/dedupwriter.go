package tree

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/format/formatpb"
)

// needsDedupSection is also true without records if the section must record a delete.
func (input *FlushInput) needsDedupSection() bool {
	return len(input.Dedup) > 0 || input.OldestDeleteTime != 0
}

// writeDedupFile uploads a deduplication section as an index file of its own.
func (s *Store) writeDedupFile(ctx context.Context, job *Job, input *FlushInput) (*formatpb.DedupSection, error) {
	w := s.newRunWriter(ctx, job, 0, 0)
	defer w.close()
	section := w.writeDedupSection(input)
	var err error
	section.File, err = w.finishFile()
	return section, err
}

// writeDedupSection returns the section without its File.
func (w *runWriter) writeDedupSection(input *FlushInput) *formatpb.DedupSection {
	return &formatpb.DedupSection{
		Records: w.writeDedupTable(input.Dedup), MaxCommitIdTime: input.MaxCommitIDTime,
		HasOpaqueCommitIds: input.HasOpaqueCommitIDs, HasOwnFile: input.HasOwnDedupFile,
		OldestDeleteTime: new(input.OldestDeleteTime),
	}
}

func (w *runWriter) writeDedupTable(records []format.DedupRecord) *formatpb.IndexTable {
	slices.SortFunc(records, func(a, b format.DedupRecord) int {
		w.countWork(comparisonCost)
		if order := cmp.Compare(format.GetDedupHash(&a.Key), format.GetDedupHash(&b.Key)); order != 0 {
			return order
		}
		return bytes.Compare(a.Key[:], b.Key[:])
	})
	table := format.NewTableWriter(w.file, int64(len(records)))
	for index := range records {
		record := &records[index]
		w.value = format.AppendDedupValue(w.value[:0], *record)
		table.AddEntry(record.Key[:], w.value, format.GetDedupHash(&record.Key))
		w.countWork(entryCost)
	}
	return table.Finish()
}
