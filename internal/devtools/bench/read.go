package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/client"
)

const (
	tailReadLength = 20
	// maxReadsInFlight bounds the goroutines of reads.
	maxReadsInFlight = 50_000
)

// startRead runs a read or a list in the background.
func (r *Run) startRead(kind latencyKind, connection *client.Client, session *session, scheduledTime time.Duration) {
	if r.backgroundCount.Load() >= maxReadsInFlight {
		r.recorder.recordRequest(kind, scheduledTime, scheduledTime, errOverloaded)
		return
	}
	r.backgroundCount.Add(1)
	r.requests.Go(func() {
		defer r.backgroundCount.Add(-1)
		var violation, err error
		if kind == listRequest {
			violation, err = listSessions(connection, session)
		} else {
			request := &client.ReadRequest{SessionId: session.id}
			if kind == tailRead {
				request.LastCount = new(uint64(tailReadLength))
			}
			var checker *historyChecker
			checker, err = r.readHistory(context.Background(), connection, session, request, false)
			if err == nil {
				violation = checker.finishCheck(request.GetLastCount())
			}
		}
		r.recorder.recordRequest(kind, scheduledTime, r.getOffset(), err)
		r.reportViolation(session, latencyKindNames[kind], violation)
	})
}

// readHistory passes the pages of request to a new checker. It starts again if messages are removed
// between two pages.
func (r *Run) readHistory(
	ctx context.Context, connection *client.Client, session *session, request *client.ReadRequest, isFinal bool,
) (checker *historyChecker, err error) {
	const maxAttemptCount = 10
	for range maxAttemptCount {
		checker = r.newHistoryChecker(session, isFinal)
		err = checker.readPages(ctx, connection, request)
		if !errors.Is(err, client.ErrHistoryChanged) {
			break
		}
	}
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return checker, err
}

func (c *historyChecker) readPages(ctx context.Context, connection *client.Client, request *client.ReadRequest) error {
	for page, err := range connection.ReadPages(ctx, request) {
		if err != nil {
			return err
		}
		c.addMessages(page.FirstIndex, page.Version, page.Messages)
		if c.violation == nil && page.NextIndex != c.nextIndex {
			c.violation = fmt.Errorf("a page of %d messages has first_index %d and next_index %d",
				len(page.Messages), page.FirstIndex, page.NextIndex)
		}
	}
	return nil
}

// listSessions lists the sessions of the ten slots around that of session, and expects it among them.
func listSessions(connection *client.Client, session *session) (violation, err error) {
	floor, prefix := session.getFloor(), session.id[:strings.LastIndexByte(session.id, '-')-1]
	var listed []*client.SessionSummary
	for summary, err := range connection.ListAll(context.Background(), prefix) {
		if err != nil {
			return nil, err
		}
		if !strings.HasPrefix(summary.SessionId, prefix) ||
			(len(listed) > 0 && summary.SessionId <= listed[len(listed)-1].SessionId) {
			return fmt.Errorf("session %q is out of order or lacks the prefix %q", summary.SessionId, prefix), nil
		}
		listed = append(listed, summary)
	}
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if !session.wasRewrittenSinceLocked(floor) &&
		!slices.ContainsFunc(listed, func(summary *client.SessionSummary) bool {
			return summary.SessionId == session.id && summary.Version >= floor.version
		}) {
		return fmt.Errorf("the session is not listed with version %d or later", floor.version), nil
	}
	return nil, nil
}
