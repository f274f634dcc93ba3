package tree

import (
	"bytes"
	"cmp"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// HasRequest reports whether a run remembers the request with digest. It reads only local files. It may omit a request
// whose record FindDedup returns.
func (t *Tree) HasRequest(sessionHash keyspace.SessionHash, digest uint64) (isFound bool, err error) {
	l := acquireLookup()
	defer lookupPool.Put(l)
	l.key = format.AppendRequestKey(l.key[:0], sessionHash, digest)
	cursor, sessionKey := &l.cursor, l.key[:format.SessionKeySize]
	sessionProbe, digestProbe := format.NewFilterProbe(uint64(sessionHash)), format.NewFilterProbe(digest)
	// The digest excludes more runs than the session, which is in most recent ones.
	l.addCandidates(t.digestFilters, &digestProbe)
	l.addCandidates(t.requestFilters, &sessionProbe)
	for _, runIndex := range l.candidates {
		reader, filter := t.runs[runIndex], cmp.Or(t.digestFilters[runIndex], t.requestFilters[runIndex])
		passesFilter := l.testFilter(filter, reader.Content, &sessionProbe) &&
			(!reader.Run.HasDigestFilter || l.testFilter(filter, reader.Content, &digestProbe))
		if passesFilter && cursor.Seek(l.key) && bytes.HasPrefix(cursor.Key, sessionKey) {
			cursor.Err = format.DecodeRequests(cursor.Value, func(request format.Request) {
				isFound = isFound || request.Digest == digest
			})
		}
		if isFound || cursor.Err != nil {
			return isFound, cursor.Err
		}
	}
	return false, nil
}
