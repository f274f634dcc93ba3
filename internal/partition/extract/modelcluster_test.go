package extract

import (
	"context"
	"errors"
	"slices"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const modelSessionID = "s"

var errInterrupted = errors.New("the import is interrupted")

// modelContent is what a client can tell apart. It is zero for a missing session.
type modelContent struct {
	exists, isClosed       bool
	firstIndex, nextIndex  uint64
	ttlMilliseconds        uint64
	metadata, liveMessages string
	updateTime             int64
}

// modelCluster has one session. Its requests follow docs/api.md, and not the product's code.
type modelCluster struct {
	head     format.Head
	messages [][]byte
	// lastVersion also serves as the clock.
	lastVersion uint64
	responses   map[string]*client.CommitResponse
	// entries has the log entry of each write.
	entries [][]byte
	// beforeWrite can fail a write, and afterWrite its response.
	beforeWrite, afterWrite func() error
}

func (m *modelCluster) getContent() modelContent {
	if session.GetLiveVersion(m.head) == 0 {
		return modelContent{}
	}
	values := m.head.Extensions.Decode()
	return modelContent{
		exists: true, isClosed: values.IsClosed, firstIndex: m.head.FirstIndex, nextIndex: m.head.NextIndex,
		ttlMilliseconds: values.TTLMilliseconds, metadata: m.head.Metadata, updateTime: m.head.GetCommitTime(),
		liveMessages: string(payload.Append(nil, m.messages[m.head.FirstIndex:])),
	}
}

func (m *modelCluster) appendEntry(head format.Head, flags session.Flags, messages [][]byte) {
	record := session.Record{Metadata: head.Metadata, Extensions: head.Extensions}
	record.Head = session.Head{
		Version: head.Version, RewriteVersion: head.RewriteVersion, FirstIndex: head.FirstIndex,
		NextIndex: head.NextIndex, UpdateTime: head.UpdateTime, IsDeleted: head.IsDeleted,
	}
	record.Flags, record.MessageCount = flags|session.HasMetadata, uint32(len(messages))
	if m.head.Metadata != "" && m.head.Metadata != head.Metadata {
		record.Flags |= session.HasRemoval | session.RemovesMetadata
	}
	m.entries = append(m.entries, logentry.AppendRecord(logentry.AppendWritesHeader(nil, 0), 0, &record,
		modelSessionID, payload.Append(nil, messages)))
	m.head, m.lastVersion = head, head.Version
}

func (m *modelCluster) deleteSession() {
	if version := m.lastVersion + 1; session.GetLiveVersion(m.head) != 0 {
		head := format.Head{Version: version, RewriteVersion: version, UpdateTime: int64(version), IsDeleted: true}
		m.appendEntry(head, session.IsDelete|session.HasRemoval, nil)
		m.messages = nil
	}
}

func (m *modelCluster) applyCommit(request *client.CommitRequest) error {
	version, head, flags := m.lastVersion+1, m.head, session.Flags(0)
	if session.GetLiveVersion(head) == 0 {
		head = format.Head{RewriteVersion: version}
	}
	values := head.Extensions.Decode()
	switch err := backend.ValidateMessages(request.Messages); {
	case err != nil:
		return err
	case values.IsClosed && len(request.Messages) > 0:
		return client.ErrSessionClosed
	case request.ExpectedVersion != nil && *request.ExpectedVersion != head.Version:
		return client.ErrVersionConflict
	case request.GetTruncateFrom() > head.NextIndex:
		return client.ErrInvalidArgument
	}
	if index := request.TruncateFrom; index != nil && *index < head.NextIndex {
		head.FirstIndex, head.NextIndex, head.RewriteVersion = min(head.FirstIndex, *index), *index, version
		flags = session.HasRemoval
	}
	messages := slices.Concat(m.messages[:head.NextIndex], request.Messages)
	if head.NextIndex = uint64(len(messages)); request.GetTrimBefore() > head.NextIndex {
		return client.ErrInvalidArgument
	} else if request.GetTrimBefore() > head.FirstIndex {
		head.FirstIndex, flags = request.GetTrimBefore(), session.HasRemoval
	}
	if request.Metadata != nil {
		head.Metadata = string(request.Metadata)
	}
	if request.TtlMs != nil {
		values.TTLMilliseconds = *request.TtlMs
	}
	values.IsClosed, values.OriginalTime = values.IsClosed || request.Close, request.OriginalTime
	head.Version, head.UpdateTime = version, int64(version)
	head.Extensions, m.messages = format.Extensions(values.AppendEncoding(nil)), messages
	m.appendEntry(head, flags, request.Messages)
	return nil
}

func (m *modelCluster) Commit(_ context.Context, request *client.CommitRequest) (*client.CommitResponse, error) {
	if response := m.responses[request.CommitId]; request.CommitId != "" && response != nil {
		return response, nil
	}
	if err := m.beforeWrite(); err != nil {
		return nil, err
	} else if err := m.applyCommit(request); err != nil {
		return nil, err
	}
	m.responses[request.CommitId] = &client.CommitResponse{Version: m.head.Version, NextIndex: m.head.NextIndex}
	return m.responses[request.CommitId], m.afterWrite()
}

func (m *modelCluster) CommitAsync(
	ctx context.Context, request *client.CommitRequest, callback func(*client.CommitResponse, error),
) {
	callback(m.Commit(ctx, request))
}

func (m *modelCluster) Delete(_ context.Context, request *client.DeleteRequest) (*client.DeleteResponse, error) {
	if err := m.beforeWrite(); err != nil {
		return nil, err
	} else if request.ExpectedVersion != nil && *request.ExpectedVersion != session.GetLiveVersion(m.head) {
		return nil, client.ErrVersionConflict
	}
	m.deleteSession()
	return &client.DeleteResponse{}, m.afterWrite()
}

func (m *modelCluster) Stat(context.Context, *client.StatRequest) (*client.StatResponse, error) {
	content := m.getContent()
	if !content.exists {
		return nil, client.ErrNotFound
	}
	return &client.StatResponse{
		Version: m.head.Version, FirstIndex: content.firstIndex, NextIndex: content.nextIndex, Closed: content.isClosed,
		UpdateTime: content.updateTime, Metadata: []byte(content.metadata), TtlMs: content.ttlMilliseconds,
	}, nil
}

func (m *modelCluster) Read(_ context.Context, request *client.ReadRequest) (*client.ReadResponse, error) {
	firstIndex := min(max(request.GetFromIndex(), m.head.FirstIndex), m.head.NextIndex)
	endIndex := min(firstIndex+request.Limit, m.head.NextIndex)
	return &client.ReadResponse{FirstIndex: firstIndex, Messages: m.messages[firstIndex:endIndex]}, nil
}
