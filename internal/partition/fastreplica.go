package partition

import (
	"math"
	"slices"

	"github.com/qcommit/qcommit/internal/api/backend"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxCollectedCount delays the response to a full collection until a restarted node has resolved its old copies.
	maxCollectedCount = 16384
	// maxCopyFill is the buffer fill from which a follower refuses copies.
	maxCopyFill = 0.9
)

// revokedGrants is what a follower knows about the grants of one term. It is not durable, so after a restart the
// follower refuses every grant that the leader has issued before its next message.
type revokedGrants struct {
	term uint64
	// Grants up to floorID are refused for all sessions.
	floorID  uint64
	sessions map[sessionKey]uint64
}

func (p *partition) getRevokedGrants() *revokedGrants {
	if p.revoked.term != p.group.Term() {
		p.revoked = revokedGrants{term: p.group.Term(), sessions: map[sessionKey]uint64{}}
	}
	return &p.revoked
}

// refuseGrantsOfTerm is for a term in which this replica may have made revocations that it does not remember.
func (p *partition) refuseGrantsOfTerm(term uint64) {
	p.revoked = revokedGrants{term: term, floorID: math.MaxUint64, sessions: map[sessionKey]uint64{}}
}

// voteOnWrite answers a write that has a grant, or returns false to have it evaluated as an ordinary write. p may be nil.
func (m *Manager) voteOnWrite(p *partition, write *backend.Write, sink backend.Sink) bool {
	isAccepted := p != nil && m.copies != nil && p.acceptCopy(write)
	if !isAccepted && !write.Grant.IsCopy {
		if m.copies != nil {
			m.copies.fallbacks.Inc()
		}
		return false
	}
	response := &pb.Response{Id: write.RequestID, Vote: &pb.Vote{}}
	if isAccepted {
		response.Vote.ReplicaId = p.group.ReplicaID()
		m.host.AfterSync(func() { m.respond(sink, response) })
		return true
	}
	if m.copies != nil {
		m.copies.refusals.Inc()
	}
	m.respond(sink, response)
	return true
}

func (p *partition) acceptCopy(write *backend.Write) bool {
	m, grant, key := p.manager, write.Grant, getSessionKey(write.SessionID)
	if grant.Partition != p.group.ID() || grant.Term != p.group.Term() || write.IsDelete || write.CommitIDTime == 0 {
		return false
	}
	if p.writer != nil {
		return p.writer.fast.acceptCopy(write, key)
	}
	revoked := p.getRevokedGrants()
	if grant.Id <= max(revoked.floorID, revoked.sessions[key]) || !p.group.IsActiveVoter() || m.bufferFill > maxCopyFill {
		return false
	}
	m.copies.addCopy(newCopy(write), followerLog)
	return true
}

func newCopy(write *backend.Write) *fastCopy {
	grant, dedupKey := write.Grant, write.DedupKey
	c := &fastCopy{FastCopy: rpb.FastCopy{
		FormatVersion: copyFormatVersion, Term: grant.Term, GrantId: grant.Id, BaseVersion: grant.BaseVersion,
		Version: grant.Version, CommitTime: grant.CommitTime, CommitIdTime: write.CommitIDTime,
		Fingerprint: write.Fingerprint, MessageCount: write.MessageCount, DedupKey: dedupKey[:],
		SessionId: write.SessionID, Payload: write.Payload,
	}}
	if write.TrimBefore != nil {
		c.TrimBefore = *write.TrimBefore
	}
	c.data, _ = c.MarshalVT() // A message without nested messages cannot fail.
	c.Payload = c.data[len(c.data)-len(c.Payload):]
	return c
}

// AppendMissingKeys implements replication.FastStateMachine.
func (p *partition) AppendMissingKeys(keys, data []byte) []byte {
	if kind, err := decodeEntryKind(data); p.manager.copies == nil || err != nil || kind != writesEntry {
		return keys
	}
	var r record
	// Either all records of an entry are references, or none is.
	for reader := newRecordReader(data); reader.readRecord(&r) && r.flags&isReference != 0; {
		if _, isStored := p.manager.copies.locations[r.dedupKey]; !isStored {
			keys = append(keys, r.dedupKey[:]...)
		}
	}
	return keys
}

// HandleFastMessage implements replication.FastStateMachine.
func (p *partition) HandleFastMessage(message *rpb.FastMessage) {
	m := p.manager
	var copies []*fastCopy
	for _, data := range message.Copies {
		c, err := decodeCopy(data)
		if err != nil {
			m.host.Fail(err)
			return
		}
		copies = append(copies, c)
	}
	switch isFetch := message.CollectionId == 0; {
	case m.copies == nil:
	case isFetch && message.IsResponse:
		m.copies.fetched.Add(float64(len(copies)))
		for _, c := range copies {
			m.copies.addCopy(c, followerLog)
		}
	case isFetch:
		p.answerFetch(message)
	case message.Term != p.group.Term():
	case !message.IsResponse:
		p.answerCollection(message)
	case p.writer != nil:
		p.writer.fast.addResponse(message, copies)
	}
}

func (p *partition) answerCollection(request *rpb.FastMessage) {
	if !p.group.IsActiveVoter() || p.manifest == nil {
		return
	}
	revoked := p.getRevokedGrants()
	revoked.floorID = min(revoked.floorID, request.LastGrantId)
	var copies []*fastCopy
	for _, revocation := range request.Revocations {
		key := getSessionKey(revocation.SessionId)
		revoked.sessions[key] = max(revoked.sessions[key], revocation.GrantId)
		for c := p.manager.copies.unresolved[key]; c != nil; c = c.next {
			copies = append(copies, c)
		}
	}
	if request.IsFull {
		copies = p.listUnresolvedCopies()
	}
	if len(copies) > maxCollectedCount {
		return
	}
	response := &rpb.FastMessage{To: request.From, IsResponse: true, CollectionId: request.CollectionId}
	for _, c := range copies {
		response.Copies = append(response.Copies, c.data)
	}
	p.group.SendFastMessage(response)
}

func (p *partition) listUnresolvedCopies() (copies []*fastCopy) {
	for _, c := range p.manager.copies.unresolved {
		if !p.containsHash(backend.HashSessionID(c.SessionId)) {
			continue
		}
		for ; c != nil; c = c.next {
			copies = append(copies, c)
		}
	}
	return copies
}

// answerFetch has another task read the requested copies, which may have left memory.
func (p *partition) answerFetch(request *rpb.FastMessage) {
	m := p.manager
	var indexes [len(m.copies.logs)][]uint64
	for key := range slices.Chunk(request.DedupKeys, 16) {
		if location, isStored := m.copies.locations[[16]byte(key)]; isStored {
			number, index := splitAddress(location.address)
			indexes[number] = append(indexes[number], index)
		}
	}
	m.startTask(func() {
		response := &rpb.FastMessage{To: request.From, IsResponse: true}
		for number, remaining := range indexes {
			slices.Sort(remaining)
			for len(remaining) > 0 {
				low := remaining[0]
				count, _ := slices.BinarySearch(remaining, low+entryBatchLength)
				// After an error the copies are flushed, and the follower gets a snapshot.
				if entries, err := m.copies.logs[number].ReadEntries(low, remaining[count-1]+1); err == nil {
					for _, index := range remaining[:count] {
						response.Copies = append(response.Copies, entries[index-low])
					}
				}
				remaining = remaining[count:]
			}
		}
		m.host.Post(func() { p.group.SendFastMessage(response) })
	})
}
