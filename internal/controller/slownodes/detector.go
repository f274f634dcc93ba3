// Package slownodes finds the nodes whose latencies are well above those of the others. A quorum hides a slow
// follower, but one slow leader sets the tail latency of the whole cluster. Package balancer acts on the result.
//
// Nodes are compared only with each other, and fewer than half are ever slow. The package is pure.
package slownodes

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

const (
	// confirmationTime is how long a node exceeds a limit before it is slow. It is longer than one stall stays in
	// the reported latencies.
	confirmationTime = 4500 * time.Millisecond
	// A node has recovered once its excess has been below recoveredExcess for recoveryTime.
	recoveredExcess = 0.75
	recoveryTime    = 10 * time.Second
	// A node may be slow only while it leads. Each time that it is slow again within backoffExpiry,
	// it stays slow backoffFactor times as long, up to maxBackoff.
	backoffFactor = 6
	maxBackoff    = 30 * time.Minute
	backoffExpiry = 6 * time.Hour
)

// Node is the input and the output of Detector.UpdateNodes.
type Node struct {
	ID   uint64
	Zone string
	// Latency is nil if the node has not reported any.
	Latency *controllerpb.NodeLatency
	// Load is proportional to the work that the node's requests and replicas cause. Utilization is that of its CPUs.
	Load, Utilization float64
	// SlowReason is empty unless the node is slow.
	SlowReason string
}

// nodeHistory is what a Detector remembers of one node.
type nodeHistory struct {
	// timeAboveLimit grows while the node exceeds a limit, and shrinks as fast while it does not.
	timeAboveLimit time.Duration
	// lastUnrecovered is the last time with an excess above recoveredExcess.
	lastUpdate, lastUnrecovered time.Duration
	// backoff is the least time from lastChange to a recovery. It is 0 if the node has not been slow recently.
	lastChange, backoff time.Duration
}

// Detector adds hysteresis to the comparison of nodes. The zero value is valid.
type Detector struct{ histories map[uint64]*nodeHistory }

// UpdateNodes sets or clears the SlowReason of nodes at the monotonic time now.
func (d *Detector) UpdateNodes(nodes []Node, now time.Duration) {
	comparisons := compareNodes(nodes)
	d.updateHistories(nodes, comparisons, now)
	slowCount := 0
	for index, node := range nodes {
		switch history := d.histories[node.ID]; {
		case node.SlowReason == "":
		case now-history.lastUnrecovered >= recoveryTime && now-history.lastChange >= history.backoff:
			nodes[index].SlowReason, history.lastChange = "", now
		default:
			slowCount++
		}
	}
	for index, node := range nodes {
		history := d.histories[node.ID]
		if node.SlowReason != "" || history.timeAboveLimit < confirmationTime {
			continue
		}
		if slowCount < (len(nodes)-1)/2 {
			slowCount++
		} else if history.backoff > 0 || !d.endOneBackoff(nodes, now) {
			continue
		}
		nodes[index].SlowReason, history.lastChange = comparisons[index].reason, now
		history.backoff = min(max(comparisons[index].minBackoff, backoffFactor*history.backoff), maxBackoff)
	}
}

func (d *Detector) updateHistories(nodes []Node, comparisons []comparison, now time.Duration) {
	histories := make(map[uint64]*nodeHistory, len(nodes))
	for index, node := range nodes {
		history := d.histories[node.ID]
		if history == nil {
			history = &nodeHistory{lastUpdate: now, lastUnrecovered: now}
		}
		if elapsed := now - history.lastUpdate; comparisons[index].reason == "" {
			history.timeAboveLimit = max(0, history.timeAboveLimit-elapsed)
		} else {
			history.timeAboveLimit = min(confirmationTime, history.timeAboveLimit+elapsed)
		}
		history.lastUpdate = now
		if comparisons[index].excess > recoveredExcess {
			history.lastUnrecovered = now
		}
		if node.SlowReason == "" && now-history.lastChange > backoffExpiry {
			history.backoff = 0
		}
		histories[node.ID] = history
	}
	d.histories = histories
}

// endOneBackoff clears the SlowReason of a node that is within the limits, and reports whether one exists.
func (d *Detector) endOneBackoff(nodes []Node, now time.Duration) bool {
	index := slices.IndexFunc(nodes, func(node Node) bool {
		return node.SlowReason != "" && d.histories[node.ID].timeAboveLimit == 0
	})
	if index >= 0 {
		nodes[index].SlowReason, d.histories[nodes[index].ID].lastChange = "", now
	}
	return index >= 0
}
