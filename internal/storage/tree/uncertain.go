package tree

import (
	"math"
	"slices"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// isUncertainObject reports whether id is the uncertainObject of a repairWriter. Only a repair has term 0, and each of
// its writers allocates three IDs, of which that is the last.
func isUncertainObject(id format.ObjectID) bool { return id.Term == 0 && id.Sequence%3 == 0 }

// FindUncertaintyMarker returns the index of the first message from low on that a repair has appended to the session.
func (t *Tree) FindUncertaintyMarker(sessionID string, low uint64) (index uint64, isFound bool, err error) {
	hasQuarantine := func(reader RunReader) bool { return len(reader.Run.QuarantinedObjects) > 0 }
	if !slices.ContainsFunc(t.runs, hasQuarantine) {
		return 0, false, nil
	}
	head, _, err := t.GetHead(sessionID)
	for low = max(low, head.FirstIndex); err == nil && low < head.NextIndex; {
		var extents []RunExtent
		_, extents, err = t.findExtents(sessionID, low, head.NextIndex, math.MaxInt64)
		for _, extent := range extents {
			if reader := t.runs[extent.RunIndex]; err == nil && hasQuarantine(reader) {
				var object format.Object
				if object, err = reader.ReadObject(extent.ObjectIndex); err == nil && isUncertainObject(object.ID) {
					return extent.FirstIndex, true, nil
				}
			}
			low = extent.NextIndex
		}
	}
	return 0, false, err
}
