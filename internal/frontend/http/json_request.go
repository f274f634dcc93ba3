package http

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// messageEncoding is how messages appear in JSON.
type messageEncoding string

const (
	encodingJSON   messageEncoding = "json"
	encodingBase64 messageEncoding = "base64"
)

func validateEncoding(encoding messageEncoding) error {
	if encoding != encodingJSON && encoding != encodingBase64 {
		return backend.NewInvalidArgumentError(`encoding is %.60q; expected "json" or "base64"`, encoding)
	}
	return nil
}

// requestDecoder decodes an HTTP body. The request's messages may alias body.
type requestDecoder func(body []byte) (backend.Message, messageEncoding, error)

// requestDecoders is keyed by operation name.
var requestDecoders = map[string]requestDecoder{
	"commit": decodeCommit,
	"read": func(body []byte) (backend.Message, messageEncoding, error) {
		request, encoding := new(pb.ReadRequest), encodingJSON
		err := decodeObject(body, jsonField{"session_id", &request.SessionId}, jsonField{"encoding", &encoding},
			jsonField{"from_index", &request.FromIndex}, jsonField{"last_count", &request.LastCount},
			jsonField{"limit", &request.Limit},
			jsonField{"after_version", &request.AfterVersion}, jsonField{"wait_ms", &request.WaitMs},
			jsonField{"with_commit_times", &request.WithCommitTimes},
			jsonField{"with_metadata", &request.WithMetadata})
		return request, encoding, err
	},
	"stat": func(body []byte) (backend.Message, messageEncoding, error) {
		request := new(pb.StatRequest)
		return request, encodingJSON, decodeObject(body, jsonField{"session_id", &request.SessionId})
	},
	"delete": func(body []byte) (backend.Message, messageEncoding, error) {
		request := new(pb.DeleteRequest)
		return request, encodingJSON, decodeObject(body, jsonField{"session_id", &request.SessionId},
			jsonField{"commit_id", &request.CommitId}, jsonField{"expected_version", &request.ExpectedVersion},
			jsonField{"writer_epoch", (*positiveInteger)(&request.WriterEpoch)})
	},
	"delete_prefix": func(body []byte) (backend.Message, messageEncoding, error) {
		request := new(pb.DeletePrefixRequest)
		return request, encodingJSON, decodeObject(body, jsonField{"prefix", &request.Prefix},
			jsonField{"cursor", &request.Cursor}, jsonField{"dry_run", &request.DryRun})
	},
	"watch_ticket": func(body []byte) (backend.Message, messageEncoding, error) {
		request := new(pb.WatchTicketRequest)
		return request, encodingJSON, decodeObject(body, jsonField{"session_id", &request.SessionId},
			jsonField{"expires_in_ms", &request.ExpiresInMs})
	},
	"list": func(body []byte) (backend.Message, messageEncoding, error) {
		request, orderName := new(pb.ListRequest), "id"
		err := decodeObject(body, jsonField{"prefix", &request.Prefix},
			jsonField{"cursor", &request.Cursor}, jsonField{"limit", &request.Limit}, jsonField{"order", &orderName})
		if err == nil {
			request.Order, err = backend.ParseListOrder(orderName)
		}
		return request, encodingJSON, err
	},
	"flush": func(body []byte) (backend.Message, messageEncoding, error) {
		var sessionID *string
		if err := decodeObject(body, jsonField{"session_id", &sessionID}); err != nil || sessionID == nil {
			return new(pb.FlushRequest), encodingJSON, err
		}
		if err := backend.ValidateSessionID(*sessionID); err != nil { // An empty ID would flush every session.
			return nil, encodingJSON, err
		}
		return &pb.FlushRequest{SessionId: *sessionID}, encodingJSON, nil
	},
}

// decodeCommit leaves only the fields other than messages to the decoder. An invalid body is decoded
// again as a whole, so that the error has its byte offset.
func decodeCommit(body []byte) (backend.Message, messageEncoding, error) {
	var request *pb.CommitRequest
	var encoding messageEncoding
	var clearsMetadata bool
	decodeFields := func(object []byte) error {
		request, encoding = new(pb.CommitRequest), encodingJSON
		return decodeObject(object, jsonField{"session_id", &request.SessionId},
			jsonField{"messages", &request.Messages},
			jsonField{"encoding", &encoding}, jsonField{"commit_id", &request.CommitId},
			jsonField{"expected_version", &request.ExpectedVersion},
			jsonField{"truncate_from", &request.TruncateFrom}, jsonField{"trim_before", &request.TrimBefore},
			jsonField{"metadata", &request.Metadata}, jsonField{"clear_metadata", &clearsMetadata},
			jsonField{"acquire_writer", &request.AcquireWriter},
			jsonField{"writer_epoch", (*positiveInteger)(&request.WriterEpoch)},
			jsonField{"sequence", (*positiveInteger)(&request.Sequence)},
			jsonField{"close", &request.Close}, jsonField{"ttl_ms", &request.TtlMs},
			jsonField{"original_time", &request.OriginalTime})
	}
	messages, remainder, isCut := messagetext.CutJSONArray(body, "messages", backend.MaxMessageCount)
	if isCut && decodeFields(remainder) == nil {
		request.Messages = messages
	} else if err := decodeFields(body); err != nil {
		return nil, encoding, err
	}
	if clearsMetadata {
		if request.Metadata != nil {
			return nil, encoding, backend.NewInvalidArgumentError("metadata and clear_metadata are mutually exclusive")
		}
		request.Metadata = []byte{}
	}
	if encoding == encodingBase64 {
		return request, encoding, decodeBase64Messages(request.Messages)
	}
	return request, encoding, nil
}

// jsonField is a member of a request object. The type of target selects the JSON type.
type jsonField struct {
	name   string
	target any
}

// positiveInteger is a field whose protobuf form takes 0 for its absence. An explicit 0 would drop a condition.
type positiveInteger uint64

// permissiveSyntax accepts inside a message all that the JSON grammar does: duplicate names and
// escaped lone surrogates. Invalid UTF-8 is checked separately.
var permissiveSyntax = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// objectDecoder decodes one request body without copying it.
type objectDecoder struct {
	*jsontext.Decoder
	body []byte
}

// decodeObject decodes body into fields. An empty body is an empty object, and null is an absent field.
func decodeObject(body []byte, fields ...jsonField) error {
	if len(body) == 0 {
		return nil
	}
	decoder := objectDecoder{Decoder: jsontext.NewDecoder(bytes.NewBuffer(body), permissiveSyntax...), body: body}
	if decoder.PeekKind() != '{' {
		return decoder.newTypeError("the request body", "an object")
	}
	_, _ = decoder.ReadToken()
	var seenFields uint
	for decoder.PeekKind() != '}' {
		name, err := decoder.readString("a field name")
		if err != nil {
			return err
		}
		index := slices.IndexFunc(fields, func(field jsonField) bool { return field.name == name })
		if index < 0 {
			return newUnknownFieldError(name, fields)
		}
		if seenFields&(1<<index) != 0 {
			return backend.NewInvalidArgumentError("field %q occurs more than once", name)
		}
		seenFields |= 1 << index
		if err := decoder.readField(fields[index]); err != nil {
			return err
		}
	}
	if _, err := decoder.ReadToken(); err != nil {
		return newSyntaxError(err)
	}
	if end := decoder.InputOffset(); len(bytes.TrimLeft(body[end:], jsonWhitespace)) > 0 {
		return backend.NewInvalidArgumentError("the request body has data after the object, which ends at byte %d", end)
	}
	return nil
}

const jsonWhitespace = " \t\r\n"

func newUnknownFieldError(name string, fields []jsonField) error {
	names := make([]string, len(fields))
	for index, field := range fields {
		names[index] = field.name
	}
	return backend.NewInvalidArgumentError("field %.200q is unknown; expected one of %s",
		name, strings.Join(names, ", "))
}

func newSyntaxError(err error) error {
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return backend.NewInvalidArgumentError("the request body is not valid JSON at byte %d: %v",
			syntaxError.ByteOffset, syntaxError.Err)
	}
	return backend.NewInvalidArgumentError("the request body is not valid JSON: %v", io.ErrUnexpectedEOF)
}

// readSource returns the source bytes of the next value, as a slice of the body.
func (d objectDecoder) readSource() ([]byte, error) {
	value, err := d.ReadValue()
	if err != nil {
		return nil, newSyntaxError(err)
	}
	end := int(d.InputOffset())
	return d.body[end-len(value) : end : end], nil
}

// newTypeError describes the next value, or the syntax error in it.
func (d objectDecoder) newTypeError(name, expected string) error {
	source, err := d.readSource()
	if err != nil {
		return err
	}
	return newValueError(name, source, expected)
}

func newValueError(name string, source []byte, expected string) error {
	return backend.NewInvalidArgumentError("%s is %s; expected %s", name,
		strings.ToValidUTF8(fmt.Sprintf("%.60s", source), "?"), expected)
}

func (d objectDecoder) readField(field jsonField) (err error) {
	if d.PeekKind() == 'n' {
		_, err = d.readSource()
		return err
	}
	var number uint64
	switch target := field.target.(type) {
	case *string:
		*target, err = d.readString(field.name)
	case **string:
		*target = new(string)
		**target, err = d.readString(field.name)
	case *uint64:
		*target, err = d.readInteger(field.name, math.MaxUint64)
	case *positiveInteger:
		if number, err = d.readInteger(field.name, math.MaxUint64); err == nil && number == 0 {
			err = newValueError(field.name, []byte("0"), "a positive integer")
		}
		*target = positiveInteger(number)
	case *int64:
		*target, err = d.readTime(field.name)
	case **uint64:
		number, err = d.readInteger(field.name, math.MaxUint64)
		*target = &number
	case *uint32:
		number, err = d.readInteger(field.name, math.MaxUint32)
		*target = uint32(number)
	case *bool:
		*target, err = d.readBoolean(field.name)
	case *[]byte:
		*target, err = d.readSource()
	case *[][]byte:
		*target, err = d.readMessages()
	case *messageEncoding:
		var name string
		name, err = d.readString(field.name)
		*target = messageEncoding(name)
		if err == nil {
			err = validateEncoding(*target)
		}
	}
	return err
}

// readString refuses what other decoders replace with U+FFFD, which would merge distinct IDs.
func (d objectDecoder) readString(name string) (string, error) {
	if d.PeekKind() != '"' {
		return "", d.newTypeError(name, "a string")
	}
	source, err := d.readSource()
	if err != nil {
		return "", err
	}
	value, err := jsontext.AppendUnquote(nil, source)
	if err != nil {
		return "", newValueError(name, source, "valid UTF-8 without lone surrogates")
	}
	return string(value), nil
}

// readTime returns Unix microseconds.
func (d objectDecoder) readTime(name string) (int64, error) {
	text, err := d.readString(name)
	if err != nil {
		return 0, err
	}
	value, err := time.Parse(time.RFC3339, text)
	if err != nil || value.UnixMicro() <= 0 {
		return 0, newValueError(name, []byte(text), "an RFC 3339 time after 1970")
	}
	return value.UnixMicro(), nil
}

func (d objectDecoder) readBoolean(name string) (bool, error) {
	kind := d.PeekKind()
	if kind != 't' && kind != 'f' {
		return false, d.newTypeError(name, "true or false")
	}
	_, err := d.readSource()
	return kind == 't', err
}

func (d objectDecoder) readInteger(name string, limit uint64) (uint64, error) {
	source, err := d.readSource()
	if err != nil {
		return 0, err
	}
	value, err := strconv.ParseUint(string(source[:min(len(source), 32)]), 10, 64)
	if errors.Is(err, strconv.ErrRange) || value > limit {
		return 0, newValueError(name, source, "at most "+strconv.FormatUint(limit, 10))
	} else if err != nil {
		return 0, newValueError(name, source, "a non-negative integer without a fraction or an exponent")
	}
	return value, nil
}

func (d objectDecoder) readMessages() ([][]byte, error) {
	if d.PeekKind() != '[' {
		return nil, d.newTypeError("messages", "an array")
	}
	_, _ = d.ReadToken()
	messages := make([][]byte, 0, 8)
	count := 0
	for ; d.PeekKind() != ']'; count++ {
		source, err := d.readSource()
		if err != nil {
			return nil, err
		}
		if !utf8.Valid(source) {
			return nil, backend.NewInvalidArgumentError(
				`messages[%d] has invalid UTF-8; use "encoding": "base64" for binary data`, count)
		}
		if count < backend.MaxMessageCount {
			messages = append(messages, source)
		}
	}
	if _, err := d.ReadToken(); err != nil {
		return nil, newSyntaxError(err)
	}
	if count > backend.MaxMessageCount {
		return nil, backend.NewMessageCountError(count)
	}
	return messages, nil
}

// decodeBase64Messages replaces each JSON string with the bytes that it encodes.
func decodeBase64Messages(messages [][]byte) error {
	size := 0
	for _, source := range messages {
		size += base64.StdEncoding.DecodedLen(len(source))
	}
	decoded := make([]byte, 0, size)
	for index, source := range messages {
		if source[0] != '"' {
			return newValueError(fmt.Sprintf("messages[%d]", index), source, "a base64 string")
		}
		text := source[1 : len(source)-1]
		if bytes.IndexByte(text, '\\') >= 0 {
			text, _ = jsontext.AppendUnquote(nil, source) // A lone surrogate fails below.
		}
		start := len(decoded)
		var err error
		decoded, err = base64.StdEncoding.AppendDecode(decoded, text)
		if err != nil {
			return backend.NewInvalidArgumentError("messages[%d] is not standard base64 with padding: %v", index, err)
		}
		messages[index] = decoded[start:]
	}
	return nil
}
