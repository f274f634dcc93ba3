package replication

// BufferingStateMachine is implemented by a StateMachine whose entries fill the node's buffer.
type BufferingStateMachine interface {
	// IsDrained reports whether the replica has released all of its applied entries.
	IsDrained() bool
	// MayApply is false while committed entries must wait. The state machine calls Group.Wake afterwards.
	MayApply() bool
	// GetBufferLimit returns the fewest bytes that can fill the node's empty buffer.
	GetBufferLimit() int64
}

// isDrained reports whether the log has only entries that a full follower needs to release its buffer. No
// snapshot replaces them while the group is idle.
func (g *Group) isDrained() bool {
	machine, canBuffer := g.machine.(BufferingStateMachine)
	return canBuffer && machine.IsDrained()
}
