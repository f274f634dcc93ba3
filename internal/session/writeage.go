package session

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxClockSkew bounds how far an SDK-generated commit ID may be dated in the future. Such an ID delays
// the expiry of deduplication records.
const maxClockSkew = 10 * time.Minute

func IsFutureCommitID(idTime, commitTime int64) bool {
	return idTime > commitTime+maxClockSkew.Microseconds()
}

// checkCommitIDTime refuses an ID that is dated too long after commitTime. A second replica
// confirms that time, so one slow clock refuses nothing.
func checkCommitIDTime(idTime, commitTime int64) *pb.Error {
	if !IsFutureCommitID(idTime, commitTime) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		backend.FutureCommitIDMessagePrefix+
			"%s, more than %s after %s; correct the client's clock",
		time.UnixMicro(idTime).UTC().Format(time.RFC3339), maxClockSkew,
		backend.FormatClusterTime(commitTime))
}

// checkWriteAge refuses write if another attempt of its call may have taken effect and left the
// deduplication window since. write has the caller's own commit ID and no deduplication record.
func (e *Evaluator) checkWriteAge(write Request) *pb.Error {
	if write.FirstSendTime.IsZero() {
		return nil
	}
	age, window := e.state.MeasureWriteAge(write.FirstSendTime)
	if age < window {
		return nil
	}
	expiration := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the call started %v ago, before the deduplication window, so it is not applied; read session %q to learn "+
			"whether another attempt took effect", age.Round(time.Millisecond), write.SessionID)
	expiration.IsExpired = true
	return expiration
}
