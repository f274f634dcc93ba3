package http

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/prefixcursor"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// watchQuery holds the parameters of GET /v1/watch.
type watchQuery struct {
	position readcursor.Position
	// prefix is nil for the watch of a session.
	prefix         *pb.WatchPrefixRequest
	encoding       messageEncoding
	ticket, cursor string
	// sendsCommitTimes is the caller's option. The reads also ask for the times, to divide a page between commits.
	sendsCommitTimes bool
}

func parseWatchQuery(request *http.Request) (watchQuery, error) {
	query := watchQuery{position: readcursor.Position{Request: new(pb.ReadRequest)}, encoding: encodingJSON}
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return query, backend.NewInvalidArgumentError("the query string is malformed: %v", err)
	}
	// An EventSource reconnects to its original URL, so the header is newer than the parameter cursor. Some polyfills
	// add a parameter instead of the header.
	lastEventID := cmp.Or(request.Header.Get("Last-Event-ID"), parameters.Get("lastEventId"))
	parameters.Del("lastEventId")
	setParameter := query.setSessionParameter
	if parameters.Has("prefix") {
		query.prefix, setParameter = new(pb.WatchPrefixRequest), query.setPrefixParameter
	}
	for name, values := range parameters {
		if len(values) > 1 {
			return query, backend.NewInvalidArgumentError("parameter %.60q occurs more than once", name)
		}
		if err := setParameter(name, values[0]); err != nil {
			return query, err
		}
	}
	cursor := cmp.Or(lastEventID, query.cursor)
	if query.prefix != nil {
		return query, query.applyPrefixCursor(cursor)
	}
	query.position.Request.WithCommitTimes = query.sendsCommitTimes || query.encoding != encodingProtobuf
	if err := backend.ValidateRead(query.position.Request); err != nil {
		return query, err
	}
	if err := query.position.ApplyCursor(cursor); err != nil {
		return query, err
	}
	return query, nil
}

func (q *watchQuery) applyPrefixCursor(cursor string) error {
	q.prefix.Cursor = cursor
	err := backend.ValidateWatchPrefix(q.prefix)
	if err == nil && cursor != "" {
		_, err = prefixcursor.Parse(cursor, q.prefix.Prefix)
	}
	if err != nil {
		return err
	}
	return nil
}

func (q *watchQuery) setPrefixParameter(name, value string) error {
	switch name {
	case "prefix":
		q.prefix.Prefix = value
	case "cursor":
		q.cursor = value
	case "encoding":
		return q.setEncoding(value)
	case "skip_existing":
		return parseBoolean(name, value, &q.prefix.SkipExisting)
	default:
		return backend.NewInvalidArgumentError(
			"parameter %.60q is unknown with prefix; expected one of prefix, cursor, encoding, skip_existing", name)
	}
	return nil
}

func (q *watchQuery) setEncoding(value string) error {
	if q.encoding = messageEncoding(value); q.encoding == encodingProtobuf {
		return nil
	}
	return validateEncoding(q.encoding)
}

func parseBoolean(name, value string, result *bool) error {
	if value != "true" && value != "false" {
		return backend.NewInvalidArgumentError("%s is %.60q; expected true or false", name, value)
	}
	*result = value == "true"
	return nil
}

func (q *watchQuery) setSessionParameter(name, value string) error {
	read := q.position.Request
	switch name {
	case "session_id":
		read.SessionId = value
	case "ticket":
		q.ticket = value
	case "cursor":
		q.cursor = value
	case "last_count":
		count, err := strconv.ParseUint(value, 10, 64)
		if err != nil {
			return backend.NewInvalidArgumentError("last_count is %.60q; expected a non-negative integer", value)
		}
		read.LastCount = &count
	case "encoding":
		return q.setEncoding(value)
	case "with_commit_times":
		return parseBoolean(name, value, &q.sendsCommitTimes)
	case "with_metadata":
		return parseBoolean(name, value, &read.WithMetadata)
	case "with_truncations":
		return parseBoolean(name, value, &read.WithTruncations)
	default:
		return backend.NewInvalidArgumentError("parameter %.60q is unknown; expected prefix, or one of session_id, "+
			"ticket, cursor, last_count, encoding, with_commit_times, with_metadata, with_truncations", name)
	}
	return nil
}

// getTarget returns the parameter that selects the sessions.
func (q *watchQuery) getTarget() (name, value string) {
	if q.prefix != nil {
		return "prefix", q.prefix.Prefix
	}
	return "session_id", q.position.Request.SessionId
}

// authorize omits the session ID from its error, because that error is written to the audit log.
func (q *watchQuery) authorize(principal *security.Principal) *pb.Error {
	if name, value := q.getTarget(); principal.AuthorizeSessions(security.RoleReadOnly, name, value) != nil {
		return newPermissionError("the role or the prefix of token %q does not allow reading %s", principal.Name, name)
	}
	return nil
}
