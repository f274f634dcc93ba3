package format

import (
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// IsInherited reports whether run needs an ancestor's index file or unencrypted objects. Those can hold
// what another descendant has removed, unlike the encrypted objects, which the descendants share.
func IsInherited(manifest *Manifest, run *formatpb.Run) bool {
	own := keyspace.GetRange(manifest)
	isForeign := func(writer *formatpb.PartitionRange) bool { return keyspace.GetRange(writer) != own }
	return keyspace.GetRange(run.File) != own || slices.ContainsFunc(run.DataRanges, isForeign)
}

// HasSessionIDs reports whether section keeps the session table of its flush in the bucket.
func HasSessionIDs(section *formatpb.DedupSection) bool { return !section.HasOwnFile }

// HasInheritedSessionIDs reports whether a section of manifest keeps a session table of an ancestor.
func HasInheritedSessionIDs(manifest *Manifest) bool {
	return slices.ContainsFunc(manifest.DedupSections, func(section *formatpb.DedupSection) bool {
		return HasSessionIDs(section) && keyspace.GetRange(section.File) != keyspace.GetRange(manifest)
	})
}

// GetOldestAncestor returns the range of the oldest ancestor from which manifest needs objects that can hold
// removed bytes, or else the range of manifest.
func GetOldestAncestor(manifest *Manifest) keyspace.Range {
	oldest := keyspace.GetRange(manifest)
	for _, run := range manifest.Runs {
		oldest = oldest.CoverRange(keyspace.GetRange(run.File))
		for _, writer := range run.DataRanges {
			oldest = oldest.CoverRange(keyspace.GetRange(writer))
		}
	}
	for _, section := range manifest.DedupSections {
		if HasSessionIDs(section) {
			oldest = oldest.CoverRange(keyspace.GetRange(section.File))
		}
	}
	for _, id := range ListDamagedSharedObjects(manifest) {
		oldest = oldest.CoverRange(id.Range)
	}
	return oldest
}

// HasAncestorObjects reports whether manifest needs, or has yet to delete, objects of an ancestor. They
// can hold messages and session IDs that another descendant has removed.
func HasAncestorObjects(manifest *Manifest) bool {
	hasForeignKey := func(batch *formatpb.DeleteBatch) bool {
		ownRange := keyspace.GetRange(manifest).String()
		return slices.ContainsFunc(batch.Keys, func(key string) bool { return !strings.Contains(key, ownRange) })
	}
	return slices.ContainsFunc(manifest.Runs, func(run *formatpb.Run) bool { return IsInherited(manifest, run) }) ||
		len(ListDamagedSharedObjects(manifest)) > 0 ||
		HasInheritedSessionIDs(manifest) || slices.ContainsFunc(manifest.DeleteList, hasForeignKey)
}
