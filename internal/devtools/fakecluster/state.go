package fakecluster

import (
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/keyspace"
	evaluation "github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// PageMessageCount is the most messages in a read response. A long poll returns at once.
const PageMessageCount = 100

// EpochBase is the difference between a writer epoch and the version of its acquisition. No TTL expires.
const EpochBase = 1000

type state struct {
	lastVersion uint64
	sessions    map[string]*session
	results     map[[16]byte]result
	// deleteVersions has the sessions that do not exist any more.
	deleteVersions       map[string]uint64
	ignoresSubscriptions bool
}

type session struct {
	version, rewriteVersion, firstIndex uint64
	// messages includes the trimmed ones.
	messages [][]byte
	// versions has the version of each message.
	versions   []uint64
	metadata   string
	extensions format.ExtensionValues
}

type result struct {
	fingerprint uint64
	response    *pb.Response
}

func (s *state) execute(request *pb.Request, sessionID string, route *pb.Route) *pb.Response {
	current := s.sessions[sessionID]
	switch {
	case !s.hasAcceptedPredecessors(sessionID, request.PrecedingCommitIds):
		return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER}}
	case request.Commit != nil:
		return s.executeWrite(backend.PrepareCommit(request.Commit))
	case request.Delete != nil:
		return s.executeWrite(backend.PrepareDelete(request.Delete))
	case request.ListPartition != nil:
		return &pb.Response{ListPartition: s.listSessions(request.ListPartition, route)}
	case request.FlushPartition != nil:
		return &pb.Response{FlushPartition: &pb.FlushPartitionResponse{LastHash: route.LastHash}}
	case request.WatchPrefix != nil:
		return s.listChanges(request.WatchPrefix)
	case request.Read != nil:
		return s.readSession(request.Read)
	case current == nil:
		return newNotFoundResponse(sessionID)
	default:
		return &pb.Response{
			Stat: &pb.StatResponse{
				Version: current.version, FirstIndex: current.firstIndex, NextIndex: uint64(len(current.messages)),
				Closed: current.extensions.IsClosed, TtlMs: current.extensions.TTLMilliseconds,
				WriterEpoch: current.extensions.WriterEpoch, Sequence: current.extensions.Sequence,
			},
		}
	}
}

func newNotFoundResponse(sessionID string) *pb.Response {
	return &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "session %q does not exist", sessionID)}
}

func (s *state) hasAcceptedPredecessors(sessionID string, commitIDs []string) bool {
	write := backend.Write{SessionID: sessionID}
	return write.SetPredecessors(commitIDs) == nil && !slices.ContainsFunc(write.Predecessors,
		func(predecessor backend.Predecessor) bool { return s.results[predecessor.DedupKey].response == nil })
}

func (s *state) executeWrite(write backend.Write, err *pb.Error) *pb.Response {
	if err != nil {
		return &pb.Response{Error: err}
	}
	if first, isDuplicate := s.results[write.DedupKey]; isDuplicate && first.fingerprint == write.Fingerprint {
		return first.response.CloneVT()
	} else if isDuplicate {
		return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED}}
	}
	current, exists := s.sessions[write.SessionID]
	if !exists {
		current = &session{}
	}
	head := format.Head{Version: current.version, NextIndex: uint64(len(current.messages))}
	if result := evaluation.CheckWriter(&write, head, &current.extensions); !result.IsAccepted() {
		return result.Response
	}
	isConflict := write.ExpectedVersion != nil && *write.ExpectedVersion != current.version
	if write.Extensions.ExpectedCommitID != "" {
		expected := s.results[write.GetExpectedCommit().DedupKey].response.GetCommit()
		isConflict = isConflict || !exists || expected.GetVersion() != current.version
	}
	if isConflict {
		return &pb.Response{
			Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT, CurrentVersion: current.version},
		}
	}
	response := &pb.Response{}
	if write.IsDelete {
		if delete(s.sessions, write.SessionID); exists {
			s.lastVersion++
			s.deleteVersions[write.SessionID] = s.lastVersion
		}
		response.Delete = &pb.DeleteResponse{Deleted: exists}
	} else {
		s.lastVersion++
		s.sessions[write.SessionID] = current
		delete(s.deleteVersions, write.SessionID)
		response.Commit = current.applyCommit(write, s.lastVersion)
	}
	if write.HasCommitID {
		s.results[write.DedupKey] = result{write.Fingerprint, response.CloneVT()}
	}
	return response
}

func (s *session) applyCommit(write backend.Write, version uint64) *pb.CommitResponse {
	if s.version == 0 || write.TruncateFrom != nil {
		s.rewriteVersion = version
	}
	if write.TruncateFrom != nil {
		s.messages, s.firstIndex = slices.Clone(s.messages[:*write.TruncateFrom]), min(s.firstIndex,
			*write.TruncateFrom)
	}
	if write.TrimBefore != nil {
		s.firstIndex = max(s.firstIndex, *write.TrimBefore)
	}
	messages, _ := payload.Decode(write.Payload) // PrepareCommit has validated it.
	firstIndex := uint64(len(s.messages))
	s.version, s.messages = version, append(s.messages, messages...)
	s.versions = append(s.versions[:firstIndex], slices.Repeat([]uint64{version}, len(messages))...)
	if write.Metadata != nil {
		s.metadata = *write.Metadata
	}
	response := &pb.CommitResponse{Version: version, FirstIndex: firstIndex, NextIndex: uint64(len(s.messages))}
	if write.Extensions.AcquiresWriter {
		response.WriterEpoch = EpochBase + version
	}
	evaluation.ApplyOptions(&write, response.WriterEpoch, &s.extensions)
	return response
}

func (s *session) readPage(request *pb.ReadRequest) *pb.ReadResponse {
	end := uint64(len(s.messages))
	first := min(request.GetFromIndex(), end)
	if request.LastCount != nil {
		first = end - min(*request.LastCount, end)
	}
	isTruncated := request.WithTruncations && request.KnownVersion != 0 && request.KnownVersion < s.rewriteVersion
	if isTruncated {
		knownCount, _ := slices.BinarySearch(s.versions, request.KnownVersion+1)
		first = min(first, uint64(knownCount))
	}
	first = max(first, s.firstIndex)
	next := min(end, first+PageMessageCount)
	if request.Limit > 0 {
		next = min(next, first+request.Limit)
	}
	page := &pb.ReadResponse{
		Messages: s.messages[first:next], FirstIndex: first, NextIndex: next, Version: s.version,
		RewriteVersion: s.rewriteVersion, HasMore: next < end, Closed: s.extensions.IsClosed, Truncated: isTruncated,
	}
	if request.WithTruncations {
		page.KnownVersion = s.version
	}
	if request.WithMetadata {
		page.Metadata = append([]byte{}, s.metadata...)
	}
	return page
}

func (s *state) listSessions(request *pb.ListPartitionRequest, route *pb.Route) *pb.ListPartitionResponse {
	response := &pb.ListPartitionResponse{LastHash: route.LastHash}
	var ids []string
	for id := range s.sessions {
		if id <= request.AfterSessionId || !strings.HasPrefix(id, request.Prefix) {
			continue
		}
		if keyspace.GetRange(route).ContainsSession(keyspace.HashSessionID(id)) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	response.HasMore = len(ids) > int(request.Limit)
	for _, id := range ids[:min(len(ids), int(request.Limit))] {
		response.Sessions = append(response.Sessions, &pb.SessionSummary{
			SessionId: id, Version: s.sessions[id].version,
		})
	}
	return response
}
