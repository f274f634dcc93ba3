package replication

// StateMachine is the replicated state of one group. An error from it stops the node.
type StateMachine interface {
	// Restore replaces the state by one that was passed to Group.Checkpoint with index.
	Restore(index uint64, state []byte) error
	// Apply receives committed entries in order, possibly before the local disk has synced them.
	Apply(index uint64, data []byte) error
	// SetLeading is called with true once this replica leads and has applied its whole log, and with
	// false when that ends. The fate of proposals that are then unapplied is unknown.
	SetLeading(isLeading bool)
	// Process is called after Group.Wake, after entries are applied, and on every tick.
	Process()
	// IsReady reports whether the replica could serve as leader.
	IsReady() bool
	// GetLastChildID returns 0, or the highest ID of a group that an unapplied entry can create. Such IDs exceed that
	// of this group. It changes only in Restore, and before a call of Group.Split.
	GetLastChildID() uint64
	// NewChildInitializer is called by Group.Split. The child's event loop passes its restored state machine to the
	// result, which must not refer to this one.
	NewChildInitializer() func(child StateMachine)
	Close()

	EntryBuffer
	StateLoader
}

// EntryBuffer describes how a StateMachine's entries fill the node's buffer.
type EntryBuffer interface {
	// IsDrained reports whether the replica has released all of its applied entries.
	IsDrained() bool
	// HasUnflushedWrites reports whether the log may hold a write that the replica has not seen published.
	HasUnflushedWrites() bool
	// MayApply is false while committed entries must wait. The state machine calls Group.Wake afterwards.
	MayApply() bool
	// GetBufferLimit returns the fewest bytes that can fill the node's empty buffer, or 0 if the entries
	// take no space in it.
	GetBufferLimit() int64
}

// StateLoader describes the state that a StateMachine keeps outside its checkpoint.
type StateLoader interface {
	// IsLoading reports whether the replica applies and releases entries, but cannot lead yet.
	IsLoading() bool
	// SkipReplay follows the Restore of a starting replica. It advances the state as far as it can without
	// the log, and returns the index of that state, or 0. The replica must have applied those entries before, and
	// the log must have synced all that this changed, including the commit index.
	SkipReplay() (appliedIndex uint64, err error)
}

// SmallState is embedded by a StateMachine whose checkpoint is its whole state: it has no buffer,
// nothing to load and no splits.
type SmallState struct{}

func (SmallState) IsDrained() bool                         { return false }
func (SmallState) HasUnflushedWrites() bool                { return false }
func (SmallState) GetLastChildID() uint64                  { return 0 }
func (SmallState) NewChildInitializer() func(StateMachine) { return nil }
func (SmallState) MayApply() bool                          { return true }
func (SmallState) GetBufferLimit() int64                   { return 0 }
func (SmallState) IsLoading() bool                         { return false }
func (SmallState) SkipReplay() (uint64, error)             { return 0, nil }
