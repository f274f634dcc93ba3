package partition

import (
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/backend"
	"github.com/qcommit/qcommit/internal/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// This file is the normal case of the 2-hop path. Recovery is missing: see journal/two-hop.md.

const (
	// proposalDelay is the age from which an entry of 2-hop commits is proposed at the next wakeup.
	proposalDelay = 20 * time.Millisecond
	// maxCommitTimeSkew bounds the difference between a 2-hop commit's time and the leader's clock.
	maxCommitTimeSkew = time.Second
	// maxUnsyncedCopyBytes is the size of the unsynced WAL from which copies are dropped.
	maxUnsyncedCopyBytes = 16 << 20
)

// openEntry is an entry that has been evaluated and not proposed. Between iterations of the event
// loop it holds only 2-hop commits.
type openEntry struct {
	header   writesHeader
	data     []byte
	writes   []acceptedWrite
	openedAt time.Duration
}

// holdsEpoch reports whether write may take the 2-hop path. Any other write to the session changes
// head.Version, which revokes the epoch.
func (w *writer) holdsEpoch(write *backend.Write, head format.Head, now int64) bool {
	skew := time.Duration(write.CommitIDTime-now) * time.Microsecond
	return write.Epoch != 0 && write.Epoch == getLiveVersion(head) && !write.IsDelete && write.ClientID != 0 &&
		w.open.header.voterIDs[0] != 0 && skew.Abs() <= maxCommitTimeSkew
}

func (w *writer) isOpenEntryDue() bool {
	p := w.partition
	return len(w.open.writes) > 0 && (p.manager.host.Now()-w.open.openedAt >= proposalDelay || p.group.HasWaitingBarrier()) && p.group.CanPropose()
}

func (w *writer) proposeOpenEntry() {
	p, m, open := w.partition, w.partition.manager, w.open
	if len(open.writes) == 0 {
		return
	}
	index, ok := p.group.Propose(open.data)
	if !ok {
		m.host.Fail(fmt.Errorf("partition %016x: raft dropped a proposal of its leader", p.group.ID()))
	}
	w.proposals = append(w.proposals, proposal{index, len(open.data), m.host.Now(), open.writes})
	w.proposedBytes += len(open.data)
	m.metrics.queueDuration.Observe((m.host.Now() - open.writes[0].arrivedAt).Seconds())
	if w.open.writes = nil; cap(open.data) > 4*targetEntrySize {
		w.open.data = nil
	}
}

// acknowledgeTentatively syncs records, and then tells the clients the results of the 2-hop commits in writes.
func (w *writer) acknowledgeTentatively(records []byte, writes []acceptedWrite) {
	if !slices.ContainsFunc(writes, func(write acceptedWrite) bool { return write.Epoch != 0 }) {
		return
	}
	p, m := w.partition, w.partition.manager
	term, voterIDs := p.group.Term(), w.open.header.voterIDs
	m.options.Log.AppendTentative(slices.Clone(records))
	m.host.AfterSync(func() {
		responses := make([]responseStorage, len(writes))
		for offset, write := range writes {
			if write.Epoch == 0 {
				continue
			}
			if ack := p.getReplicaAck(write.ClientID, term, 0); ack != nil {
				ack.VoterIds = voterIDs[:]
				ack.Responses = append(ack.Responses, responses[offset].fill(write.RequestID, false, write.outcome))
			}
		}
	})
}

// SubmitCopies implements backend.CopyReceiver.
func (m *Manager) SubmitCopies(copies []backend.Copy, data []byte, sink backend.Sink) {
	m.host.Post(func() {
		if m.options.Log.GetUnsyncedBytes() > maxUnsyncedCopyBytes {
			return
		}
		var acks []*pb.ReplicaAck
		for _, received := range copies {
			p := m.findPartition(received.SessionHash)
			if p == nil || !p.group.IsGateOpen() {
				continue
			}
			index := slices.IndexFunc(acks, func(ack *pb.ReplicaAck) bool { return ack.Partition == p.group.ID() })
			if index < 0 {
				index, acks = len(acks), append(acks, &pb.ReplicaAck{Partition: p.group.ID(), Term: p.group.Term(), ReplicaId: p.group.ReplicaID()})
			}
			acks[index].CopyIds = append(acks[index].CopyIds, received.RequestID)
		}
		m.options.Log.AppendTentative(data)
		m.host.AfterSync(func() {
			batch := m.getOutgoingBatch(sink)
			batch.ReplicaAcks = append(batch.ReplicaAcks, acks...)
		})
	})
}
