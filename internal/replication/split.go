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

// ErrSplitPending is returned by Group.PrepareSplit. StateMachine.Apply returns it before it changes any
// state, and later receives the same entry again.
var ErrSplitPending = errors.New("the entries of a split are being read")

// splits follows the entries at which a group splits. The quorum that commits such an entry may have the only copies of
// the child's log, so a replica that holds the entry discards its log only after it has split.
type splits struct {
	// entries holds the applied ones, and those of the checkpoint, in log order.
	entries []*rpb.EntryPosition
	// committedIndex is that of the newest one that is known to be in the log, or 0.
	committedIndex uint64
}

// splitBeforeSnapshot commits the splits of snapshot that the log contains, and reports whether any is not applied yet.
func (g *Group) splitBeforeSnapshot(snapshot *raftpb.Snapshot) bool {
	checkpoint, _ := decodeCheckpoint(snapshot.GetData()) // Group.restore reports the error.
	for _, entry := range checkpoint.GetSplits() {
		if g.containsEntry(entry.Term, entry.Index) {
			g.splits.committedIndex = max(g.splits.committedIndex, entry.Index)
		}
	}
	g.commitEntry(g.splits.committedIndex)
	return g.splits.committedIndex > g.appliedIndex
}

func (s *splits) recordSplit(log *logstore.Group, index uint64) error {
	term, err := log.Term(index)
	isRecorded := slices.ContainsFunc(s.entries, func(entry *rpb.EntryPosition) bool {
		return entry.Index == index
	})
	if err == nil && !isRecorded {
		s.entries = append(s.entries, &rpb.EntryPosition{Term: term, Index: index})
	}
	return err
}

// publishLastChildID follows each change of the replica's range, and the creation of the groups that left it.
func (s *GroupSet) publishLastChildID(g *Group) {
	s.options.Table.setLastChildID(g.id, g.machine.GetLastChildID())
}

// PrepareSplit returns nil once the entries for a Split with these indexes are in memory, and
// ErrSplitPending until then.
func (g *Group) PrepareSplit(startIndex, index uint64) error {
	g.splits.committedIndex = max(g.splits.committedIndex, index)
	prepared := g.logLoader.splitEntries
	if index <= g.metadata.SplitIndex || len(prepared) > 0 && prepared[len(prepared)-1].GetIndex() == index {
		return nil
	}
	entries, err := logstore.MemoryStorage{Group: g.log}.Entries(startIndex+1, index+1, math.MaxUint64)
	if err != nil || !logstore.NeedsLoad(entries) {
		g.logLoader.splitEntries = entries
		return err
	}
	loader := &g.logLoader
	loader.startLoad(&loader.applies, entries, func(loaded []*raftpb.Entry) { loader.splitEntries = loaded })
	return ErrSplitPending
}

// Split creates the group childID from a copy of this replica's log up to index, the entry being
// applied. The child has the given members and replays that log from state at startIndex, which are
// valid arguments for Checkpoint. PrepareSplit must have returned nil.
//
// The child runs on another shard if there is one, because both halves have the same leader at first.
func (g *Group) Split(childID, index uint64, members []*rpb.Member, startIndex uint64, state []byte) {
	defer g.set.publishLastChildID(g)
	g.failOnError(g.splits.recordSplit(g.log, index))
	if index <= g.metadata.SplitIndex {
		return
	}
	entries := g.logLoader.splitEntries
	g.logLoader.splitEntries = nil
	term := entries[len(entries)-1].GetTerm()
	membership := inheritRecoveries(&rpb.Membership{Index: index, Term: term, Members: members}, g.membership)
	shardIndex := g.options.Table.chooseChildShard(g.options.ShardIndex)
	if findMember(membership, g.replicaID) != nil && g.options.Table.claimGroup(childID, shardIndex) {
		startTerm, err := g.log.Term(startIndex)
		if err != nil {
			g.failOnError(err)
			return
		}
		log := g.options.Log.CreateGroup(childID, logstore.GroupState{
			Metadata: encode(&rpb.ReplicaMetadata{
				ReplicaId: g.replicaID, CreationIndex: index, SplitIndex: index, LastChildId: g.metadata.LastChildId,
			}),
			Snapshot:  buildSnapshot(startIndex, startTerm, membership, state),
			HardState: &raftpb.HardState{Term: &term, Commit: &index},
			Entries:   entries,
		})
		g.host.RunOnShard(shardIndex, newChildLoader(g, log, index))
	}
	g.metadata.SplitIndex, g.metadata.LastChildId = index, childID
	g.log.SetMetadata(encode(g.metadata))
}

// newChildLoader copies what the child of the split at index inherits, because another event loop calls the result.
func newChildLoader(parent *Group, log *logstore.Group, index uint64) func(*GroupSet) {
	// An entry that predates this boot may have split before, on a disk that was then rolled back.
	needsRejoinCheck := parent.rejoinCheck.MayPredateBoot(index)
	isLogUnverified, isLeading := parent.rejoinCheck.isLogUnverified, parent.isLeading
	initializeMachine := parent.machine.NewChildInitializer()
	return func(s *GroupSet) {
		child := s.loadGroup(log)
		initializeMachine(child.machine)
		if needsRejoinCheck {
			child.rejoinCheck.start(false)
		}
		child.rejoinCheck.isLogUnverified = isLogUnverified
		if isLeading {
			child.election.deadline = s.host.Now()
		} else {
			child.election.extendDeadline(timeouts.LeaderSilence / 2)
		}
	}
}

// SplitEmpty creates the group childID without a log, for a split at or after index that a snapshot
// has skipped. The child's membership may name this replica as a voter. It has never voted there, and
// Group.reachesKnownMembership protects the entries that it acknowledged in this group, so it can start empty.
// Without it, the child would have only two replicas.
func (g *Group) SplitEmpty(childID, index uint64) {
	if g.metadata.LastChildId != 0 && childID >= g.metadata.LastChildId {
		return
	}
	if g.set.claimGroup(childID) {
		g.set.createEmptyReplica(childID, g.replicaID, g.term, index, !g.rejoinCheck.MayPredateBoot(index))
	}
	g.metadata.LastChildId = childID
	g.log.SetMetadata(encode(g.metadata))
}
