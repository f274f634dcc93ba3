package peers

import (
	"maps"
	"sync"
	"sync/atomic"
)

// NodeState is what all event loops of a node must agree on. Any task may call it, and no read takes a lock.
type NodeState struct {
	healthFlags              atomic.Uint32
	isDraining               atomic.Bool
	hasUnverifiedQuorumStart atomic.Bool
	hasActiveReplica         atomic.Bool

	removalMutex sync.Mutex // orders the replacements of removedNodeIDs
	// removedNodeIDs is an immutable snapshot, or nil.
	removedNodeIDs atomic.Pointer[map[uint64]bool]
}

// SetHealthFlags sets the flags that the node reports in its frames.
func (s *NodeState) SetHealthFlags(flags HealthFlags) {
	s.healthFlags.Store(uint32(flags | flagsReported))
}

// GetHealthFlags returns the value for a frame, which is 0 until the first SetHealthFlags.
func (s *NodeState) GetHealthFlags() HealthFlags { return HealthFlags(s.healthFlags.Load()) }

// StartDraining makes IsDraining true for the rest of this boot.
func (s *NodeState) StartDraining() { s.isDraining.Store(true) }

// IsDraining reports whether the node is transferring its leaderships before a shutdown.
func (s *NodeState) IsDraining() bool { return s.isDraining.Load() }

// NoteActiveReplica makes HasActiveReplica true for the rest of this boot.
func (s *NodeState) NoteActiveReplica() { s.hasActiveReplica.Store(true) }

// HasActiveReplica reports whether a replica may have taken part in Raft in this boot.
func (s *NodeState) HasActiveReplica() bool { return s.hasActiveReplica.Load() }

// NoteUnverifiedQuorumStart makes HasUnverifiedQuorumStart true for the rest of this boot.
func (s *NodeState) NoteUnverifiedQuorumStart() { s.hasUnverifiedQuorumStart.Store(true) }

// HasUnverifiedQuorumStart reports whether a replica has started in a quorum of restarted voters.
func (s *NodeState) HasUnverifiedQuorumStart() bool { return s.hasUnverifiedQuorumStart.Load() }

// MarkNodeRemoved makes the node ignore all further frames from a node that has left the cluster.
func (s *NodeState) MarkNodeRemoved(nodeID uint64) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	if s.IsNodeRemoved(nodeID) {
		return
	}
	nodeIDs := map[uint64]bool{nodeID: true}
	if previous := s.removedNodeIDs.Load(); previous != nil {
		maps.Copy(nodeIDs, *previous)
	}
	s.removedNodeIDs.Store(&nodeIDs)
}

// IsNodeRemoved reports whether MarkNodeRemoved was called with nodeID.
func (s *NodeState) IsNodeRemoved(nodeID uint64) bool {
	nodeIDs := s.removedNodeIDs.Load()
	return nodeIDs != nil && (*nodeIDs)[nodeID]
}
