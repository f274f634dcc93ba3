package partition

import (
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/directack"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// getDirectAckVoters returns the voters that the leader's next entry names.
func (p *partition) getDirectAckVoters() directack.Voters {
	if p.manager.pacer.limitsDirectAck {
		return directack.Voters{}
	}
	return directack.NameVoters(p.group.Membership().Members)
}

// Subscribe implements backend.Backend.
func (m *Manager) Subscribe(clientID uint64, sink backend.Sink) (unsubscribe func()) {
	m.host.Post(func() { m.subscribers[clientID] = sink })
	return func() {
		m.host.Post(func() {
			if m.subscribers[clientID] == sink {
				delete(m.subscribers, clientID)
			}
		})
	}
}

// HandleSynced implements replication.SyncObserver. Each named voter tells the subscribed clients
// that it holds their writes, which saves the hop from the follower back to the leader.
func (p *partition) HandleSynced(term, index uint64, data []byte) {
	m := p.manager
	if kind, err := logentry.DecodeKind(data); err != nil || kind != logentry.Writes || len(m.subscribers) == 0 {
		return
	}
	// A leader that has applied the entry has already sent its responses.
	if p.writer != nil && index <= p.group.AppliedIndex() {
		return
	}
	reader := logentry.NewRecordReader(data)
	if !reader.Header.VoterIDs.MayAcknowledge(p.group.ReplicaID(), p.group.Term(), term) {
		return
	}
	var r logentry.Record
	var storage []responseStorage
	var ack *pb.ReplicaAck
	var clientID uint64
	for reader.ReadRecord(&r) {
		if r.ClientID != clientID {
			clientID, ack = r.ClientID, p.getReplicaAck(r.ClientID, term, index)
		}
		if ack == nil {
			continue
		}
		if len(storage) == 0 {
			storage = make([]responseStorage, min(64, 1+(len(data)-reader.Offset)/(len(r.Payload)+len(r.SessionID)+64)))
		}
		ack.Responses = append(ack.Responses, storage[0].fill(r.RequestID, r.Head.IsDeleted, r.GetDedupRecord()))
		storage = storage[1:]
	}
}

// getReplicaAck returns the outgoing acknowledgment of one entry to a client, or nil if the client
// has no stream to this node.
func (p *partition) getReplicaAck(clientID, term, index uint64) *pb.ReplicaAck {
	sink := p.manager.subscribers[clientID]
	if sink == nil {
		return nil
	}
	batch := p.manager.getOutgoingBatch(sink)
	if count := len(batch.ReplicaAcks); count > 0 {
		last := batch.ReplicaAcks[count-1]
		if last.Partition == p.group.ID() && last.Term == term && last.Index == index {
			return last
		}
	}
	ack := &pb.ReplicaAck{Partition: p.group.ID(), Term: term, Index: index, ReplicaId: p.group.ReplicaID()}
	batch.ReplicaAcks = append(batch.ReplicaAcks, ack)
	return ack
}
