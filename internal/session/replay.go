package session

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A request that has left the deduplication window is never applied again.
// An SDK-generated commit ID is refused by its creation time. For any other ID, the runs
// keep a digest until format.ReplayWindow after the removal of the request's last message.
// See journal/replays.md.

// checkReplay accepts write unless it is a replay. write has the caller's own commit
// ID and no deduplication record, so no memtable has it.
func (e *Evaluator) checkReplay(write Request) EvaluationResult {
	isReplay, err := e.state.IsIndexedReplay(write.Write)
	if err != nil {
		return EvaluationResult{IndexError: err}
	}
	if !isReplay {
		return EvaluationResult{}
	}
	refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED,
		"this request was applied to session %q before the deduplication window, and is not applied again; "+
			"a new request needs a new commit_id", write.SessionID)
	refusal.IsExpired = true
	return newStateErrorResult(write, refusal)
}

// unchainedDelete is the delete of a missing session, with the caller's own commit ID.
type unchainedDelete struct {
	sessionHash keyspace.SessionHash
	recordIndex int32
}

func (c Chain) collectRequests() (session format.SessionRequests) {
	for index := c.last; index != noRecord; index = c.records.getElement(index).previous {
		r := c.records.getElement(index)
		if r.HasOpaqueCommitID() {
			session.AddOlderRequest(r.GetRequest())
		}
		if r.Flags&HasRemoval != 0 {
			kept := format.IndexRange{First: r.Head.FirstIndex, Next: r.Head.NextIndex - uint64(r.MessageCount)}
			session.AddOlderRemoval(format.Removal{Time: r.Head.UpdateTime, Kept: kept})
		}
	}
	return session
}

// CollectRequests returns what the run of a sealed memtable remembers, sorted by session hash.
func (m *Memtable) CollectRequests() (sessions []format.SessionRequests) {
	for index, sessionID := range m.sessionIDs.iterateStrings() {
		if m.HasOpaqueCommitIDs || m.hasRemoval[index] {
			session := Chain{m.records, m.lastRecords[index]}.collectRequests()
			session.SessionHash = keyspace.HashSessionID(sessionID)
			sessions = append(sessions, session)
		}
	}
	for _, unchained := range m.unchainedDeletes {
		requests := []format.Request{m.records.getElement(unchained.recordIndex).GetRequest()}
		sessions = append(sessions, format.SessionRequests{SessionHash: unchained.sessionHash, Requests: requests})
	}
	return combineEqualHashes(sessions)
}

func combineEqualHashes(sessions []format.SessionRequests) []format.SessionRequests {
	slices.SortFunc(sessions, func(a, b format.SessionRequests) int {
		return cmp.Compare(a.SessionHash, b.SessionHash)
	})
	combined := sessions[:0]
	for _, session := range sessions {
		if len(combined) == 0 || combined[len(combined)-1].SessionHash != session.SessionHash {
			combined = append(combined, session)
			continue
		}
		last := &combined[len(combined)-1]
		last.Requests = append(last.Requests, session.Requests...)
		if session.Removal.Time != 0 {
			last.AddOlderRemoval(session.Removal)
		}
	}
	return combined
}
