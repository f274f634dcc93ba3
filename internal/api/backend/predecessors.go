package backend

import pb "github.com/qcommit/qcommit/proto/qcommitv1"

// Predecessor identifies an earlier write to the same session, with the fields of that Write.
type Predecessor struct {
	DedupKey     [16]byte
	CommitIDTime int64
}

// ValidatePredecessorCount checks the length of preceding_commit_ids.
func ValidatePredecessorCount(count int) *pb.Error {
	if count > MaxPrecedingCommitIDCount {
		return NewTooLargeError("preceding_commit_ids", count, MaxPrecedingCommitIDCount, "elements")
	}
	return nil
}

// SetPredecessors validates the preceding_commit_ids of a request and sets w.Predecessors.
func (w *Write) SetPredecessors(commitIDs []string) *pb.Error {
	if err := ValidatePredecessorCount(len(commitIDs)); err != nil {
		return err
	}
	for index, commitID := range commitIDs {
		if commitID == "" {
			return NewInvalidArgumentError("preceding_commit_ids[%d] is empty", index)
		}
		var earlier Write
		if err := earlier.setIdentifiers(w.SessionID, commitID); err != nil {
			// That write was refused, and this one is valid without it.
			return pb.NewError(pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER,
				"preceding_commit_ids[%d] names a write that no leader accepts: %s", index, err.Message)
		}
		w.Predecessors = append(w.Predecessors, Predecessor{earlier.DedupKey, earlier.CommitIDTime})
	}
	return nil
}

// GetExpectedCommit identifies the commit of Extensions.ExpectedCommitID, which must not be empty.
func (w *Write) GetExpectedCommit() Predecessor {
	var expected Write
	_ = expected.setIdentifiers(w.SessionID, w.Extensions.ExpectedCommitID) // PrepareCommit has validated both.
	return Predecessor{expected.DedupKey, expected.CommitIDTime}
}
