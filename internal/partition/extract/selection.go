package extract

import (
	"slices"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// Selection names the sessions that the operator extracts although the bucket lacks or has recreated them. An erasure
// leaves no trace, so only the operator can tell such a session from one that a client has deleted.
type Selection struct {
	// IncludesNewSessions selects each session that the logs appear to create, unless the bucket proves its removal.
	IncludesNewSessions bool
	// SessionIDs are selected in spite of such a proof.
	SessionIDs []string
}

// DescribeSkip returns why session must be skipped, or "". stored is its head in manifest, or the zero value.
func (s Selection) DescribeSkip(session *Session, stored format.Head, manifest *format.Manifest) string {
	if slices.Contains(s.SessionIDs, session.ID) && !session.undoesLaterWrite(stored) {
		return ""
	}
	conflict := session.DescribeConflict(stored, manifest)
	switch {
	case conflict != "" || s.IncludesNewSessions || session.Head.IsDeleted:
		return conflict
	case stored.Version == 0 || stored.IsDeleted:
		return "the bucket lacks the session, which is new unless a client has deleted it"
	case session.isLaterHead(stored) && stored.RewriteVersion > session.Head.RewriteVersion:
		return "the session is new in the logs, and a client has since created or replaced it"
	}
	return ""
}
