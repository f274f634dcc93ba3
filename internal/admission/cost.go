package admission

const (
	// ExecutionCapacity is the capacity of the Queue in front of a node's partitions. A single token gets about
	// 3,000 typical requests of it: enough for 100,000 per second at a commit latency of 30 ms, and few enough
	// for a node that completes 10,000 per second to finish them in the last quarter of a timeout of 2 s.
	ExecutionCapacity = 16 << 20
	// requestCost is the work of one request, as a number of bytes.
	requestCost = 2 << 10
	// MaxChargedSize is the size above which a partition replicates a write in fragments between other writes.
	// The memory for requests bounds such writes, and charging their size would make small ones wait for them.
	MaxChargedSize = 128 << 10
)

// GetExecutionCost returns what a request of size bytes takes of ExecutionCapacity.
func GetExecutionCost(size int) int {
	if size > MaxChargedSize {
		return requestCost
	}
	return requestCost + size
}

// GetSequencedCost is GetExecutionCost for a commit with a sequence. A small one needs no deduplication record, and its
// writer sends many per packet, so it is about a quarter of the work. See journal/subscriptions.md.
func GetSequencedCost(size int) int { return min(max(requestCost/4, 4*size), GetExecutionCost(size)) }
