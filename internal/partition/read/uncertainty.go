package read

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// checkCertainty fails if a change that a restore has lost may have removed the message with the index low, which the
// commit with version wrote. That holds until a truncation removes the marker that the restore has appended.
func (v *sessionView) checkCertainty(ctx context.Context, sessionID string, low, version uint64) error {
	if version < format.GetOldestCertainVersion(v.manifest, v.head) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_DATA_LOSS,
			"session %q may have been changed or deleted in an index file that was lost before a restore; "+
				"delete it, or accept its messages with a truncation", sessionID)
	}
	if versions := v.manifest.UncertainVersions; len(versions) == 0 || version >= slices.Max(versions) {
		return nil
	}
	// A truncation above the marker also replaces the rewrite version. The marker's index is readable only if an
	// unflushed commit has replaced it.
	index, isFound, err := v.tree.FindUncertaintyMarker(sessionID, low)
	if isFound && index < v.head.NextIndex {
		_, err = v.collectCommits(ctx, sessionID, index, index+1)
	}
	return err
}
