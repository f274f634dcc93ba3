package partition

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/directack"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// Once a commit has waited for maxOrderDelay, one entry orders all that have waited for minOrderDelay. By
	// then the followers have almost always received their copies.
	minOrderDelay, maxOrderDelay = 20 * time.Millisecond, 45 * time.Millisecond
	collectionRetryInterval      = 50 * time.Millisecond
)

// grant is the leader's record of a session's holder.
type grant struct {
	id uint64
	// head includes the accepted commits, and unordered holds those that are in no entry yet.
	head      format.Head
	unordered []*fastCommit
	// revocation is nil while the leader accepts the holder's commits.
	revocation *collection
}

// fastCommit is a copy with its result.
type fastCommit struct {
	*fastCopy
	result     result
	key        sessionKey
	grant      *grant
	acceptedAt time.Duration
	isOrdered  bool
}

// collection is one round in which a quorum revokes grants and reports copies. It also confirms the leadership.
type collection struct {
	id          uint64
	isFull      bool
	revocations []*rpb.Revocation
	sentAt      time.Duration
	responders  []uint64
	copies      []*fastCopy
	// writes and callbacks wait for the end of the round.
	writes    []queuedWrite
	callbacks []func(isConfirmed bool)
}

// fastLeader issues and revokes the grants of one term, and orders their commits. See journal/fast-path.md.
//
//  1. While a session has a grant, the leader evaluates no write to it and answers no read of it.
//  2. A grant ends when a quorum refuses it, and the commits which that quorum holds are proposed.
//  3. A term starts with such a collection for all sessions.
type fastLeader struct {
	writer                        *writer
	partition                     *partition
	grants                        map[sessionKey]*grant
	lastGrantID, lastCollectionID uint64
	// unsent is nil or the collection that leaves in this iteration. recovery is nil once it has ended.
	unsent, recovery *collection
	inFlight         []*collection
	// accepted is in arrival order, and due holds the commits of the next entry.
	accepted, due []*fastCommit
}

func newFastLeader(w *writer) *fastLeader {
	f := &fastLeader{writer: w, partition: w.partition, grants: map[sessionKey]*grant{}}
	w.partition.refuseGrantsOfTerm(w.partition.group.Term()) // It may step down within this term.
	f.recovery = f.getUnsentCollection()
	f.recovery.isFull = true
	return f
}

func (f *fastLeader) isRecovering() bool { return f != nil && f.recovery != nil }

func (f *fastLeader) getUnsentCollection() *collection {
	if f.unsent == nil {
		f.lastCollectionID++
		f.unsent = &collection{id: f.lastCollectionID}
		f.partition.group.Wake()
	}
	return f.unsent
}

// issueGrant returns nil unless head, which is committed, is the last write to the session that this leader knows of.
func (f *fastLeader) issueGrant(key sessionKey, head format.Head) *pb.Grant {
	if f == nil {
		return nil
	}
	p, w := f.partition, f.writer
	_, isProposed := w.heads[key]
	isBusy := isProposed || f.grants[key] != nil || w.isLoadingPages(key) || w.largeWrites.sessions[key] != nil
	if isBusy || f.isRecovering() || p.group.GetVoterCount() != directack.VoterCount {
		return nil
	}
	f.lastGrantID++
	f.grants[key] = &grant{id: f.lastGrantID, head: head}
	p.manager.copies.grants.Inc()
	issued := &pb.Grant{
		Partition: p.group.ID(), Term: p.group.Term(), Id: f.lastGrantID, BaseVersion: getLiveVersion(head),
		Version:    max(p.lastVersion, p.manifest.HistoryVersion) + 1,
		CommitTime: max(head.UpdateTime, p.group.GetCommitTime().UnixMicro()),
	}
	if issued.BaseVersion != 0 {
		issued.NextIndex = head.NextIndex
	}
	return issued
}

func (f *fastLeader) acceptCopy(write *backend.Write, key sessionKey) bool {
	p, g := f.partition, f.grants[key]
	if g == nil || g.id != write.Grant.Id || g.revocation != nil || getLiveVersion(g.head) != write.Grant.BaseVersion {
		return false
	}
	if !p.mayAcceptWrites() || write.SessionHash > f.writer.lastHash {
		return false
	}
	if err := p.manager.admit(write, p.getSessionBytes(key), p.group.GetQuorumFill()); err != nil {
		return false
	}
	f.appendCommit(g, key, newCopy(write))
	if p.manager.host.Now()-f.accepted[0].acceptedAt > maxOrderDelay {
		p.group.Wake()
	}
	return true
}

// appendCommit stores c and makes it the next commit of g.
func (f *fastLeader) appendCommit(g *grant, key sessionKey, c *fastCopy) {
	m := f.partition.manager
	commit := &fastCommit{fastCopy: c, key: key, grant: g, acceptedAt: m.host.Now()}
	write := backend.Write{MessageCount: c.MessageCount, TrimBefore: &c.TrimBefore}
	if err := computeResult(&write, g.head, c.Version, c.CommitTime, &commit.result); err != nil {
		m.host.Fail(fmt.Errorf("version %d of session %q: %w", c.Version, c.SessionId, err))
	}
	commit.result.flags |= isReference | hasCommitID | hasCommitIDTime
	commit.result.dedupKey, commit.result.fingerprint = [16]byte(c.DedupKey), c.Fingerprint
	m.copies.addCopy(c, leaderLog)
	g.head, g.unordered = commit.result.head, append(g.unordered, commit)
	f.accepted = append(f.accepted, commit)
}

// scheduleCommits moves the first count unordered commits of g to the next entry.
func (f *fastLeader) scheduleCommits(g *grant, count int) {
	for _, commit := range g.unordered[:count] {
		commit.isOrdered = true
		f.due = append(f.due, commit)
	}
	g.unordered = slices.Delete(g.unordered, 0, count)
}

func (f *fastLeader) scheduleCommitsUntil(acceptedAt time.Duration) {
	count := 0
	for ; count < len(f.accepted) && f.accepted[count].acceptedAt <= acceptedAt; count++ {
		if commit := f.accepted[count]; !commit.isOrdered {
			f.scheduleCommits(commit.grant, 1)
		}
	}
	f.accepted = slices.Delete(f.accepted, 0, count)
}

// proposeDueCommits proposes references. After a split, the right half's first leader recovers its own commits.
func (f *fastLeader) proposeDueCommits() {
	const maxRecordCount = 1024
	p, w, m := f.partition, f.writer, f.partition.manager
	f.due = slices.DeleteFunc(f.due, func(c *fastCommit) bool { return backend.HashSessionID(c.SessionId) > w.lastHash })
	for commits := range slices.Chunk(f.due, maxRecordCount) {
		header := writesHeader{baseTime: p.group.GetCommitTime().UnixMicro()}
		for _, commit := range commits {
			header.baseTime = min(header.baseTime, commit.result.head.UpdateTime)
		}
		buffer := appendWritesHeader(m.entryBuffer[:0], header)
		for _, commit := range commits {
			r := record{result: commit.result, commitIDTime: commit.CommitIdTime}
			size := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32), uint64(len(commit.Payload)))
			buffer = appendRecord(buffer, header.baseTime, &r, commit.SessionId, size)
			w.dedupRecords[r.dedupKey] = r.getDedupRecord()
			w.heads[commit.key], w.lastVersion = r.head, max(w.lastVersion, r.head.Version)
		}
		m.entryBuffer = buffer
		w.proposals = append(w.proposals, proposal{
			index: p.propose(buffer), size: len(buffer), proposedAt: m.host.Now(), fastCommits: commits,
		})
		w.proposedBytes += len(buffer)
	}
	f.due = nil
}

// completeCommits removes applied commits from the overlay, and returns the size for which they were admitted.
func (f *fastLeader) completeCommits(commits []*fastCommit) (admittedSize int64) {
	w, m := f.writer, f.partition.manager
	for _, commit := range commits {
		if w.heads[commit.key].Version == commit.Version {
			delete(w.heads, commit.key)
		}
		delete(w.dedupRecords, commit.result.dedupKey)
		admittedSize += getAdmissionSize(&backend.Write{Payload: commit.Payload, SessionID: commit.SessionId})
	}
	m.metrics.writes.Add(float64(len(commits)))
	m.copies.ordered.Add(float64(len(commits)))
	return admittedSize
}

// revokeGrant returns the collection that ends the session's grant, or nil if there is no grant.
func (f *fastLeader) revokeGrant(sessionID string, key sessionKey) *collection {
	g := f.grants[key]
	if g == nil {
		return nil
	}
	if g.revocation == nil {
		g.revocation = f.getUnsentCollection()
		g.revocation.revocations = append(g.revocation.revocations, &rpb.Revocation{SessionId: sessionID, GrantId: g.id})
		f.scheduleCommits(g, len(g.unordered))
		f.partition.manager.copies.revocations.Inc()
	}
	return g.revocation
}

// deferWrite takes over write and returns true if its session has a grant.
func (f *fastLeader) deferWrite(write queuedWrite) bool {
	round := f.revokeGrant(write.SessionID, write.key)
	if round != nil {
		round.writes = append(round.writes, write)
	}
	return round != nil
}

// confirmSession is Group.Barrier for a query of one session.
func (f *fastLeader) confirmSession(sessionID string, callback func(isConfirmed bool)) {
	p, key := f.partition, getSessionKey(sessionID)
	round := cmp.Or(f.recovery, f.revokeGrant(sessionID, key))
	confirmsLeadership := round == f.unsent
	round.callbacks = append(round.callbacks, func(isConfirmed bool) {
		_, isProposed := f.writer.heads[key]
		if isConfirmed && (isProposed || !confirmsLeadership || f.writer.lastHash != p.manifest.LastHash) {
			p.group.Barrier(callback)
		} else {
			callback(isConfirmed)
		}
	})
}

// confirmPartition is Group.Barrier for a query of all sessions. It revokes no grant.
func (f *fastLeader) confirmPartition(callback func(isConfirmed bool)) {
	round := cmp.Or(f.recovery, f.getUnsentCollection())
	round.isFull = true
	round.callbacks = append(round.callbacks, func(isConfirmed bool) {
		if isConfirmed {
			f.partition.group.Barrier(callback)
		} else {
			callback(false)
		}
	})
}

// sendCollections follows the evaluation of the queued writes, which may revoke grants.
func (f *fastLeader) sendCollections() {
	group, now := f.partition.group, f.partition.manager.host.Now()
	if len(f.accepted) > 0 && now-f.accepted[0].acceptedAt > maxOrderDelay {
		f.scheduleCommitsUntil(now - minOrderDelay)
	}
	if len(f.due) > 0 && group.CanPropose() {
		f.proposeDueCommits()
	}
	if f.unsent != nil {
		f.inFlight, f.unsent = append(f.inFlight, f.unsent), nil
	}
	for _, round := range f.inFlight {
		if round.sentAt != 0 && now-round.sentAt < collectionRetryInterval {
			continue
		}
		round.sentAt = now
		for _, member := range group.Membership().Members {
			if !member.IsLearner && member.ReplicaId != group.ReplicaID() {
				group.SendFastMessage(&rpb.FastMessage{
					To: member.ReplicaId, CollectionId: round.id, IsFull: round.isFull,
					Revocations: round.revocations, LastGrantId: f.lastGrantID,
				})
			}
		}
	}
}

func (f *fastLeader) addResponse(message *rpb.FastMessage, copies []*fastCopy) {
	for _, round := range f.inFlight {
		if round.id == message.CollectionId && !slices.Contains(round.responders, message.From) {
			round.responders, round.copies = append(round.responders, message.From), append(round.copies, copies...)
			f.partition.group.Wake()
		}
	}
}

// finishCollections precedes the evaluation of the queued writes, to which it adds.
func (f *fastLeader) finishCollections() {
	p := f.partition
	hasQuorum := func(round *collection) bool { return len(round.responders) >= p.group.GetVoterCount()/2 }
	for {
		index := slices.IndexFunc(f.inFlight, hasQuorum)
		if index < 0 || !p.group.CanPropose() || !p.IsReady() {
			return
		}
		round := f.inFlight[index]
		f.inFlight = slices.Delete(f.inFlight, index, index+1)
		f.finishCollection(round)
	}
}

func (f *fastLeader) finishCollection(round *collection) {
	p := f.partition
	if round == f.recovery {
		f.recoverCommits(append(round.copies, p.listUnresolvedCopies()...))
	} else {
		f.mergeCopies(round.copies)
	}
	for _, revocation := range round.revocations {
		key := getSessionKey(revocation.SessionId)
		f.scheduleCommits(f.grants[key], len(f.grants[key].unordered))
		delete(f.grants, key)
	}
	if round.isFull {
		f.scheduleCommitsUntil(p.manager.host.Now())
	}
	f.proposeDueCommits()
	p.queue = slices.Insert(p.queue, 0, round.writes...)
	for _, callback := range round.callbacks {
		callback(true)
	}
}

// mergeCopies appends each copy that continues its session. Of several, only that of the newest grant can be acknowledged.
func (f *fastLeader) mergeCopies(copies []*fastCopy) {
	slices.SortFunc(copies, func(a, b *fastCopy) int {
		return cmp.Or(cmp.Compare(a.BaseVersion, b.BaseVersion), cmp.Compare(b.Term, a.Term), cmp.Compare(b.GrantId, a.GrantId))
	})
	for _, c := range copies {
		key := getSessionKey(c.SessionId)
		g := f.grants[key]
		if g == nil || c.BaseVersion != getLiveVersion(g.head) || c.Version <= g.head.Version {
			continue
		}
		if f.isRecovering() || c.Term == f.partition.group.Term() && c.GrantId == g.id {
			f.appendCommit(g, key, c)
			f.partition.manager.copies.collected.Inc()
		}
	}
}

// recoverCommits merges the copies of earlier terms, under temporary grants.
func (f *fastLeader) recoverCommits(copies []*fastCopy) {
	for _, c := range copies {
		key := getSessionKey(c.SessionId)
		head, err := f.partition.readHead(c.SessionId, key)
		if err != nil {
			f.partition.manager.host.Fail(fmt.Errorf("recover session %q: %w", c.SessionId, err))
			return
		}
		f.grants[key] = &grant{head: head}
	}
	f.mergeCopies(copies)
	clear(f.grants)
	f.recovery = nil
}

// abandonCollections follows the end of the leadership. The next leader recovers the unordered commits.
func (f *fastLeader) abandonCollections() {
	if f.unsent != nil {
		f.inFlight = append(f.inFlight, f.unsent)
	}
	for _, round := range f.inFlight {
		f.partition.queue = slices.Insert(f.partition.queue, 0, round.writes...)
		for _, callback := range round.callbacks {
			callback(false)
		}
	}
}
