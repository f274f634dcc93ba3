package format

import (
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// ListUnconfirmedReplacements returns the output of each compaction whose inputs are still kept for manifest, oldest
// first. Each element names its writer, so that a successor of the partition can inherit it.
func ListUnconfirmedReplacements(manifest *Manifest) []*formatpb.Replacements {
	unconfirmed := slices.Clone(manifest.InheritedReplacements)
	for _, batch := range manifest.DeleteList {
		if written := batch.Replacements.CloneVT(); written != nil {
			if written.Writer == nil {
				SetReplacementWriter(written, manifest)
			}
			unconfirmed = append(unconfirmed, written)
		}
	}
	return unconfirmed
}

// SetReplacementWriter records that the partition of manifest has written the objects of written.
func SetReplacementWriter(written *formatpb.Replacements, manifest *Manifest) {
	written.Writer = &formatpb.PartitionRange{FirstHash: manifest.FirstHash, LastHash: manifest.LastHash}
	written.Generation = manifest.Generation
}

// ContainsReplacement reports whether written, which names its writer, has the data object or index file id.
func ContainsReplacement(written *formatpb.Replacements, id ObjectID) bool {
	if id.Term != written.Term || id.Generation != written.Generation || id.Range != keyspace.GetRange(written.Writer) {
		return false
	}
	_, hasSequence := slices.BinarySearch(written.Sequences, id.Sequence)
	return hasSequence
}

// PrecedesReplacements reports whether the index file was started before the objects of written, and so lists none.
func PrecedesReplacements(file ObjectID, written *formatpb.Replacements) bool {
	switch writer := keyspace.GetRange(written.Writer); {
	case len(written.Sequences) == 0:
		return true
	case file.Generation != written.Generation:
		return file.Generation < written.Generation
	case file.Range != writer:
		return !writer.ContainsRange(file.Range)
	}
	start := &formatpb.KeyPosition{Term: written.Term, Sequence: written.Sequences[0]}
	return ComparePositions(file.GetPosition(), start) < 0
}
