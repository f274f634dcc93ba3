package replication

import (
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// ErrForkPending is returned by Group.PrepareFork. StateMachine.Apply returns it before it changes any
// state, and later receives the same entry again.
var ErrForkPending = errors.New("the entries of a fork are being read")

// forks follows the entries at which a group forks. The quorum that commits such an entry may have the only copies of
// the child's log, so a replica that holds the entry discards its log only after it has forked.
type forks struct {
	// entries holds the applied ones, and those of the checkpoint, in log order.
	entries []*rpb.EntryPosition
	// committedIndex is that of the newest one that is known to be in the log, or 0.
	committedIndex uint64
}

// forkBeforeSnapshot commits the forks of snapshot that the log contains, and reports whether any is not applied yet.
func (g *Group) forkBeforeSnapshot(snapshot *raftpb.Snapshot) bool {
	checkpoint, _ := decodeCheckpoint(snapshot.GetData()) // Group.restore reports the error.
	for _, entry := range checkpoint.GetForks() {
		if g.containsEntry(entry.Term, entry.Index) {
			g.forks.committedIndex = max(g.forks.committedIndex, entry.Index)
		}
	}
	g.commitEntry(g.forks.committedIndex)
	return g.forks.committedIndex > g.appliedIndex
}

func (g *Group) recordFork(index uint64) {
	term, err := g.log.Term(index)
	isRecorded := slices.ContainsFunc(g.forks.entries, func(entry *rpb.EntryPosition) bool {
		return entry.Index == index
	})
	if g.failOnError(err) && !isRecorded {
		g.forks.entries = append(g.forks.entries, &rpb.EntryPosition{Term: term, Index: index})
	}
}

// mayFork reports whether a local replica can still create the group childID.
func (h *Host) mayFork(childID uint64) bool {
	return slices.ContainsFunc(h.sortedGroups, func(g *Group) bool { return g.machine.MayFork(childID) })
}

// PrepareFork returns nil once the entries for a Fork with these indexes are in memory, and
// ErrForkPending until then.
func (g *Group) PrepareFork(startIndex, index uint64) error {
	g.forks.committedIndex = max(g.forks.committedIndex, index)
	prepared := g.logLoader.forkEntries
	if index <= g.metadata.ForkIndex || len(prepared) > 0 && prepared[len(prepared)-1].GetIndex() == index {
		return nil
	}
	entries, err := logstore.MemoryStorage{Group: g.log}.Entries(startIndex+1, index+1, math.MaxUint64)
	if err != nil || !logstore.NeedsLoad(entries) {
		g.logLoader.forkEntries = entries
		return err
	}
	g.startLoad(&g.logLoader.applies, entries, func(loaded []*raftpb.Entry) { g.logLoader.forkEntries = loaded })
	return ErrForkPending
}

// Fork creates the group childID from a copy of this replica's log up to index, the entry being
// applied. The child has the given members and replays that log from state at startIndex, which are
// valid arguments for Checkpoint. PrepareFork must have returned nil.
func (g *Group) Fork(childID, index uint64, members []*rpb.Member, startIndex uint64, state []byte) {
	membership := &rpb.Membership{Index: index, Members: members}
	g.recordFork(index)
	if index <= g.metadata.ForkIndex {
		return
	}
	entries := g.logLoader.forkEntries
	g.logLoader.forkEntries = nil
	if findMember(membership, g.replicaID) != nil && g.host.groups[childID] == nil {
		startTerm, err := g.log.Term(startIndex)
		if !g.failOnError(err) {
			return
		}
		child := g.host.loadGroup(g.host.options.Log.CreateGroup(childID, logstore.GroupState{
			Metadata: encode(&rpb.ReplicaMetadata{
				ReplicaId: g.replicaID, CreationIndex: index, ForkIndex: index, LastChildId: g.metadata.LastChildId,
			}),
			Snapshot:  buildSnapshot(startIndex, startTerm, membership, state),
			HardState: &raftpb.HardState{Term: new(entries[len(entries)-1].GetTerm()), Commit: &index},
			Entries:   entries,
		}))
		// An entry that predates this boot may have forked before, on a disk that was then rolled back.
		if g.rejoinCheck.MayPredateBoot(index) {
			child.rejoinCheck.start(false)
		}
		child.rejoinCheck.isLogUnverified = g.rejoinCheck.isLogUnverified
		if g.isLeading {
			child.election.deadline = g.host.now
		} else {
			child.election.extendDeadline(timeouts.LeaderSilence / 2)
		}
	}
	g.metadata.ForkIndex, g.metadata.LastChildId = index, childID
	g.log.SetMetadata(encode(g.metadata))
}

// ForkEmpty creates the group childID without a log, for a fork at or after index that a snapshot
// has skipped. The child's membership may name this replica as a voter. It has never voted there, and
// Group.reachesKnownMembership protects the entries that it acknowledged in this group, so it can start empty.
// Without it, the child would have only two replicas.
func (g *Group) ForkEmpty(childID, index uint64) {
	if g.metadata.LastChildId != 0 && childID >= g.metadata.LastChildId {
		return
	}
	if g.host.groups[childID] == nil {
		g.host.createEmptyReplica(childID, g.replicaID, index, !g.rejoinCheck.MayPredateBoot(index))
	}
	g.metadata.LastChildId = childID
	g.log.SetMetadata(encode(g.metadata))
}
