package format

import (
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// applyRelocations replaces deduplication sections with their copies. Once no section has session IDs,
// the pending deletes pass to batch.
func applyRelocations(manifest *Manifest, relocations []*formatpb.DedupRelocation, batch *formatpb.DeleteBatch) error {
	sections := manifest.DedupSections
	for _, relocation := range relocations {
		sourceID := GetFileID(relocation.Source)
		index := slices.IndexFunc(sections, func(section *formatpb.DedupSection) bool {
			return GetFileID(section.File) == sourceID
		})
		if index < 0 || relocation.Section == nil {
			return fmt.Errorf("the deduplication section of %s has left the manifest", sourceID.GetIndexKey(0))
		}
		sections[index] = relocation.Section
	}
	if slices.ContainsFunc(sections, HasSessionIDs) {
		return nil
	}
	for index, section := range sections {
		if section.GetOldestDeleteTime() != 0 {
			batch.OldestRemovalTime = GetOlderTime(batch.OldestRemovalTime, section.GetOldestDeleteTime())
			sections[index] = section.CloneVT()
			*sections[index].OldestDeleteTime = 0
		}
	}
	return nil
}
