package partition

import (
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxClockSkew bounds how far an SDK-generated commit ID may be dated in the future. Such an ID delays
// the expiry of deduplication records.
const maxClockSkew = 10 * time.Minute

// checkCommitIDTime refuses write and returns false if its ID is dated too long after commitTime. A second replica
// confirms that time, so one slow clock refuses nothing.
func (w *writer) checkCommitIDTime(write queuedWrite, commitTime int64) bool {
	if write.CommitIDTime <= commitTime+maxClockSkew.Microseconds() {
		return true
	}
	return w.refuse(write, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		"commit_id is dated %s, more than %s after the cluster's time %s; correct the client's clock",
		time.UnixMicro(write.CommitIDTime).UTC().Format(time.RFC3339), maxClockSkew,
		time.UnixMicro(commitTime).UTC().Format(time.RFC3339)))
}

// checkWriteAge refuses write and returns false if another attempt of its call may have taken effect and left the
// deduplication window since. write has the caller's own commit ID and no deduplication record.
func (w *writer) checkWriteAge(write queuedWrite) bool {
	if write.FirstSendTime.IsZero() {
		return true
	}
	m := w.partition.manager
	age := m.options.Runtime.Now().Sub(write.FirstSendTime)
	window := m.options.Settings.Get().DedupWindow
	if expiryWindow := w.partition.tree.Manifest().ExpiryWindow; expiryWindow != 0 {
		window = min(window, time.Duration(expiryWindow)*time.Microsecond)
	}
	if age < window {
		return true
	}
	expiration := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the call started %v ago, before the deduplication window, so it is not applied; read session %q to learn "+
			"whether another attempt took effect", age.Round(time.Millisecond), write.SessionID)
	expiration.IsExpired = true
	return w.refuse(write, expiration)
}
