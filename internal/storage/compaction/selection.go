package compaction

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// rewriteFactor bounds the bytes that a merge copies with its credit, per byte that it adds to a run.
	rewriteFactor = 2
	// segmentsPerObject converts a limit of objects to one of segments.
	segmentsPerObject = 16
)

func (p plan) getSegmentLimit() int {
	return segmentsPerObject * cmp.Or(p.objectLimit, maxErasedObjectCount)
}

// getAddedBytes returns the size of the objects in tables, without the largest set that a merge has already
// written. Copying that set shortens no read if the other runs add little, as a run of tombstones does. For an
// erasure, only flushed objects count, so that its cost does not depend on the data that was merged before.
func getAddedBytes(tables [][]format.Object, isErasure bool) int64 {
	var flushedSize, totalMergedSize, largestMergedSize int64
	for _, table := range tables {
		var mergedSize int64
		for _, object := range table {
			if object.IsEncrypted {
				mergedSize += object.Size
			} else {
				flushedSize += object.Size
			}
		}
		totalMergedSize += mergedSize
		largestMergedSize = max(largestMergedSize, mergedSize)
	}
	if isErasure {
		return flushedSize
	}
	return flushedSize + totalMergedSize - largestMergedSize
}

// selectRewrittenObjects takes, for an erasure, the objects with readable garbage. It continues with the
// sparse ones, and spends the runs' credit on the others: first the unencrypted ones, which an erasure would
// have to copy, and in each group the smallest, which hold the shortest extents. Every merge tries the
// damaged objects again, outside all limits, so that they never displace others.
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
	credit = min(credit, rewriteFactor*getAddedBytes(tables, selected.isErasure))
	var erased, sparse, flushed, merged []*format.Object
	for _, table := range tables {
		for index := range table {
			object := &table[index]
			isInherited := object.ID.Range != keyspace.GetRange(manifest)
			switch {
			case rewritten[object.ID]:
			case selected.isErasure && (object.HasGarbage || isInherited && !object.IsEncrypted):
				erased = append(erased, object)
			case selected.isIndexOnly:
			case object.IsSparse:
				sparse = append(sparse, object)
			case object.Size > credit:
			case object.IsEncrypted:
				merged = append(merged, object)
			default:
				flushed = append(flushed, object)
			}
		}
	}
	objects := slices.Concat(erased, sparse)
	objects = objects[:min(len(objects), maxErasedObjectCount)]
	compareSizes := func(a, b *format.Object) int { return cmp.Compare(a.Size, b.Size) }
	slices.SortStableFunc(flushed, compareSizes)
	slices.SortStableFunc(merged, compareSizes)
	for _, object := range slices.Concat(flushed, merged) {
		credit -= object.Size
		if credit >= 0 {
			objects = append(objects, object)
		}
	}
	for _, object := range objects[:min(len(objects), cmp.Or(selected.objectLimit, maxRewrittenObjectCount))] {
		rewritten[object.ID] = true
	}
	return rewritten
}
