package tree

import (
	"bytes"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// HasRequest reports whether a run remembers the request with digest. It reads only local files.
func (t *Tree) HasRequest(sessionHash keyspace.SessionHash, digest uint64) (isFound bool, err error) {
	l := lookupPool.Get().(*lookup)
	defer lookupPool.Put(l)
	l.key = format.AppendRequestKey(l.key[:0], sessionHash, digest)
	cursor, sessionKey := &l.cursor, l.key[:format.SessionKeySize]
	for _, reader := range slices.Backward(t.runs) {
		if reader.Run.Requests == nil {
			continue
		}
		cursor.Reset(reader.Content, reader.Run.File, reader.Run.Requests)
		passesFilter := cursor.TestFilter(uint64(sessionHash)) &&
			(!reader.Run.HasDigestFilter || cursor.TestFilter(digest))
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
