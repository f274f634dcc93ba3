package server

import (
	"slices"

	"github.com/qcommit/qcommit/internal/backend"
	"github.com/qcommit/qcommit/internal/security"
)

// submitCopies passes on the copies of an encoded RequestBatch, and reports whether it has any.
// Their payloads are not validated, because only a recovery would read them.
func (s *stream) submitCopies(batch []byte, principal *security.Principal) bool {
	var data []byte
	for field := range iterateFields(batch) {
		if field.number == batchCopiesField {
			data = field.value
		}
	}
	receiver, isReceiver := s.server.options.Backend.(backend.CopyReceiver)
	if len(data) == 0 || !isReceiver {
		return len(data) > 0
	}
	copies := make([]backend.Copy, 0, min(countFields(data, batchRequestsField), maxSubmissionCount))
	for field := range iterateFields(data) {
		if len(copies) == maxSubmissionCount || decodeRequest(field.value, &s.request) != nil || s.request.Commit == nil ||
			principal.AuthorizeSessions(security.RoleReadWrite, "session_id", s.request.Commit.SessionId) != nil {
			return true
		}
		copies = append(copies, backend.Copy{RequestID: s.request.Id, SessionHash: backend.HashSessionID(s.request.Commit.SessionId)})
	}
	receiver.SubmitCopies(copies, slices.Clone(data), s.outbox)
	return true
}
