package read

import (
	"context"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// findTruncation reports whether the caller of request must discard messages, and from which index. A message that is
// live now, and was committed at or before KnownVersion, was live at that version too. So the index is that of the
// first later message, and needs no record of the truncations.
func (v *sessionView) findTruncation(ctx context.Context, request *pb.ReadRequest) (_ uint64, isFound bool, _ error) {
	knownVersion := request.KnownVersion
	// A version before HistoryVersion may be that of a commit which a restore has lost.
	if !request.WithTruncations || request.FromIndex == nil || knownVersion == 0 ||
		knownVersion >= v.head.RewriteVersion || knownVersion < v.manifest.HistoryVersion {
		return 0, false, nil
	}
	if v.isMemoryOnly {
		return 0, false, errWouldBlock
	}
	// The result is in [low, high]. Most truncations are short, so the distance from the end doubles.
	low, high := v.head.FirstIndex, min(*request.FromIndex, v.head.NextIndex)
	for distance := uint64(1); low < high; distance = min(2*distance, high) {
		index := high - min(distance, (high-low+1)/2)
		found, err := v.collectCommits(ctx, request.SessionId, index, index+1)
		if err != nil {
			return 0, false, err
		}
		if commit := found.commits[0]; commit.Version > knownVersion {
			high = max(low, commit.FirstIndex)
		} else {
			low = index + 1
		}
	}
	// If no earlier message has remained, the truncation may have included messages that are trimmed now, and the
	// session may be another one with the same ID.
	return high, high > v.head.FirstIndex || v.head.FirstIndex == 0 && knownVersion >= v.head.GetCreationBound(), nil
}
