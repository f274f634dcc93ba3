package replication

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// soleVoter protects a group from a copy of the disk of its only voter, as which a recovery leaves the survivor. Such a
// copy has no other voter to ask, and would serve alone. So the bucket must reveal it:
//
//  1. Before the voter promotes a learner, it announces it: it syncs the learner's ID, and then writes a tombstone for
//     each lower number of announcements.
//  2. After a start, it needs the absence of the tombstone for its number, and the reports of the announced learners.
//
// A sole voter acknowledges no commit, so a copy that passes both checks has lost none.
type soleVoter struct {
	*replicaState
	host     Host
	options  *Options
	log      *logstore.Group
	metadata *rpb.ReplicaMetadata

	// tombstoneCount is the number of tombstones that this process has written.
	tombstoneCount int
	// isDiskCurrent is true once the read of rule 2 has found no tombstone.
	isDiskCurrent, isCallPending bool
}

func (v *soleVoter) getTombstoneID(announcementCount int) uint64 {
	var key []byte
	for _, field := range []uint64{
		v.host.NodeID(), v.log.ID(), v.replicaID, GetHistoryID(v.membership.Term), uint64(announcementCount),
	} {
		key = binary.LittleEndian.AppendUint64(key, field)
	}
	return xxhash.Sum64(key)
}

func (v *soleVoter) isSoleVoter() bool {
	return v.GetVoterCount() == 1 && isVoter(v.membership, v.replicaID)
}

// tryAnnounce advances rule 1, and reports whether the leader may promote learner.
func (v *soleVoter) tryAnnounce(learner *rpb.Member) bool {
	if !v.isSoleVoter() || v.isCallPending {
		return !v.isSoleVoter()
	}
	if !slices.Contains(v.metadata.AnnouncedVoterIds, learner.ReplicaId) {
		v.metadata.AnnouncedVoterIds = append(v.metadata.AnnouncedVoterIds, learner.ReplicaId)
		v.log.SetMetadata(encode(v.metadata))
	}
	if v.tombstoneCount == len(v.metadata.AnnouncedVoterIds) {
		return true
	}
	v.isCallPending = true
	id := v.getTombstoneID(v.tombstoneCount)
	v.host.AfterSync(func() {
		v.options.Tombstones.WriteTombstone(id, func(err error) {
			v.host.Post(func() {
				if v.isCallPending = false; err == nil {
					v.tombstoneCount++
				}
			})
		})
	})
	return false
}

// awaitsStore reports whether the rejoin check lacks the read of rule 2.
func (v *soleVoter) awaitsStore() bool { return v.isSoleVoter() && !v.isDiskCurrent }

// readTombstone starts that read. It stops the node if the tombstone exists.
func (v *soleVoter) readTombstone() {
	if !v.awaitsStore() || v.isCallPending {
		return
	}
	v.isCallPending = true
	id := v.getTombstoneID(len(v.metadata.AnnouncedVoterIds))
	v.options.Tombstones.ReadTombstone(id, func(exists bool, err error) {
		v.host.Post(func() {
			v.isCallPending, v.isDiskCurrent = false, err == nil && !exists
			if err == nil && exists {
				v.host.Fail(fmt.Errorf("%w: the bucket records that the only voter of group %016x has promoted a "+
					"learner", ErrOldDisk, v.log.ID()))
			}
		})
	})
}
