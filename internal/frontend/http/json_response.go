package http

import (
	"encoding/base64"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func formatTime(microseconds int64) []byte {
	return messagetext.AppendTime(make([]byte, 0, 32), microseconds)
}

// quoteJSON replaces invalid UTF-8, which only an error message can have.
func quoteJSON(value string) []byte {
	quoted, _ := jsontext.AppendQuote(nil, value)
	return quoted
}

func encodeError(err *pb.Error) []byte {
	body := fmt.Appendf(nil, `{"error":{"code":"%s","message":%s,"retry_after_ms":%d`,
		err.Code.Name(), quoteJSON(err.Message), err.RetryAfterMs)
	if err.Code == pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT {
		body = fmt.Appendf(body, `,"current_version":%d`, err.CurrentVersion)
	}
	body = appendNonzeroMember(body, "expected_sequence", err.ExpectedSequence)
	return append(appendNonzeroMember(body, "is_fenced", err.IsFenced), "}}\n"...)
}

func appendNonzeroMember[T bool | uint64](body []byte, name string, value T) []byte {
	if value == *new(T) {
		return body
	}
	return fmt.Appendf(body, `,"%s":%v`, name, value)
}

// estimateJSONSize is a buffer's initial size. Base64 takes 4/3 of the size, and JSON syntax up to 4 times that of
// a tiny message.
func estimateJSONSize(response backend.Message) int { return response.SizeVT()*3/2 + 256 }

// appendResponse appends the JSON object of response. Only the fields of docs/writers.md are omitted if zero.
func appendResponse(body []byte, response backend.Message, encoding messageEncoding) ([]byte, error) {
	body = append(body, '{')
	switch response := response.(type) {
	case *pb.CommitResponse:
		body = fmt.Appendf(body, `"version":%d,"first_index":%d,"next_index":%d,"commit_time":"%s"`,
			response.Version, response.FirstIndex, response.NextIndex, formatTime(response.CommitTime))
		body = appendNonzeroMember(body, "writer_epoch", response.WriterEpoch)
		body = appendNonzeroMember(body, "duplicate", response.Duplicate)
	case *pb.DeleteResponse:
		body = fmt.Appendf(body, `"deleted":%t`, response.Deleted)
	case *pb.DeletePrefixResponse:
		body = fmt.Appendf(body, `"matched_count":%d,"deleted_count":%d,"skipped_count":%d,"start_cursor":%s`,
			response.MatchedCount, response.DeletedCount, response.SkippedCount, quoteJSON(response.StartCursor))
		body = appendCursor(body, response.Cursor)
	case *pb.WatchTicketResponse:
		body = fmt.Appendf(body, `"ticket":%s,"expiry_time":"%s"`,
			quoteJSON(response.Ticket), formatTime(response.ExpiryTime))
	case *pb.StatResponse:
		body = fmt.Appendf(body, `"version":%d,"first_index":%d,"next_index":%d,"update_time":"%s","flushed":%t`,
			response.Version, response.FirstIndex, response.NextIndex, formatTime(response.UpdateTime),
			response.Flushed)
		body = appendNonzeroMember(appendNonzeroMember(body, "closed", response.Closed), "ttl_ms", response.TtlMs)
		body = appendNonzeroMember(body, "writer_epoch", response.WriterEpoch)
		body = appendNonzeroMember(body, "sequence", response.Sequence)
		if response.SizeBytes != nil {
			body = fmt.Appendf(body, `,"size_bytes":%d`, *response.SizeBytes)
		}
		body = messagetext.AppendMetadataMember(body, response.Metadata)
	case *pb.ListResponse:
		body = appendSessions(body, response)
	case *pb.ReadResponse:
		var err error
		body, err = appendMessages(body, response, encoding)
		if err != nil {
			return nil, err
		}
		body = appendPageFields(body, response)
	}
	return append(body, "}\n"...), nil
}

// appendPageFields runs for each event of a watch, so it avoids package fmt for the usual fields.
func appendPageFields(body []byte, page *pb.ReadResponse) []byte {
	body = strconv.AppendUint(append(body, `,"first_index":`...), page.FirstIndex, 10)
	body = strconv.AppendUint(append(body, `,"next_index":`...), page.NextIndex, 10)
	body = strconv.AppendUint(append(body, `,"version":`...), page.Version, 10)
	body = strconv.AppendBool(append(body, `,"has_more":`...), page.HasMore)
	body = strconv.AppendUint(append(body, `,"rewrite_version":`...), page.RewriteVersion, 10)
	body = appendNonzeroMember(appendNonzeroMember(body, "closed", page.Closed), "truncated", page.Truncated)
	if page.Metadata != nil && len(page.Metadata) == 0 {
		body = append(body, `,"metadata":null`...)
	}
	return appendCommitTimes(messagetext.AppendMetadataMember(body, page.Metadata), page.CommitTimes)
}

func appendCommitTimes(body []byte, commitTimes []int64) []byte {
	if len(commitTimes) == 0 {
		return body
	}
	body = append(body, `,"commit_times":[`...)
	for index, commitTime := range commitTimes {
		if index > 0 {
			body = append(body, ',')
		}
		body = append(messagetext.AppendTime(append(body, '"'), commitTime), '"')
	}
	return append(body, ']')
}

func appendSessions(body []byte, response *pb.ListResponse) []byte {
	body = append(body, `"sessions":[`...)
	for index, session := range response.Sessions {
		if index > 0 {
			body = append(body, ',')
		}
		body, _ = jsontext.AppendQuote(append(body, `{"session_id":`...), session.SessionId) // An ID is valid UTF-8.
		body = strconv.AppendUint(append(body, `,"version":`...), session.Version, 10)
		body = append(messagetext.AppendTime(append(body, `,"update_time":"`...), session.UpdateTime), '"')
		body = append(messagetext.AppendMetadataMember(body, session.Metadata), '}')
	}
	return appendCursor(append(body, ']'), response.Cursor)
}

func appendCursor(body []byte, cursor string) []byte {
	if cursor == "" {
		return body
	}
	return fmt.Appendf(body, `,"cursor":%s`, quoteJSON(cursor))
}

func appendMessages(body []byte, response *pb.ReadResponse, encoding messageEncoding) ([]byte, error) {
	body = append(body, `"messages":[`...)
	for index, data := range response.Messages {
		if index > 0 {
			body = append(body, ',')
		}
		switch {
		case encoding == encodingBase64:
			body = append(base64.StdEncoding.AppendEncode(append(body, '"'), data), '"')
		case messagetext.IsValidJSON(data):
			body = append(body, data...)
		default:
			return nil, backend.NewInvalidArgumentError(
				`the message at index %d is not JSON; read it with "encoding": "base64"`,
				response.FirstIndex+uint64(index))
		}
	}
	return append(body, ']'), nil
}
