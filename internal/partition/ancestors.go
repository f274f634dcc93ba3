package partition

import (
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// describeAncestors returns Report.HasAncestorObjects and Report.OldestAncestor.
func (p *partition) describeAncestors() (hasObjects bool, oldest *keyspace.Range) {
	var maintainer *compaction.Maintainer
	if p.flusher != nil {
		maintainer = p.flusher.maintenance.maintainer.Load()
	}
	hasObjects = format.HasAncestorObjects(p.manifest) || format.HasAncestorObjects(p.published) ||
		p.manifest.Depth > 0 && maintainer.IsAncestorCollectionLate()
	uncollected, isKnown := maintainer.GetOldestAncestor()
	if !hasObjects || !isKnown {
		return hasObjects, nil
	}
	// No later manifest needs an older ancestor than the published one.
	return true, new(uncollected.CoverRange(format.GetOldestAncestor(p.published)))
}
