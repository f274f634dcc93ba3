package http

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// watchQuery holds the parameters of GET /v1/watch.
type watchQuery struct {
	position       readcursor.Position
	encoding       messageEncoding
	ticket, cursor string
}

func parseWatchQuery(request *http.Request) (watchQuery, error) {
	query := watchQuery{position: readcursor.Position{Request: new(pb.ReadRequest)}, encoding: encodingJSON}
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return query, backend.NewInvalidArgumentError("the query string is malformed: %v", err)
	}
	for name, values := range parameters {
		if len(values) > 1 {
			return query, backend.NewInvalidArgumentError("parameter %.60q occurs more than once", name)
		}
		if err := query.setParameter(name, values[0]); err != nil {
			return query, err
		}
	}
	if err := backend.ValidateRead(query.position.Request); err != nil {
		return query, err
	}
	// An EventSource reconnects to its original URL, so the header is newer than the parameter.
	if err := query.position.ApplyCursor(cmp.Or(request.Header.Get("Last-Event-ID"), query.cursor)); err != nil {
		return query, err
	}
	return query, nil
}

func (q *watchQuery) setParameter(name, value string) error {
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
		q.encoding = messageEncoding(value)
		return validateEncoding(q.encoding)
	case "with_commit_times":
		if value != "true" && value != "false" {
			return backend.NewInvalidArgumentError("with_commit_times is %.60q; expected true or false", value)
		}
		read.WithCommitTimes = value == "true"
	default:
		return backend.NewInvalidArgumentError("parameter %.60q is unknown; expected one of "+
			"session_id, ticket, cursor, last_count, encoding, with_commit_times", name)
	}
	return nil
}

// authorizeWatch omits sessionID from its error, because that error is written to the audit log.
func authorizeWatch(principal *security.Principal, sessionID string) *pb.Error {
	if principal.AuthorizeSessions(security.RoleReadOnly, "session_id", sessionID) != nil {
		return newPermissionError("the role or the prefix of token %q does not allow reading session_id",
			principal.Name)
	}
	return nil
}
