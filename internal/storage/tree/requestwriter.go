package tree

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// requestsPerValue bounds the requests that one lookup decodes in each run.
const requestsPerValue = 32

// addRequests appends a session, whose hash exceeds all earlier ones, to the request and removal tables. Further calls
// can continue the session with higher digests, if only one of the calls has its removal.
func (w *runWriter) addRequests(session format.SessionRequests) {
	var key [format.RequestKeySize]byte
	hash := session.SessionHash
	if session.Removal.Time != 0 {
		w.value = format.AppendRemoval(w.value[:0], session.Removal)
		w.removals.AddEntry(format.AppendSessionKey(key[:0], hash), w.value, uint64(hash))
	}
	slices.SortFunc(session.Requests, func(a, b format.Request) int {
		w.pacer.CountBytes(comparisonCost)
		return cmp.Compare(a.Digest, b.Digest)
	})
	for requests := range slices.Chunk(session.Requests, requestsPerValue) {
		w.value = format.AppendRequests(w.value[:0], requests)
		w.requests.AddEntry(format.AppendRequestKey(key[:0], hash, requests[len(requests)-1].Digest), w.value,
			uint64(hash))
	}
	if w.flushCount <= maxRecentFlushCount {
		for _, request := range session.Requests {
			w.requests.AddFilterHash(request.Digest)
		}
	}
	w.pacer.CountBytes(entryCost)
}

// finishOptionalTable returns nil for a table without entries.
func finishOptionalTable(table *format.TableWriter) *formatpb.IndexTable {
	if table.IsEmpty() {
		return nil
	}
	return table.Finish()
}
