package audit

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"syscall"

	"github.com/qcommit/qcommit/client"
)

const (
	codeOutcomeUnknown = "outcome_unknown"
	codeNotFound       = "not_found"
	codeUnavailable    = "unavailable"
	codeHistoryChanged = "history_changed"
	codeConflict       = "version_conflict"
)

// request has the fields of all operations, with their HTTP names.
type request struct {
	SessionID       string   `json:"session_id,omitempty"`
	CommitID        string   `json:"commit_id,omitempty"`
	Messages        []string `json:"messages,omitempty"`
	ExpectedVersion *uint64  `json:"expected_version,omitempty"`
	TruncateFrom    *uint64  `json:"truncate_from,omitempty"`
	TrimBefore      *uint64  `json:"trim_before,omitempty"`
	FromIndex       *uint64  `json:"from_index,omitempty"`
	LastCount       *uint64  `json:"last_count,omitempty"`
	Limit           uint64   `json:"limit,omitempty"`
	Prefix          string   `json:"prefix,omitempty"`
}

// result has the fields of all responses, and of a line of "qcommit export".
type result struct {
	SessionID  string   `json:"session_id,omitempty"`
	Version    uint64   `json:"version,omitempty"`
	FirstIndex uint64   `json:"first_index,omitempty"`
	NextIndex  uint64   `json:"next_index,omitempty"`
	Messages   []string `json:"messages,omitempty"`
	HasMore    bool     `json:"has_more,omitempty"`
	Deleted    bool     `json:"deleted,omitempty"`
	Flushed    bool     `json:"flushed,omitempty"`
	Sessions   []result `json:"sessions,omitempty"`
	Error      struct {
		Code    string `json:"code"`
		Message string `json:"message"`
	} `json:"error,omitzero"`
}

func newErrorResult(code string, err error) (r result) {
	r.Error.Code, r.Error.Message = code, err.Error()
	return r
}

// decodeResult parses an HTTP response or a line of an export, and replaces each message by its descriptor.
func decodeResult(content []byte) (result, error) {
	var decoded struct {
		result
		Messages []json.RawMessage `json:"messages"`
	}
	err := json.Unmarshal(content, &decoded)
	for _, message := range decoded.Messages {
		decoded.result.Messages = append(decoded.result.Messages, describeMessage(message))
	}
	return decoded.result, err
}

func encodeRequest(q request) string {
	expanded := struct {
		request
		Messages []json.RawMessage `json:"messages,omitempty"`
	}{request: q}
	for _, text := range q.Messages {
		expanded.Messages = append(expanded.Messages, expandMessage(text))
	}
	return encodeJSON(expanded)
}

// transport makes one call of an operation. Each message is stored as a JSON string.
type transport func(ctx context.Context, kind string, q request) result

func newHTTPTransport(c *cluster) transport {
	return func(ctx context.Context, kind string, q request) (r result) {
		address := c.Nodes[rand.IntN(len(c.Nodes))].HTTPAddress
		_, content, err := sendHTTP(ctx, http.MethodPost, "http://"+address+"/v1/"+kind, encodeRequest(q))
		if errors.Is(err, syscall.ECONNREFUSED) {
			return newErrorResult(codeUnavailable, err)
		} else if err != nil {
			return newErrorResult(codeOutcomeUnknown, err)
		}
		r, err = decodeResult(content)
		if err != nil {
			return newErrorResult("malformed_response", err)
		}
		return r
	}
}

func newSDKTransport(sdk *client.Client) transport {
	return func(ctx context.Context, kind string, q request) result {
		return convertSDKResult(callSDK(ctx, sdk, kind, q))
	}
}

func convertSDKResult(r result, err error) result {
	if errors.Is(err, client.ErrHistoryChanged) {
		return newErrorResult(codeHistoryChanged, err)
	} else if details, ok := errors.AsType[*client.Error](err); ok {
		return newErrorResult(strings.ToLower(strings.TrimPrefix(details.Code.String(), "ERROR_CODE_")), err)
	} else if err != nil {
		return newErrorResult("untyped_error", err)
	}
	return r
}

func newCommitRequest(q request) *client.CommitRequest {
	commit := &client.CommitRequest{
		SessionId: q.SessionID, CommitId: q.CommitID, ExpectedVersion: q.ExpectedVersion, TruncateFrom: q.TruncateFrom,
		TrimBefore: q.TrimBefore,
	}
	for _, text := range q.Messages {
		commit.Messages = append(commit.Messages, expandMessage(text))
	}
	return commit
}

func newCommitResult(response *client.CommitResponse) result {
	return result{
		Version: response.GetVersion(), FirstIndex: response.GetFirstIndex(), NextIndex: response.GetNextIndex(),
	}
}

// appendPage extends r by the page that follows it.
func appendPage(r result, page *client.ReadResponse) result {
	if r.Version == 0 {
		r.FirstIndex = page.GetFirstIndex()
	}
	r.Version, r.NextIndex, r.HasMore = page.GetVersion(), page.GetNextIndex(), page.GetHasMore()
	for _, message := range page.GetMessages() {
		r.Messages = append(r.Messages, describeMessage(message))
	}
	return r
}

func callSDK(ctx context.Context, sdk *client.Client, kind string, q request) (r result, err error) {
	switch kind {
	case "commit":
		response, err := sdk.Commit(ctx, newCommitRequest(q))
		return newCommitResult(response), err
	case "read_pages":
		for page, err := range sdk.ReadPages(ctx, &client.ReadRequest{SessionId: q.SessionID}) {
			if err != nil {
				return r, err
			}
			r = appendPage(r, page)
		}
		return r, nil
	case "delete":
		response, err := sdk.Delete(ctx, &client.DeleteRequest{SessionId: q.SessionID, CommitId: q.CommitID})
		return result{Deleted: response.GetDeleted()}, err
	case "read":
		page, err := sdk.Read(ctx, &client.ReadRequest{
			SessionId: q.SessionID, FromIndex: q.FromIndex, LastCount: q.LastCount, Limit: q.Limit,
		})
		return appendPage(r, page), err
	case "stat":
		head, err := sdk.Stat(ctx, &client.StatRequest{SessionId: q.SessionID})
		return result{
			Version: head.GetVersion(), FirstIndex: head.GetFirstIndex(), NextIndex: head.GetNextIndex(),
			Flushed: head.GetFlushed(),
		}, err
	case "list":
		page, err := sdk.List(ctx, &client.ListRequest{Prefix: q.Prefix, Limit: uint32(q.Limit)})
		for _, session := range page.GetSessions() {
			r.Sessions = append(r.Sessions, result{SessionID: session.SessionId, Version: session.Version})
		}
		return r, err
	default:
		_, err := sdk.Flush(ctx, &client.FlushRequest{SessionId: q.SessionID})
		return r, err
	}
}
