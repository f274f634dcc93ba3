package server

import (
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxDeferredReadCount keeps the reads of one pass within the interval between passes.
	maxDeferredReadCount = 4
	// maxReadDeferral is the longest interval between passes for which a read waits.
	maxReadDeferral = time.Millisecond
)

// deferredReads holds confirmed reads until the request poller's next pass, for which its goroutine wakes anyway.
// Waking another thread would cost more than a short read from memory. See journal/capacity.md.
type deferredReads struct {
	mutex sync.Mutex // guards the fields below
	// isOpen promises another call of finishPass.
	isOpen  bool
	queries [maxDeferredReadCount]*streamQuery
	count   int
}

// shouldDeferReads is false for a load that consists mostly of reads, whose rate the wait would lower.
func shouldDeferReads(submissions []backend.Submission, interval time.Duration) bool {
	readCount := 0
	for _, submission := range submissions {
		if submission.Read != nil {
			readCount++
		}
	}
	return interval > 0 && interval <= maxReadDeferral && 2*readCount <= len(submissions)
}

func (d *deferredReads) tryAdd(q *streamQuery) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isOpen || d.count == len(d.queries) {
		return false
	}
	d.queries[d.count] = q
	d.count++
	return true
}

// finishPass answers each deferred read or starts its goroutine. It does not block.
func (d *deferredReads) finishPass(staysOpen bool) {
	d.mutex.Lock()
	queries, count := d.queries, d.count
	clear(d.queries[:])
	d.count = 0
	d.isOpen = staysOpen
	d.mutex.Unlock()
	for _, q := range queries[:count] {
		if response := q.readFromMemory(); response != nil {
			q.finish(response)
		} else {
			go q.run()
		}
	}
}

// readFromMemory returns a response whose memory is reserved, or nil.
func (q *streamQuery) readFromMemory() *pb.Response {
	request := q.request.(*pb.ReadRequest)
	q.memory.limit = int(request.SizeLimit)
	if q.snapshot == nil {
		return nil
	}
	page := q.snapshot.TryReadPage(backend.WithReadReservation(q.stream.queryContext, &q.memory))
	if page == nil {
		return nil
	}
	q.read = q.stream.server.options.Backend.Read
	q.stream.server.setClusterID(page)
	response := &pb.Response{Id: q.id, Read: page}
	size := response.SizeVT()
	if err := q.memory.Reserve(size, size); err != nil {
		return nil
	}
	return response
}
