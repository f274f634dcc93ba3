package flush

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// A ttlQueue holds a ttlScanCount-th of its source within these bounds, so a source is rarely scanned more often.
const (
	ttlScanCount      = 64
	minTTLQueueLength = 1 << 10
	maxTTLQueueLength = 1 << 15
)

// ttlCandidate is a head with a TTL. A later commit may have replaced it.
type ttlCandidate struct {
	// deadline is the result of format.GetTTLDeadline, or the end of the suspension if that is later.
	deadline  int64
	sessionID string
	version   uint64
	ttl       time.Duration
}

func compareCandidates(a, b ttlCandidate) int {
	return cmp.Or(cmp.Compare(a.deadline, b.deadline), strings.Compare(a.sessionID, b.sessionID))
}

// ttlQueue presents the heads of one immutable source, a run or a copy of a memtable, in the order of their deadlines.
// It holds only the next few, so its memory does not grow with the number of sessions.
type ttlQueue struct {
	// candidates is sorted. Its owner removes those that it has handled.
	candidates []ttlCandidate
	// last is the highest candidate of the previous scan.
	last ttlCandidate
	// unscannedDeadline bounds the deadlines after last from below. It is 0 if there are none.
	unscannedDeadline int64
	// suspension orders the restored heads by its end, so that they do not delay the others.
	suspension ttlSuspension
}

// ttlSuspension keeps the heads up to lastVersion until the wall time endTime. The zero value keeps none.
type ttlSuspension struct {
	lastVersion uint64
	endTime     int64
}

// getNextDeadline returns 0 once all heads are handled.
func (q *ttlQueue) getNextDeadline() int64 {
	if len(q.candidates) > 0 {
		return q.candidates[0].deadline
	}
	return q.unscannedDeadline
}

// headScan calls visit for each head of a source.
type headScan func(visit func(sessionID string, head format.Head)) error

// refill takes the next candidates from a source with headCount heads, if q is empty and one may be due at wallTime.
// It skips the due ones for which isReplaced is true.
func (q *ttlQueue) refill(wallTime, headCount int64, scan headScan, isReplaced func(ttlCandidate) bool) error {
	if len(q.candidates) > 0 || q.unscannedDeadline == 0 || q.unscannedDeadline > wallTime {
		return nil
	}
	length := int(min(max(headCount/ttlScanCount, minTTLQueueLength), maxTTLQueueLength))
	var selected []ttlCandidate
	// limit is the lowest candidate that has been dropped, or zero.
	var limit ttlCandidate
	dropExcess := func() {
		if slices.SortFunc(selected, compareCandidates); len(selected) > length {
			selected, limit = selected[:length], selected[length]
		}
	}
	err := scan(func(sessionID string, head format.Head) {
		deadline := format.GetTTLDeadline(head.UpdateTime, head.Extensions)
		if deadline != 0 && head.Version <= q.suspension.lastVersion {
			deadline = max(deadline, q.suspension.endTime)
		}
		candidate := ttlCandidate{deadline, sessionID, head.Version, head.Extensions.GetTTL()}
		if deadline == 0 || compareCandidates(candidate, q.last) <= 0 ||
			limit.deadline != 0 && compareCandidates(candidate, limit) > 0 ||
			deadline <= wallTime && isReplaced(candidate) {
			return
		}
		candidate.sessionID = strings.Clone(sessionID)
		if selected = append(selected, candidate); len(selected) == 2*length {
			dropExcess()
		}
	})
	if err != nil {
		return err
	}
	dropExcess()
	if q.candidates, q.unscannedDeadline = selected, limit.deadline; len(selected) > 0 {
		q.last = selected[len(selected)-1]
	}
	return nil
}
