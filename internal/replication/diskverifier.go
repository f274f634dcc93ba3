package replication

import (
	"errors"
	"fmt"
	"time"
)

// These errors stop the node.
var (
	// ErrOldDisk means that the disk lacks writes that this node once reported as synced.
	ErrOldDisk = errors.New("the data directory is older than a position that this node reported")
	// ErrRevoked is the ErrOldDisk of a node that the cluster has removed. Its log can have commits that no other has.
	ErrRevoked = fmt.Errorf("%w, or its identity is revoked", ErrOldDisk)
	// ErrUnflushedWrites accompanies ErrRevoked if the log has writes that the node has not seen in the bucket.
	ErrUnflushedWrites = errors.New("the log has unflushed writes")
)

// DiskVerifier compares the node's disk and identity with its position record in the bucket. Any task may call it.
type DiskVerifier interface {
	GetState(now time.Duration) DiskState
	// RequestWrite makes the record current soon.
	RequestWrite()
	// NoteCheckpoint is called for each checkpoint of a group.
	NoteCheckpoint(now time.Duration)
	// NoteCaughtUp is called while no replica needs the reports of its rejoin check.
	NoteCaughtUp()
}

// DiskState is what the bucket has shown about a node.
type DiskState struct {
	// IsVerified is true once the record has agreed with the disk in this boot.
	IsVerified bool
	// HasUnverifiedSuspension is true if the process was suspended since the last such read.
	HasUnverifiedSuspension bool
	// IsBlocked is true while the node must drop all Raft messages, because its cluster may have been replaced.
	IsBlocked       bool
	SuspensionCount uint64
}

// isCurrent is false if the node may have missed a recovery.
func (s DiskState) isCurrent() bool { return s.IsVerified && !s.HasUnverifiedSuspension }

// Tombstones revokes exclusions and the states of a sole voter in the bucket.
// Its methods return at once, and call onResult from another task.
type Tombstones interface {
	ReadTombstone(id uint64, onResult func(exists bool, err error))
	WriteTombstone(id uint64, onResult func(err error))
}
