package replication

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

// controllerGroupID is the one group that is not a partition. It always runs on the first shard, and has no load.
const controllerGroupID = math.MaxUint64

// ShardTable records which shard has each replica of a node. It is safe for concurrent use, and no read takes a lock.
//
// Invariants:
//
//  1. A GroupSet has a replica only while the table has the group with its shard. A node therefore never has two
//     replicas of one group, and a replica keeps its shard until it is removed or the process ends.
//  2. A split enters its child before the parent's lastChildID excludes it. One snapshot of the table therefore shows
//     whether the node lacks a replica and cannot create it either.
//
// Nothing else depends on the table: a shard drops the messages and refuses the requests for a replica that it lacks.
type ShardTable struct {
	shardCount int
	mutex      sync.Mutex // orders the replacements of entries
	// entries is an immutable snapshot.
	entries atomic.Pointer[shardEntries]
}

type shardEntry struct {
	groupID uint64
	// lastChildID is the result of StateMachine.GetLastChildID.
	lastChildID uint64
	shardIndex  int
}

// shardEntries is sorted by group ID.
type shardEntries []shardEntry

func (e shardEntries) findEntry(groupID uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(e, groupID, func(entry shardEntry, id uint64) int {
		return cmp.Compare(entry.groupID, id)
	})
}

// findParent returns the index of a replica that can still create childID, or -1.
func (e shardEntries) findParent(childID uint64) int {
	return slices.IndexFunc(e, func(entry shardEntry) bool {
		return entry.groupID < childID && childID <= entry.lastChildID
	})
}

// NewShardTable returns a table without groups.
func NewShardTable(shardCount int) *ShardTable {
	t := &ShardTable{shardCount: shardCount}
	t.entries.Store(&shardEntries{})
	return t
}

// FindShardOfHash returns the only shard that can have the partition of hash. A partition's ID is its first hash.
func (t *ShardTable) FindShardOfHash(hash uint64) int {
	entries := *t.entries.Load()
	index, exists := entries.findEntry(min(hash, controllerGroupID-1))
	switch {
	case exists:
		return entries[index].shardIndex
	case index > 0:
		return entries[index-1].shardIndex
	}
	return 0
}

// FindShardOfGroup returns the shard that has the replica, or else the one that should create it: that of its parent,
// or one with the fewest partitions.
func (t *ShardTable) FindShardOfGroup(groupID uint64) int {
	entries := *t.entries.Load()
	if index, exists := entries.findEntry(groupID); exists {
		return entries[index].shardIndex
	}
	if groupID == controllerGroupID {
		return 0
	}
	if index := entries.findParent(groupID); index >= 0 {
		return entries[index].shardIndex
	}
	// Learners that arrive together see the same counts, so the ID decides between equal ones.
	first, _ := bits.Mul64(groupID, uint64(t.shardCount))
	return t.findEmptiestShard(int(first), t.shardCount)
}

// chooseChildShard returns parentIndex only if there is no other shard.
func (t *ShardTable) chooseChildShard(parentIndex int) int {
	return t.findEmptiestShard(parentIndex+1, max(1, t.shardCount-1))
}

// findEmptiestShard returns the first one with the fewest partitions among count shards from firstIndex, cyclically.
func (t *ShardTable) findEmptiestShard(firstIndex, count int) int {
	partitionCounts := make([]int, t.shardCount)
	for _, entry := range *t.entries.Load() {
		if entry.groupID != controllerGroupID {
			partitionCounts[entry.shardIndex]++
		}
	}
	candidates := slices.Concat(partitionCounts, partitionCounts)[firstIndex:][:count]
	return (firstIndex + slices.Index(candidates, slices.Min(candidates))) % t.shardCount
}

// AssignShards enters groupIDs, which are ascending, before their replicas are loaded or created. The shards get the
// partitions in turn, because the two halves of a split are adjacent and usually have the same leader.
func (t *ShardTable) AssignShards(groupIDs []uint64) {
	for index, groupID := range groupIDs {
		if groupID == controllerGroupID {
			index = 0
		}
		t.claimGroup(groupID, index%t.shardCount)
	}
}

func (t *ShardTable) isAssigned(groupID uint64, shardIndex int) bool {
	entries := *t.entries.Load()
	index, exists := entries.findEntry(groupID)
	return exists && entries[index].shardIndex == shardIndex
}

// claimGroup enters the group, and returns false if the table already has it.
func (t *ShardTable) claimGroup(groupID uint64, shardIndex int) (isClaimed bool) {
	t.updateEntries(func(entries shardEntries) shardEntries {
		index, exists := entries.findEntry(groupID)
		if isClaimed = !exists; exists {
			return entries
		}
		return slices.Insert(entries, index, shardEntry{groupID: groupID, shardIndex: shardIndex})
	})
	return isClaimed
}

// releaseGroup follows the deletion of the replica's log.
func (t *ShardTable) releaseGroup(groupID uint64) {
	t.updateEntries(func(entries shardEntries) shardEntries {
		return slices.DeleteFunc(entries, func(entry shardEntry) bool { return entry.groupID == groupID })
	})
}

func (t *ShardTable) setLastChildID(groupID, lastChildID uint64) {
	t.updateEntries(func(entries shardEntries) shardEntries {
		if index, exists := entries.findEntry(groupID); exists {
			entries[index].lastChildID = lastChildID
		}
		return entries
	})
}

// inspectGroup reports whether any shard has the group, and whether a replica can still create it.
func (t *ShardTable) inspectGroup(groupID uint64) (exists, maySplit bool) {
	entries := *t.entries.Load()
	_, exists = entries.findEntry(groupID)
	return exists, entries.findParent(groupID) >= 0
}

// updateEntries passes a copy of the entries to update, and publishes its result.
func (t *ShardTable) updateEntries(update func(shardEntries) shardEntries) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries.Store(new(update(slices.Clone(*t.entries.Load()))))
}
