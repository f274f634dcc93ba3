package tree

import (
	"context"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// needsDedupSection is also true without records if the section must record a delete.
func (input *FlushInput) needsDedupSection() bool {
	return len(input.Dedup) > 0 || input.OldestDeleteTime != 0
}

// writeDedupFile uploads a deduplication section as an index file of its own.
func (s *IndexStore) writeDedupFile(ctx context.Context, job *Job, input *FlushInput) (*formatpb.DedupSection, error) {
	w := s.newRunWriter(ctx, job, writerOptions{})
	defer w.close()
	section := w.writeDedupSection(input)
	var err error
	section.File, err = w.finishFile()
	return section, err
}

// writeDedupSection returns the section without its File.
func (w *runWriter) writeDedupSection(input *FlushInput) *formatpb.DedupSection {
	return &formatpb.DedupSection{
		Records: w.writeDedupTable(input), MaxCommitIdTime: input.MaxCommitIDTime,
		HasOpaqueCommitIds: input.HasOpaqueCommitIDs, HasOwnFile: input.HasOwnDedupFile,
		OldestDeleteTime: new(input.OldestDeleteTime), CommitIdTimeGaps: input.CommitIDTimeGaps,
	}
}

func (w *runWriter) writeDedupTable(input *FlushInput) *formatpb.IndexTable {
	records := input.Dedup
	SortDedupRecords(records, 0, w.pacer)
	table := format.NewTableWriter(w.file, int64(len(records)))
	if input.HasOpaqueCommitIDs {
		// Each such commit tests over 100 sections, and a false positive reads the disk.
		table.DoubleFilterSize()
	}
	for index := range records {
		record := &records[index]
		w.value = format.AppendDedupValue(w.value[:0], *record)
		table.AddEntry(record.Key[:], w.value, format.GetDedupHash(&record.Key))
		w.pacer.CountBytes(entryCost)
	}
	return table.Finish()
}

// RelocateSections copies each selected deduplication section to a file of its own, and returns the
// edit that installs the copies.
func (t *Tree) RelocateSections(ctx context.Context, job *Job, indexes []int) (*formatpb.Edit, error) {
	edit := job.newEdit()
	for _, index := range indexes {
		source := t.manifest.DedupSections[index]
		records, err := readDedupRecords(newScanReader(t.dedupReaders[index].(cachedReader)), source)
		if err != nil {
			return nil, err
		}
		section, err := t.store.writeDedupFile(ctx, job, &FlushInput{
			Dedup: records, MaxCommitIDTime: source.MaxCommitIdTime, HasOpaqueCommitIDs: source.HasOpaqueCommitIds,
			HasOwnDedupFile: true, OldestDeleteTime: source.GetOldestDeleteTime(),
			CommitIDTimeGaps: source.CommitIdTimeGaps,
		})
		if err != nil {
			return nil, err
		}
		edit.Relocations = append(edit.Relocations, &formatpb.DedupRelocation{Source: source.File, Section: section})
	}
	return edit, nil
}

func readDedupRecords(content format.ContentReader, section *formatpb.DedupSection) ([]format.DedupRecord, error) {
	var records []format.DedupRecord
	var cursor format.Cursor
	cursor.Reset(content, section.File, section.Records)
	for isValid := cursor.Seek(nil); isValid; isValid = cursor.Next() {
		var key [16]byte
		copy(key[:], cursor.Key)
		record, err := format.DecodeDedupValue(key, cursor.Value)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, cursor.Err
}
