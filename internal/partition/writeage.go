package partition

import (
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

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
