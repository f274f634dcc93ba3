// Package directack holds the rule by which a client learns of a commit from the replicas, without
// the hop from a follower back to the leader:
//
//  1. The leader names the voters in an entry only if any two of them are a quorum (NameVoters).
//  2. A named voter that has synced the entry, and is still in the entry's term, tells the client
//     (Voters.MayAcknowledge).
//  3. Such statements of two replicas about one entry prove that it is committed (Tally).
//
// Every later leader needs the vote of one of those two, which is cast after the append. The package
// has no I/O and does not allocate. The nodes, the Go SDK, the simulation and the model share it.
package directack

import pb "github.com/qcommit/qcommit/proto/qcommitv1"

// VoterCount is the size of the only configuration that acknowledges directly.
const VoterCount = 3

// MayAcceptWrites reports whether a quorum of voterCount voters has at least two disks. Only an
// operator's recovery leaves a single voter.
func MayAcceptWrites(voterCount int) bool { return voterCount > 1 }

// Member is a replica in a group's membership. Its ID is not 0.
type Member interface {
	GetReplicaId() uint64
	GetIsLearner() bool
}

// Voters holds the replica IDs that an entry names. The zero value names none.
type Voters [VoterCount]uint64

// NameVoters returns the voters that the leader's next entry names. members is its applied membership.
//
// A change that is proposed and not yet applied needs no exception, because Raft allows only one at a
// time and it affects one member. Two of three voters intersect every quorum of the two or four voters
// that result, and any further change commits the entry. Two of four voters lack that property.
func NameVoters[M Member](members []M) Voters {
	var voters Voters
	voterCount := 0
	for _, member := range members {
		if member.GetIsLearner() {
			continue
		}
		if voterCount < VoterCount {
			voters[voterCount] = member.GetReplicaId()
		}
		voterCount++
	}
	if voterCount != VoterCount {
		return Voters{}
	}
	return voters
}

// IsEmpty reports whether v names no voter.
func (v Voters) IsEmpty() bool { return v[0] == 0 }

// MayAcknowledge reports whether the replica may make a Statement about an entry of entryTerm that
// names v. The replica must have synced the entry. replicaTerm is its term at the append, or later.
func (v Voters) MayAcknowledge(replicaID, replicaTerm, entryTerm uint64) bool {
	isNamed := replicaID == v[0] || replicaID == v[1] || replicaID == v[2]
	return isNamed && replicaTerm == entryTerm
}

// Statement says that a replica has synced the entry at Index, whose term is Term.
type Statement struct {
	Partition, Term, Index uint64
	ReplicaID              uint64
}

// Tally collects the statements about one transmission of a request. The zero value has none. It
// keeps only the newest, because a transmission is in at most one entry.
type Tally struct{ newest Statement }

// AddStatement reports whether statement and the previous one prove the commit.
func (t *Tally) AddStatement(statement Statement) (isCommitted bool) {
	previous := t.newest
	t.newest = statement
	isOtherReplica := previous.ReplicaID != 0 && previous.ReplicaID != statement.ReplicaID
	previous.ReplicaID = statement.ReplicaID
	return isOtherReplica && previous == statement
}

// GetStatement returns what a replica states about the entry that holds the responses of ack.
func GetStatement(ack *pb.ReplicaAck) Statement {
	return Statement{Partition: ack.Partition, Term: ack.Term, Index: ack.Index, ReplicaID: ack.ReplicaId}
}
