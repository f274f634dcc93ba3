package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/client"
)

// PlannedSession describes what an import would append to one session.
type PlannedSession struct {
	SessionID    string `json:"session_id"`
	MessageCount int    `json:"message_count"`
	// Preview is the start of the first of these messages.
	Preview string `json:"preview"`
	// IsDeleted is true if a line of extract deletes the session. Later lines can create it again.
	IsDeleted bool `json:"is_deleted,omitempty"`

	version, firstIndex, nextIndex uint64
	state                          sessionState
}

// DryRun is a Cluster that reads from another, and keeps only a summary of each commit, in memory.
type DryRun struct {
	Cluster

	mutex    sync.Mutex // guards sessions
	sessions map[string]PlannedSession
}

// NewDryRun returns a DryRun that reads from cluster.
func NewDryRun(cluster Cluster) *DryRun {
	return &DryRun{Cluster: cluster, sessions: map[string]PlannedSession{}}
}

// Stat implements Cluster.
func (d *DryRun) Stat(ctx context.Context, request *client.StatRequest) (*client.StatResponse, error) {
	d.mutex.Lock()
	session, isPlanned := d.sessions[request.SessionId]
	d.mutex.Unlock()
	if !isPlanned {
		return d.Cluster.Stat(ctx, request)
	}
	if session.version == 0 {
		return nil, client.ErrNotFound
	}
	return &client.StatResponse{
		Version: session.version, FirstIndex: session.firstIndex, NextIndex: session.nextIndex,
		Metadata: session.state.metadata, Closed: session.state.isClosed, TtlMs: session.state.ttlMilliseconds,
	}, nil
}

// Commit implements Cluster. The commits of one session must not be concurrent.
func (d *DryRun) Commit(ctx context.Context, request *client.CommitRequest) (*client.CommitResponse, error) {
	head, err := d.Stat(ctx, &client.StatRequest{SessionId: request.SessionId})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	if request.ExpectedVersion != nil && head.GetVersion() != *request.ExpectedVersion {
		return nil, client.ErrVersionConflict
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	session := d.sessions[request.SessionId]
	session.SessionID, session.version = request.SessionId, head.GetVersion()+1
	startIndex := head.GetNextIndex()
	if request.TruncateFrom != nil {
		startIndex = *request.TruncateFrom
	}
	session.firstIndex = max(min(head.GetFirstIndex(), startIndex), request.GetTrimBefore())
	session.nextIndex = startIndex + uint64(len(request.Messages))
	session.state = getSessionState(head)
	session.state.applyRequest(request)
	liveMessages := request.Messages[max(session.firstIndex, startIndex)-startIndex:]
	if session.MessageCount == 0 && len(liveMessages) > 0 {
		session.Preview = fmt.Sprintf("%.80s", liveMessages[0])
	}
	session.MessageCount += len(liveMessages)
	d.sessions[request.SessionId] = session
	return &client.CommitResponse{Version: session.version, NextIndex: session.nextIndex}, nil
}

// Delete implements Cluster.
func (d *DryRun) Delete(_ context.Context, request *client.DeleteRequest) (*client.DeleteResponse, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sessions[request.SessionId] = PlannedSession{SessionID: request.SessionId, IsDeleted: true}
	return &client.DeleteResponse{Deleted: true}, nil
}

// CommitAsync implements Cluster. It ignores ExpectedCommitId, because nothing else changes a planned session.
func (d *DryRun) CommitAsync(
	ctx context.Context, request *client.CommitRequest, callback func(*client.CommitResponse, error),
) {
	callback(d.Commit(ctx, request))
}

// ListSessions returns the sessions that would change, sorted by ID.
func (d *DryRun) ListSessions() []PlannedSession {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sessions := make([]PlannedSession, 0, len(d.sessions))
	for _, id := range slices.Sorted(maps.Keys(d.sessions)) {
		sessions = append(sessions, d.sessions[id])
	}
	return sessions
}
