package importer

import (
	"bytes"
	"context"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// sessionState is what the last line of an exported session has besides its commit.
type sessionState struct {
	metadata        []byte
	isClosed        bool
	ttlMilliseconds uint64
}

// getSessionState accepts nil.
func getSessionState(head *client.StatResponse) sessionState {
	return sessionState{head.GetMetadata(), head.GetClosed(), head.GetTtlMs()}
}

func (s sessionState) isEqual(other sessionState) bool {
	return bytes.Equal(s.metadata, other.metadata) && s.isClosed == other.isClosed &&
		s.ttlMilliseconds == other.ttlMilliseconds
}

func (s *sessionState) applyRequest(request *client.CommitRequest) {
	if request.Metadata != nil {
		s.metadata = request.Metadata
	}
	if request.TtlMs != nil {
		s.ttlMilliseconds = *request.TtlMs
	}
	s.isClosed = s.isClosed || request.Close
}

// addMissingState sets each part of the state of c that the session lacks, and reports whether there is one. An import
// replaces nothing, except a TTL that would delete the session earlier than that of the input.
func (w *writer) addMissingState(c *chunk, request *client.CommitRequest) bool {
	if len(w.state.metadata) == 0 {
		request.Metadata = c.metadata
	}
	if w.state.ttlMilliseconds == 0 && c.ttlMilliseconds != 0 || w.expiresBefore(c) {
		request.TtlMs = new(c.ttlMilliseconds)
	}
	request.Close = c.isClosed && !w.state.isClosed
	return request.Metadata != nil || request.TtlMs != nil || request.Close
}

// expiresBefore reports whether c ends an exported session that has a longer TTL than the stored one, or none.
func (w *writer) expiresBefore(c *chunk) bool {
	return len(c.commits) > 0 && !c.hasSuccessor && w.state.ttlMilliseconds != 0 &&
		(c.ttlMilliseconds == 0 || c.ttlMilliseconds > w.state.ttlMilliseconds)
}

// completeState sets the state and the last time of c if no commit of its messages has done so. Any commit of another
// writer may have cleared the state, so only the version of an import gets it.
func (w *writer) completeState(ctx context.Context, c *chunk) error {
	commits := c.listCommits(w.omitsTimes.Load())
	isOwnVersion := w.writtenVersions[keyspace.HashSessionID(w.sessionID)] == w.version
	// An interrupted import leaves the time of the last messages, which no commit of another writer has.
	if count := len(commits); count > 1 && commits[count-2].nextIndex == w.nextIndex && w.hasInputHistory() {
		isOwnVersion = isOwnVersion || w.updateTime != 0 && w.updateTime == commits[count-2].commitTime
	}
	request := &client.CommitRequest{OriginalTime: commits[len(commits)-1].commitTime}
	lacksTime := isOwnVersion && request.OriginalTime != 0 && request.OriginalTime != w.updateTime
	if isOwnVersion && w.nextIndex == c.getNextIndex() &&
		(w.addMissingState(c, request) || lacksTime) {
		if err := w.commit(ctx, request); err != nil {
			return err
		}
	}
	reportDifference := func(isDifferent bool, name string) {
		if isDifferent {
			w.reportWarning("%s: session %q keeps its current %s, which differs from that of the input",
				c.location, c.sessionID, name)
		}
	}
	reportDifference(c.metadata != nil && !bytes.Equal(c.metadata, w.state.metadata), "metadata")
	hasOtherTTL := c.ttlMilliseconds != 0 && c.ttlMilliseconds != w.state.ttlMilliseconds
	reportDifference(hasOtherTTL || w.expiresBefore(c), "TTL")
	reportDifference(c.isClosed && !w.state.isClosed, "open state")
	return nil
}
