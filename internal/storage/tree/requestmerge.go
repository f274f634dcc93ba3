package tree

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// requestBatchSize is the number of requests that a merge passes to its writer at once.
const requestBatchSize = 128 * requestsPerValue

// hashCursor scans a request or removal table, one value at a time.
type hashCursor struct {
	cursor      format.Cursor
	hasRequests bool
	sessionHash keyspace.SessionHash
	isExhausted bool
	// decoded holds the last value of a request table, after the removal of the newer runs. Its first mergedCount
	// requests are merged.
	decoded     format.SessionRequests
	mergedCount int
}

// recordMove takes the result of a movement of the cursor.
func (c *hashCursor) recordMove(isValid bool) (err error) {
	c.isExhausted = !isValid
	if c.isExhausted {
		return c.cursor.Err
	}
	c.sessionHash, err = format.DecodeSessionHash(c.cursor.Key)
	return err
}

func (c *hashCursor) isAtSession(hash keyspace.SessionHash) bool {
	return !c.isExhausted && c.sessionHash == hash
}

func (c *hashCursor) consumeRemovals(session *format.SessionRequests) error {
	for c.isAtSession(session.SessionHash) {
		removal, err := format.DecodeRemoval(c.cursor.Value)
		session.AddOlderRemoval(removal)
		if err = cmp.Or(err, c.recordMove(c.cursor.Next())); err != nil {
			return err
		}
	}
	return nil
}

// loadRequests decodes the session's next value if the last one is merged.
func (c *hashCursor) loadRequests() (err error) {
	for err == nil && c.isSessionMerged() && c.isAtSession(c.decoded.SessionHash) {
		c.decoded.Requests, c.mergedCount = c.decoded.Requests[:0], 0
		err = cmp.Or(format.DecodeRequests(c.cursor.Value, c.decoded.AddOlderRequest), c.recordMove(c.cursor.Next()))
	}
	return err
}

// isSessionMerged follows loadRequests.
func (c *hashCursor) isSessionMerged() bool { return c.mergedCount == len(c.decoded.Requests) }

func (c *hashCursor) getNextRequest() format.Request { return c.decoded.Requests[c.mergedCount] }

// openHashCursors returns the cursors from the newest change to the oldest. A run's requests count as
// newer than its removals, because they already reflect them.
func openHashCursors(runs []RunReader, firstHash uint64) (cursors []*hashCursor, err error) {
	for _, reader := range slices.Backward(runs) {
		openTable := func(table *formatpb.IndexTable, opened *hashCursor) {
			if table != nil && err == nil {
				opened.cursor.Reset(reader.Content, reader.Run.File, table)
				err = opened.recordMove(opened.cursor.Seek(binary.BigEndian.AppendUint64(nil, firstHash)))
				cursors = append(cursors, opened)
			}
		}
		openTable(reader.Run.Requests, &hashCursor{hasRequests: true})
		openTable(reader.Run.Removals, &hashCursor{})
	}
	return cursors, err
}

// mergeRequests writes the unexpired requests of the partition's range.
func (m *merger) mergeRequests() error {
	newerCursors, err := openRemovalCursors(m.NewerRuns, m.Manifest.FirstHash)
	if err != nil {
		return err
	}
	cursors, err := openHashCursors(m.Runs, m.Manifest.FirstHash)
	cursors = append(newerCursors, cursors...)
	isFinished := func(c *hashCursor) bool { return c.isExhausted || uint64(c.sessionHash) > m.Manifest.LastHash }
	var session format.SessionRequests
	var sources []*hashCursor
	for err == nil {
		cursors = slices.DeleteFunc(cursors, isFinished)
		if len(cursors) == 0 {
			break
		}
		lowest := slices.MinFunc(cursors, func(a, b *hashCursor) int {
			return cmp.Compare(a.sessionHash, b.sessionHash)
		})
		session = format.SessionRequests{SessionHash: lowest.sessionHash, Requests: session.Requests[:0]}
		sources, err = startSession(sources[:0], cursors, &session)
		if err == nil {
			err = m.mergeSessionRequests(sources, &session)
		}
	}
	return err
}

// startSession adds the removals of cursors to session, and appends the cursors that have its requests to sources.
func startSession(sources, cursors []*hashCursor, session *format.SessionRequests) (_ []*hashCursor, err error) {
	for index := 0; index < len(cursors) && err == nil; index++ {
		if c := cursors[index]; !c.hasRequests {
			err = c.consumeRemovals(session)
		} else if c.isAtSession(session.SessionHash) {
			c.decoded.SessionHash, c.decoded.Removal = session.SessionHash, session.Removal
			sources, err = append(sources, c), c.loadRequests()
		}
	}
	return slices.DeleteFunc(sources, (*hashCursor).isSessionMerged), err
}

// mergeSessionRequests merges sources, each of which is sorted by digest, in memory that does not depend on their size.
func (m *merger) mergeSessionRequests(sources []*hashCursor, session *format.SessionRequests) error {
	compareDigests := func(a, b *hashCursor) int {
		return cmp.Compare(a.getNextRequest().Digest, b.getNextRequest().Digest)
	}
	hasRequests := false
	for count := 1; len(sources) > 0; count++ {
		lowest := slices.MinFunc(sources, compareDigests)
		if request := lowest.getNextRequest(); !request.IsExpired(m.Now) {
			session.Requests, hasRequests = append(session.Requests, request), true
		}
		lowest.mergedCount++
		if err := lowest.loadRequests(); err != nil {
			return err
		} else if lowest.isSessionMerged() {
			sources = slices.DeleteFunc(sources, (*hashCursor).isSessionMerged)
		}
		if len(session.Requests) == requestBatchSize {
			m.writer.addRequests(format.SessionRequests{SessionHash: session.SessionHash, Requests: session.Requests})
			session.Requests = session.Requests[:0]
		}
		if count%requestBatchSize == 0 {
			if err := m.paceRequests(requestBatchSize); err != nil {
				return err
			}
		}
	}
	// Any other merge cannot know whether a removal concerns the requests of older runs.
	if hasRequests || !m.completesRemovals() {
		m.writer.addRequests(*session)
	}
	return m.paceRequests(len(session.Requests))
}

func (m *merger) paceRequests(count int) error {
	if err := m.writer.getError(); err != nil {
		return err
	}
	return m.Pace(int64(entryCost + comparisonCost*count))
}
