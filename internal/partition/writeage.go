package partition

import (
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// dedupHorizon is the monotonic time before which deduplication records may have expired. It never moves back,
// because a longer window does not restore them.
type dedupHorizon struct {
	time    time.Duration
	isKnown bool
}

func (h *dedupHorizon) advance(now, window time.Duration) {
	if !h.isKnown || now-window > h.time {
		h.time, h.isKnown = now-window, true
	}
}

// checkWriteAge refuses write and returns false if another attempt of its call may have taken effect and left the
// deduplication window since. write has the caller's own commit ID and no deduplication record.
func (w *writer) checkWriteAge(write queuedWrite) bool {
	if write.FirstSendTime.IsZero() {
		return true
	}
	m := w.partition.manager
	age := m.options.Runtime.Now().Sub(write.FirstSendTime)
	if age < m.host.Now()-m.dedupHorizon.time && age < m.options.Settings.Get().DedupWindow {
		return true
	}
	expiration := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the call started %v ago, before the deduplication window, so it is not applied; read session %q to learn "+
			"whether another attempt took effect", age.Round(time.Millisecond), write.SessionID)
	expiration.IsExpired = true
	return w.refuse(write, expiration)
}
