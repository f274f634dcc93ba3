package qcommitv1

import "github.com/qcommit/qcommit/internal/api/directack"

// GetStatement returns what the replica states about the entry that holds the responses.
func (a *ReplicaAck) GetStatement() directack.Statement {
	return directack.Statement{Partition: a.Partition, Term: a.Term, Index: a.Index, ReplicaID: a.ReplicaId}
}
