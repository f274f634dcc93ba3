package server

import (
	"time"

	"github.com/qcommit/qcommit/internal/admission"
)

// These are all bounds on requests in progress. docs/api.md lists what one token and one connection get of them.
const (
	// A token's requests that wait for execution may occupy maxBacklogSize, including waitingRequestSize each.
	maxBacklogSize     = 96 << 20
	waitingRequestSize = 512

	// Memory has three size classes, so that a small message never waits behind a large one.
	smallSizeLimit  = 256 << 10
	mediumSizeLimit = 2 << 20
	// headSize is the part of a request that is received before its memory is reserved, so that a client that
	// only announces a large request reserves nothing.
	headSize = 16 << 10
	// maxUnreservedSize bounds what has arrived of a token's requests that wait for memory.
	maxUnreservedSize = 128 << 20

	// callCapacity bounds the requests that have a goroutine. One operation of one token gets a quarter of it.
	callCapacity = 4 * 32768
	// A token's lists scan one partition at a time on each coresPerList cores.
	coresPerList = 4
	// clusterListFactor is the number of unary and HTTP lists that run at once, for each scan that may.
	clusterListFactor = 8
	// A stream stops receiving at this many unanswered requests, other than long polls and flushes.
	maxStreamRequestCount = 32768

	// maxRequestTimeout bounds a caller's timeout, and is that of a stream's request without timeout_ms.
	maxRequestTimeout = time.Hour
)

// resources holds the limiters of one hop of a request. A forwarded request holds capacity here while it waits
// for capacity on the next node, so with shared limiters, two nodes that forward to each other could deadlock.
type resources struct {
	execution, lists, calls, unsentResponses *limiter
	requests, responses                      budget
	// The dispatcher of execution owns these fields. hasAdmitted is false if its round has only expired requests.
	hasAdmitted bool
	round       map[*stream]*requestRun
}

// newResources returns limiters under which one token runs listCount lists at once.
func (s *Server) newResources(listCount int) *resources {
	r := &resources{
		execution:       newLimiter("requests", admission.ExecutionCapacity, maxBacklogSize),
		lists:           newLimiter("lists", 2*listCount, maxBacklogSize),
		calls:           newLimiter("concurrent calls", callCapacity, 0),
		unsentResponses: newLimiter("unsent responses", 128<<20, maxBacklogSize),
		requests:        newBudget("request bodies", 256<<20, 48<<20, 128<<20),
		responses:       newBudget("read responses", 64<<20, 48<<20, 128<<20),
		round:           map[*stream]*requestRun{},
	}
	r.execution.finishRound = func() { s.finishRound(r) }
	return r
}

// budget has one limiter of bytes for each size class.
type budget [3]*limiter

func newBudget(resource string, capacities ...int) (b budget) {
	for index, capacity := range capacities {
		b[index] = newLimiter(resource, capacity, maxUnreservedSize)
	}
	return b
}

func (b *budget) getClass(size int) *limiter {
	switch {
	case size <= smallSizeLimit:
		return b[0]
	case size <= mediumSizeLimit:
		return b[1]
	default:
		return b[2]
	}
}
