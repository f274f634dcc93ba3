package replication

import (
	"time"

	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// voterProbes finds a voter that sends frames but receives none. Such a voter misses its leader and campaigns, so a
// replica that has a leader queries the sender of each pre-vote until it answers.
type voterProbes struct {
	// startTimes holds, by node ID, the time of the first unanswered query.
	startTimes map[uint64]time.Duration
}

func (v *voterProbes) startProbe(p *peers.Peer, now time.Duration) {
	if v.startTimes == nil {
		v.startTimes = map[uint64]time.Duration{}
	}
	if !v.isPending(p) {
		v.startTimes[p.NodeID] = now
	}
}

func (v *voterProbes) recordAnswer(nodeID uint64) {
	delete(v.startTimes, nodeID)
}

func (v *voterProbes) isPending(p *peers.Peer) bool {
	_, exists := v.startTimes[p.NodeID]
	return exists
}

func (v *voterProbes) hasTimedOut(p *peers.Peer, now time.Duration) bool {
	return v.isPending(p) && now-v.startTimes[p.NodeID] >= timeouts.ExclusionSilence
}
