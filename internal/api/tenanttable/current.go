package tenanttable

import (
	"context"
	"sync"
	"sync/atomic"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// ErrStale refuses a request while Current.IsStale is true.
var ErrStale = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the node has missed a change of the tokens or policies, and is fetching it")

// Current is a node's table. It is safe for concurrent use, and no method blocks. A nil *Current is an empty table.
//
// A node that has missed a change need not know that. But once the call of that change has returned, IsStale is true,
// or the table has the change, before the node commits an entry that it proposes from then on, or confirms a barrier.
// So a write is checked before its proposal, and any other answer after a barrier.
type Current struct {
	table          atomic.Pointer[Table]
	minimumVersion atomic.Uint64

	raiseMutex    sync.Mutex // orders the calls of recordMinimum
	recordMinimum func(version uint64)
	notify        func()
}

// NewCurrent returns an empty table. Each later minimum version is passed to recordMinimum before it is visible, and
// notify is called afterwards.
func NewCurrent(minimumVersion uint64, recordMinimum func(version uint64), notify func()) *Current {
	c := &Current{recordMinimum: recordMinimum, notify: notify}
	c.minimumVersion.Store(minimumVersion)
	return c
}

// GetTable never returns nil. A caller that needs a current table calls IsStale first.
func (c *Current) GetTable() *Table {
	if c != nil {
		if table := c.table.Load(); table != nil {
			return table
		}
	}
	return emptyTable
}

// SetTable is called by one task at a time.
func (c *Current) SetTable(table *Table) { c.table.Store(table) }

// IsStale reports whether the node knows that it lacks a change, and so must serve no request and delete nothing.
func (c *Current) IsStale() bool { return c.GetMinimumVersion() > c.GetTable().GetVersion() }

// GetMinimumVersion returns the lowest version with which a node may serve, as far as this one knows.
func (c *Current) GetMinimumVersion() uint64 {
	if c == nil {
		return 0
	}
	return c.minimumVersion.Load()
}

// RaiseMinimumVersion never lowers the value. c comes from NewCurrent, unless version is 0.
func (c *Current) RaiseMinimumVersion(version uint64) {
	if version <= c.GetMinimumVersion() {
		return
	}
	c.raiseMutex.Lock()
	defer c.raiseMutex.Unlock()
	if version > c.GetMinimumVersion() {
		c.recordMinimum(version)
		c.minimumVersion.Store(version)
		c.notify()
	}
}

// Editor reads and changes the cluster's table from any node. Its errors are of type *pb.Error.
type Editor interface {
	// ReadTable returns a table with every change that was committed before the call. It needs the controller.
	ReadTable(ctx context.Context) (*Table, error)
	// EditTable applies the changes that edit returns for a result of ReadTable, atomically. It calls edit again if
	// one of their keys has changed meanwhile, which an earlier attempt of the same call can be the cause of. It
	// returns once no node can serve with an earlier table, also if edit returns no change. An error of edit is
	// returned as it is, and only OUTCOME_UNKNOWN leaves open whether the changes take effect.
	EditTable(ctx context.Context, durability Durability, edit func(*Table) ([]Change, error)) error
}

// Durability says where a change is when Editor.EditTable returns.
type Durability bool

// The values of Durability.
const (
	// OnDisks is for a change whose loss in a restore is safe. It reaches the bucket soon afterwards.
	OnDisks Durability = false
	// InBucket also waits for the bucket.
	InBucket Durability = true
)
