package compaction

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// maxErasedObjectCount bounds the objects that one job rewrites for an erasure or for their space.
	maxErasedObjectCount = 1024
	// segmentsPerObject converts a limit of objects to one of segments.
	segmentsPerObject = 16
)

func (p plan) getSegmentLimit() int {
	return segmentsPerObject * cmp.Or(p.objectLimit, maxErasedObjectCount)
}

// selectRewrittenObjects takes, for an erasure, the objects with readable garbage. It continues with the
// sparse ones, and spends the runs' credit on the smallest others, which hold the shortest extents. Every
// merge tries the damaged objects again, outside all limits, so that they never displace others.
func selectRewrittenObjects(
	manifest *format.Manifest, selected plan, tables [][]format.Object,
) map[format.ObjectID]bool {
	var credit int64
	rewritten := map[format.ObjectID]bool{}
	for _, run := range manifest.Runs[selected.start:selected.end] {
		credit += max(0, run.RewriteCredit) - format.GetRunIndexSize(run)
		for _, quarantined := range run.QuarantinedObjects {
			id, _, _ := format.ParseObjectKey(quarantined.Key)
			rewritten[id] = true
		}
		for _, id := range selected.findings.Rewrites[format.GetFileID(run.File)] {
			rewritten[id] = true
		}
	}
	var erased, sparse, others []*format.Object
	for _, table := range tables {
		for index := range table {
			object := &table[index]
			isInherited := object.ID.Range != format.GetRange(manifest)
			switch {
			case rewritten[object.ID]:
			case selected.isErasure && (object.HasGarbage || isInherited && !object.IsEncrypted):
				erased = append(erased, object)
			case selected.isIndexOnly:
			case object.IsSparse:
				sparse = append(sparse, object)
			case len(tables) > 1 && object.Size <= credit:
				others = append(others, object)
			}
		}
	}
	objects := slices.Concat(erased, sparse)
	objects = objects[:min(len(objects), maxErasedObjectCount)]
	slices.SortStableFunc(others, func(a, b *format.Object) int { return cmp.Compare(a.Size, b.Size) })
	for _, object := range others {
		if credit -= object.Size; credit >= 0 {
			objects = append(objects, object)
		}
	}
	for _, object := range objects[:min(len(objects), cmp.Or(selected.objectLimit, len(objects)))] {
		rewritten[object.ID] = true
	}
	return rewritten
}
