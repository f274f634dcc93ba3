package compaction

import (
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A full index refuses the commits whose flushes would start expiries and merges. While it is full, sections therefore
// expire without a flush, removals are due after idleTimeout, and runs leave the files of expired sections.

func (o *Options) isIndexFull() bool { return o.IsIndexFull != nil && o.IsIndexFull() }

// planSectionRemoval rewrites the oldest run that shares its index file with an expired deduplication section.
func planSectionRemoval(manifest *format.Manifest) (plan, bool) {
	index := slices.IndexFunc(manifest.Runs, func(run *formatpb.Run) bool {
		sharesFile := func(section *formatpb.DedupSection) bool {
			return format.GetFileID(section.File) == format.GetFileID(run.File)
		}
		hasSection := run.File.Size > format.GetRunIndexSize(run)+format.PageSize
		return hasSection && !slices.ContainsFunc(manifest.DedupSections, sharesFile)
	})
	return plan{start: index, end: index + 1}, index >= 0
}
