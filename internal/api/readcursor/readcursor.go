// Package readcursor tracks a reader's position in a session, and detects that the history was replaced.
// The Go SDK's iterators and a node's server-sent events share it.
//
// The text form of a position, which the other SDKs implement too, is
//
//	w1-<XXH64 of the session ID, 16 hexadecimal digits>-<rewrite_version>-<next_index>[-<cluster_id, 16 digits>]
//
// A replacement of the history reuses indexes, so an index alone identifies no position. Sessions of different
// partitions can have equal versions, so the hash is needed to refuse the cursor of another session. The position in a
// missing session has rewrite_version 0 and next_index 0, and any history that starts at index 0 continues it.
// Unrelated clusters assign equal versions too, so the cursor ends with the page's cluster_id unless that is 0.
package readcursor

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const cursorFormat, clusterIDFormat = "w1-%016x-%d-%d", "-%016x"

// ErrHistoryChanged is returned by Position.Advance when a page does not continue the previous one.
var ErrHistoryChanged = errors.New("session history changed between pages")

// FormatCursor returns the text form of the position after page, which is nil for a missing session.
func FormatCursor(sessionID string, page *pb.ReadResponse) string {
	hash := uint64(keyspace.HashSessionID(sessionID))
	return formatFields(hash, page.GetRewriteVersion(), page.GetNextIndex(), page.GetClusterId())
}

func formatFields(hash, rewriteVersion, nextIndex, clusterID uint64) string {
	cursor := fmt.Sprintf(cursorFormat, hash, rewriteVersion, nextIndex)
	if clusterID != 0 {
		cursor += fmt.Sprintf(clusterIDFormat, clusterID)
	}
	return cursor
}

// Position is the state between two reads of one session.
type Position struct {
	// Request reads the next page.
	Request *pb.ReadRequest
	// RewriteVersion is that of the previous page, or 0 before the first.
	RewriteVersion uint64
	IsLimitReached bool
	// wasMissing is set once the session has been found missing, so that all its later messages are new.
	wasMissing bool
	// clusterID is that of the cluster that assigned RewriteVersion, or 0 if it is unknown.
	clusterID uint64
}

// ApplyCursor replaces the start of p with cursor, unless that is empty.
func (p *Position) ApplyCursor(cursor string) *pb.Error {
	if cursor == "" {
		return nil
	}
	var hash, rewriteVersion, nextIndex, clusterID uint64
	// After any error other than a missing cluster ID, the comparison with the formatted cursor fails.
	_, _ = fmt.Sscanf(cursor, cursorFormat+clusterIDFormat, &hash, &rewriteVersion, &nextIndex, &clusterID)
	isValid := rewriteVersion > 0 || nextIndex == 0
	if !isValid || cursor != formatFields(hash, rewriteVersion, nextIndex, clusterID) {
		return backend.NewInvalidArgumentError("cursor is %.100q; expected the cursor of a watch", cursor)
	}
	if hash != uint64(keyspace.HashSessionID(p.Request.SessionId)) {
		return backend.NewInvalidArgumentError("cursor %q belongs to another session than %q",
			cursor, p.Request.SessionId)
	}
	p.RewriteVersion, p.Request.FromIndex, p.Request.LastCount = rewriteVersion, &nextIndex, nil
	p.wasMissing, p.clusterID = rewriteVersion == 0, clusterID
	return nil
}

// Advance takes the result of p.Request, and moves p behind page. It returns readError or ErrHistoryChanged
// if the caller must not use page.
func (p *Position) Advance(page *pb.ReadResponse, readError error) error {
	request, hasPage := p.Request, p.RewriteVersion > 0
	switch {
	case hasPage && isNotFound(readError):
		return fmt.Errorf("%w: session %q was deleted", ErrHistoryChanged, request.SessionId)
	case readError != nil:
		return readError
	case p.clusterID != 0 && page.ClusterId != 0 && page.ClusterId != p.clusterID:
		return fmt.Errorf("%w: session %q was restored or replaced: the cluster ID is %016x, and was %016x",
			ErrHistoryChanged, request.SessionId, page.ClusterId, p.clusterID)
	case hasPage && (page.RewriteVersion != p.RewriteVersion || page.FirstIndex < request.GetFromIndex()):
		return fmt.Errorf("%w: session %q was truncated, recreated or restored at version %d",
			ErrHistoryChanged, request.SessionId, page.RewriteVersion)
	case (hasPage || p.wasMissing) && request.FromIndex != nil && page.FirstIndex > *request.FromIndex:
		return fmt.Errorf("%w: messages %d to %d of session %q were trimmed",
			ErrHistoryChanged, *request.FromIndex, page.FirstIndex-1, request.SessionId)
	}
	p.RewriteVersion, p.clusterID = page.RewriteVersion, cmp.Or(page.ClusterId, p.clusterID)
	p.Request = &pb.ReadRequest{
		SessionId: request.SessionId, FromIndex: new(page.NextIndex), WithCommitTimes: request.WithCommitTimes,
	}
	if request.Limit > 0 {
		p.Request.Limit = request.Limit - (page.NextIndex - page.FirstIndex)
		p.IsLimitReached = p.Request.Limit == 0
	}
	return nil
}

// AdvanceWatch is Advance for a reader that waits for new messages: at the end of the session, the next request is a
// long poll of pollDuration. A session that does not exist yet is no error, and page is then nil.
func (p *Position) AdvanceWatch(page *pb.ReadResponse, readError error, pollDuration time.Duration) error {
	err := p.Advance(page, readError)
	if isNotFound(err) {
		p.wasMissing, p.Request.FromIndex, p.Request.LastCount = true, new(uint64), nil
	} else if err != nil {
		return err
	}
	if !page.GetHasMore() {
		p.Request.AfterVersion, p.Request.WaitMs = new(page.GetVersion()), uint32(pollDuration.Milliseconds())
	}
	return nil
}

func isNotFound(err error) bool {
	return backend.ConvertError(err).GetCode() == pb.ErrorCode_ERROR_CODE_NOT_FOUND
}
