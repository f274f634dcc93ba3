// Package readcursor tracks a reader's position in a session, and detects that the history was replaced.
// The Go SDK's iterators and a node's server-sent events share it.
//
// The text form of a position, which the other SDKs implement too, is
//
//	w1-<XXH64 of the session ID>-<rewrite_version>-<next_index>[-<cluster_id>][-v<known_version>]
//
// A replacement of the history reuses indexes, so an index alone identifies no position. Sessions of different
// partitions can have equal versions, so the hash is needed to refuse the cursor of another session. The position in a
// missing session has rewrite_version 0 and next_index 0, and any history that starts at index 0 continues it.
// Unrelated clusters assign equal versions too, so the cursor ends with the page's cluster_id unless that is 0.
// Only a read with with_truncations returns a known_version. The hash and cluster_id have 16 hexadecimal digits.
package readcursor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const cursorFormat, clusterIDFormat, knownVersionMarker = "w1-%016x-%d-%d", "-%016x", "-v"

// ErrHistoryChanged is returned by Position.Advance when a page does not continue the previous one.
var ErrHistoryChanged = errors.New("session history changed between pages")

// FormatCursor returns the text form of the position after page, which is nil for a missing session.
func FormatCursor(sessionID string, page *pb.ReadResponse) string {
	return string(AppendCursor(nil, sessionID, page))
}

// AppendCursor appends the result of FormatCursor.
func AppendCursor(cursor []byte, sessionID string, page *pb.ReadResponse) []byte {
	return appendFields(cursor, uint64(keyspace.HashSessionID(sessionID)), page)
}

func appendFields(cursor []byte, hash uint64, page *pb.ReadResponse) []byte {
	var key [8]byte
	cursor = hex.AppendEncode(append(cursor, "w1-"...), binary.BigEndian.AppendUint64(key[:0], hash))
	cursor = strconv.AppendUint(append(cursor, '-'), page.GetRewriteVersion(), 10)
	cursor = strconv.AppendUint(append(cursor, '-'), page.GetNextIndex(), 10)
	if clusterID := page.GetClusterId(); clusterID != 0 {
		cursor = hex.AppendEncode(append(cursor, '-'), binary.BigEndian.AppendUint64(key[:0], clusterID))
	}
	if knownVersion := page.GetKnownVersion(); knownVersion != 0 {
		cursor = strconv.AppendUint(append(cursor, knownVersionMarker...), knownVersion, 10)
	}
	return cursor
}

// Position is the state between two reads of one session.
type Position struct {
	// Request reads the next page. Advance changes it in place.
	Request *pb.ReadRequest
	// RewriteVersion is that of the previous page, or 0 before the first.
	RewriteVersion uint64
	IsLimitReached bool
	// Version is that of the previous page of a watch. IsFinished is set at the limit or the end of the session.
	Version    uint64
	IsFinished bool
	// metadata is the last value that a watch has delivered, or nil.
	metadata []byte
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
	fields, suffix, _ := strings.Cut(cursor, knownVersionMarker)
	knownVersion, _ := strconv.ParseUint(suffix, 10, 64)
	// After any error other than a missing cluster ID, the comparison with the formatted cursor fails.
	_, _ = fmt.Sscanf(fields, cursorFormat+clusterIDFormat, &hash, &rewriteVersion, &nextIndex, &clusterID)
	isValid := (rewriteVersion > 0 || nextIndex == 0 && knownVersion == 0) &&
		(knownVersion == 0 || knownVersion >= rewriteVersion)
	if !isValid || cursor != string(appendFields(nil, hash, &pb.ReadResponse{
		RewriteVersion: rewriteVersion, NextIndex: nextIndex, ClusterId: clusterID, KnownVersion: knownVersion,
	})) {
		return backend.NewInvalidArgumentError("cursor is %.100q; expected the cursor of a watch", cursor)
	}
	if hash != uint64(keyspace.HashSessionID(p.Request.SessionId)) {
		return backend.NewInvalidArgumentError("cursor %q belongs to another session than %q",
			cursor, p.Request.SessionId)
	}
	p.RewriteVersion, p.Request.FromIndex, p.Request.LastCount = rewriteVersion, &nextIndex, nil
	p.wasMissing, p.clusterID = rewriteVersion == 0, clusterID
	p.Request.KnownVersion = max(knownVersion, rewriteVersion)
	return nil
}

// Advance takes the result of p.Request, and moves p behind page. It returns readError or ErrHistoryChanged
// if the caller must not use page.
func (p *Position) Advance(page *pb.ReadResponse, readError error) error {
	request, hasPage := p.Request, p.RewriteVersion > 0
	switch {
	case readError != nil && hasPage && isNotFound(readError):
		return fmt.Errorf("%w: session %q was deleted", ErrHistoryChanged, request.SessionId)
	case readError != nil:
		return readError
	case p.clusterID != 0 && page.ClusterId != 0 && page.ClusterId != p.clusterID:
		return fmt.Errorf("%w: session %q was restored or replaced: the cluster ID is %016x, and was %016x",
			ErrHistoryChanged, request.SessionId, page.ClusterId, p.clusterID)
	case hasPage && !page.Truncated &&
		(page.RewriteVersion != p.RewriteVersion || page.FirstIndex < request.GetFromIndex()):
		return fmt.Errorf("%w: session %q was truncated, recreated or restored at version %d",
			ErrHistoryChanged, request.SessionId, page.RewriteVersion)
	case (hasPage || p.wasMissing) && request.FromIndex != nil && page.FirstIndex > *request.FromIndex:
		return fmt.Errorf("%w: messages %d to %d of session %q were trimmed",
			ErrHistoryChanged, *request.FromIndex, page.FirstIndex-1, request.SessionId)
	}
	p.RewriteVersion, p.clusterID = page.RewriteVersion, cmp.Or(page.ClusterId, p.clusterID)
	p.moveTo(page.NextIndex)
	request.KnownVersion = max(page.KnownVersion, page.RewriteVersion)
	if request.Limit > 0 {
		request.Limit -= page.NextIndex - page.FirstIndex
		p.IsLimitReached = request.Limit == 0
	}
	return nil
}

// moveTo removes the fields that apply only to the first request. It allocates at most once, since each push calls it.
func (p *Position) moveTo(index uint64) {
	request := p.Request
	if request.FromIndex == nil {
		request.FromIndex = new(uint64)
	}
	*request.FromIndex, request.LastCount = index, nil
	request.AfterVersion, request.WaitMs, request.SizeLimit = nil, 0, 0
}

// AdvanceWatch is Advance for a reader that waits for new messages. The page of a missing session has version 0, and is
// no error unless the session has existed. It removes unchanged metadata from page, and reports whether anything is
// left for the watcher.
func (p *Position) AdvanceWatch(page *pb.ReadResponse) (isNew bool, _ error) {
	if p.Version = page.Version; page.Version == 0 && p.RewriteVersion == 0 {
		p.wasMissing = true
		p.moveTo(0)
		return false, nil
	} else if page.Version == 0 {
		return false, p.Advance(nil, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_FOUND})
	}
	if err := p.Advance(page, nil); err != nil {
		return false, err
	}
	if p.metadata != nil && bytes.Equal(page.Metadata, p.metadata) {
		page.Metadata = nil
	} else if page.Metadata != nil {
		p.metadata = bytes.Clone(page.Metadata)
	}
	isAtEnd := page.Closed && !page.HasMore
	p.IsFinished = p.IsLimitReached || isAtEnd
	return len(page.Messages) > 0 || page.Truncated || page.Metadata != nil || isAtEnd, nil
}

func isNotFound(err error) bool {
	return backend.ConvertError(err).GetCode() == pb.ErrorCode_ERROR_CODE_NOT_FOUND
}
