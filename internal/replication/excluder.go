package replication

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication/rejoin"
)

// startPhase is the progress toward the start of an exclusion.
type startPhase uint8

const (
	startUnrequested startPhase = iota
	// startAwaitsSync tests the disk. With a stalled one, the replica could not confirm the end of the exclusion, and
	// its partner would need the store to readmit the third voter.
	startAwaitsSync
	// startAwaitsRaft lasts until raft has handed all its entries and its term to the log.
	startAwaitsRaft
)

// excluder drives a replica's rejoin.Exclusion, which has the rules that make it safe. This type decides when one
// starts and ends, and supplies the messages, the record in the WAL and the tombstone. See journal/exclusions.md.
type excluder struct {
	*replicaState
	host    Host
	options *Options
	group   interface {
		Wake()
		getLogEnd() logEnd
	}
	logger   *slog.Logger
	log      *logstore.Group
	metadata *rpb.ReplicaMetadata
	check    *RejoinCheck

	exclusion  rejoin.Exclusion[uint64]
	startPhase startPhase
	// probeStart is 0, or the time of the first unanswered query to the silent voter.
	probeStart time.Duration
	// syncedRecord is the record on the disk, and unsyncedCount the number of later writes.
	syncedRecord  *rpb.ExclusionRecord
	unsyncedCount int
	progress      exclusionProgress
	probes        voterProbes
	// revocation is the tombstone for a record that the partner cannot delete.
	revocation recordRevocation
}

// recordRevocation follows the exclusion ID of this replica in a record that only its partner has.
type recordRevocation struct {
	id uint64
	// deadline is when the replica stops waiting for the deletion of that record.
	deadline             time.Duration
	isWriting, isWritten bool
}

// exclusionProgress is the state that ends with one exclusion.
type exclusionProgress struct {
	// isStoredByPartner is true if the partner needs no further offer.
	isStoredByPartner bool
	// isExcludedVoterPending and hasExcludedVoterPassed are both false until that voter has shown the state of its
	// rejoin check.
	isExcludedVoterPending, hasExcludedVoterPassed bool
	// tombstoneTime is when an ending exclusion stops waiting for the confirmation of a live partner.
	tombstoneTime      time.Duration
	isWritingTombstone bool
}

func decodeExclusionRecord(record *rpb.ExclusionRecord) rejoin.ExclusionRecord[uint64] {
	return rejoin.ExclusionRecord[uint64]{
		Excluded: record.GetExcludedReplicaId(), Partner: record.GetPartnerReplicaId(),
		ID: record.GetId(), PartnerID: record.GetPartnerId(),
	}
}

// getOtherVoters returns nil unless membership has exactly three voters, among them replicaID.
func getOtherVoters(membership *rpb.Membership, replicaID uint64) (first, second *rpb.Member) {
	voterCount := 0
	for _, member := range membership.Members {
		if member.IsLearner {
			continue
		}
		if voterCount++; member.ReplicaId != replicaID {
			first, second = second, member
		}
	}
	if voterCount != 3 || !isVoter(membership, replicaID) || isJoint(membership) {
		return nil, nil
	}
	return first, second
}

// resumeExclusion follows the load of the replica.
func (e *excluder) resumeExclusion() {
	e.syncedRecord = e.metadata.Exclusion
	e.check.excludedAtStartID = e.syncedRecord.GetExcludedReplicaId()
	e.exclusion.Resume(decodeExclusionRecord(e.syncedRecord))
	e.progress.isStoredByPartner = e.exclusion.IsActive()
}

// dropsMessages reports whether the replica drops the Raft messages from and to replicaID. A voter that was added
// during the exclusion waits for its end too, because no quorum may lack the partner until then.
func (e *excluder) dropsMessages(replicaID uint64) bool {
	if !e.exclusion.IsActive() {
		return false
	}
	excluded, partner := e.exclusion.GetReplicas()
	return replicaID == excluded || replicaID != partner && !findMember(e.membership, replicaID).GetIsLearner()
}

// isLive is false for a node that sends frames but does not answer.
func (e *excluder) isLive(member *rpb.Member) bool {
	if member == nil {
		return false
	}
	p := e.host.GetMemberPeer(member)
	return p.IsLive(e.host.Now()) && !e.probes.hasTimedOut(p, e.host.Now())
}

func (e *excluder) sendProbe(p *peers.Peer) {
	frame := e.host.GetFrame(p, true)
	frame.Queries = append(frame.Queries, &rpb.ReplicaQuery{GroupId: e.log.ID(), HasPassedCheck: true})
}

// repeatProbes sends the queries of voterProbes.
func (e *excluder) repeatProbes() {
	for _, member := range e.knownMembership.Members {
		if p := e.host.FindPeer(member.NodeId); p != nil && e.probes.isPending(p) && p.IsLive(e.host.Now()) {
			e.sendProbe(p)
		}
	}
}

// getMembers returns nil for a replica of the exclusion that has left the group.
func (e *excluder) getMembers() (excluded, partner *rpb.Member) {
	excludedID, partnerID := e.exclusion.GetReplicas()
	return findMember(e.knownMembership, excludedID), findMember(e.knownMembership, partnerID)
}

// findSilentVoter returns nil unless exactly one of the two other voters is out of contact.
func (e *excluder) findSilentVoter() (silent, partner *rpb.Member) {
	first, second := getOtherVoters(e.knownMembership, e.replicaID)
	switch {
	case e.isLive(first) == e.isLive(second):
		return nil, nil
	case e.isLive(first):
		return second, first
	default:
		return first, second
	}
}

func (e *excluder) mayStart() bool {
	return !e.exclusion.IsActive() && !e.check.NeedsReports() && e.membership.Index == e.knownMembership.Index &&
		e.isEnabled() && e.options.Log.HasSpace(int64(e.metadata.SizeVT()))
}

func (e *excluder) isEnabled() bool { return e.options.Formats.IsActive(clusterformat.Exclusions) }

func (e *excluder) tick() {
	e.repeatProbes()
	if e.exclusion.IsActive() {
		e.endIfObsolete()
		e.sendRequest()
	}
	silent, partner := e.findSilentVoter()
	if silent == nil || !e.mayStart() {
		e.probeStart = 0
		return
	}
	// After a pause or an isolation of this node, the other voters do not return at the same instant.
	now, p := e.host.Now(), e.host.GetMemberPeer(silent)
	silenceStart := max(cmp.Or(e.probes.startTimes[p.NodeID], p.Keepalives.LastReceive),
		e.host.GetMemberPeer(partner).ContactStart)
	if e.probeStart <= silenceStart {
		e.probeStart = now
	}
	// Two followers exchange frames so rarely that one can seem silent when the cluster becomes idle. Only unanswered
	// queries show a failure.
	e.sendProbe(p)
	isShutdown := (e.host.RefusesLeadership() || p.RefusesLeadership) && now > e.probeStart
	if isShutdown || now-silenceStart >= timeouts.ExclusionSilence && now-e.probeStart >= timeouts.LeaderSilence {
		e.requestStart()
	}
}

func (e *excluder) requestStart() {
	if e.startPhase != startUnrequested || !e.mayStart() {
		return
	}
	e.startPhase = startAwaitsSync
	e.log.SetMetadata(encode(e.metadata))
	e.host.AfterSync(func() {
		e.startPhase = startAwaitsRaft
		e.group.Wake()
	})
}

// startIfRequested must be called only while raft has no output, so that the offer covers every stepped message.
func (e *excluder) startIfRequested() {
	if e.startPhase != startAwaitsRaft {
		return
	}
	e.startPhase = startUnrequested
	if silent, partner := e.findSilentVoter(); silent != nil && e.mayStart() {
		logEnd := e.group.getLogEnd().toRejoinLogEnd()
		e.exclusion.Start(e.host.GenerateID(), silent.ReplicaId, partner.ReplicaId, e.term, logEnd)
		e.logger.Info("excluding a silent voter", "address", e.host.GetAddress(silent))
		e.host.NoteActivity()
		e.sendRequest()
	}
}

// hasSameVoters reports whether the voters of membership are the three replicas of the exclusion.
func (e *excluder) hasSameVoters(membership *rpb.Membership) bool {
	excluded, partner := e.exclusion.GetReplicas()
	first, second := getOtherVoters(membership, e.replicaID)
	replicaIDs := [2]uint64{first.GetReplicaId(), second.GetReplicaId()}
	return replicaIDs == [2]uint64{excluded, partner} || replicaIDs == [2]uint64{partner, excluded}
}

// endIfObsolete ends the exclusion if the voters have changed, or the excluded one has returned.
func (e *excluder) endIfObsolete() {
	if excluded, _ := e.getMembers(); !e.hasSameVoters(e.knownMembership) || e.isLive(excluded) && !e.isRecordNeeded() {
		e.endExclusion()
	}
}

// isRecordNeeded reports whether the excluded voter, which is live, may need the record to pass its rejoin check. A
// voter that follows the partner sends this replica nothing, but a restarted one sends a query at once.
func (e *excluder) isRecordNeeded() bool {
	excluded, partner := e.getMembers()
	isNewContact := e.host.Now()-e.host.GetMemberPeer(excluded).ContactStart < timeouts.ExclusionSilence
	return e.metadata.Exclusion != nil && !e.progress.hasExcludedVoterPassed &&
		(e.progress.isExcludedVoterPending || isNewContact || !e.isLive(partner))
}

// noteContact takes a query or a Raft message from p, so that a voter that has returned need not wait for a tick.
func (e *excluder) noteContact(p *peers.Peer, hasPassedCheck bool) {
	if excluded, _ := e.getMembers(); excluded.GetNodeId() == p.NodeID {
		e.progress.isExcludedVoterPending, e.progress.hasExcludedVoterPassed = !hasPassedCheck, hasPassedCheck
		e.endIfObsolete()
	}
}

func (e *excluder) endExclusion() {
	if !e.exclusion.IsActive() || e.exclusion.IsEnding() {
		return
	}
	e.exclusion.End()
	e.progress.tombstoneTime = e.host.Now() + timeouts.ExclusionSilence
	e.host.NoteActivity()
	e.storeRecord()
	e.runAfterSync(e.sendRequest)
}

func (e *excluder) storeRecord() {
	record := e.exclusion.GetRecord()
	if record == decodeExclusionRecord(e.metadata.Exclusion) {
		return
	}
	var stored *rpb.ExclusionRecord
	if record.ID != 0 {
		stored = &rpb.ExclusionRecord{
			ExcludedReplicaId: record.Excluded, PartnerReplicaId: record.Partner,
			Id: record.ID, PartnerId: record.PartnerID,
		}
	}
	e.metadata.Exclusion = stored
	e.log.SetMetadata(encode(e.metadata))
	e.unsyncedCount++
	e.host.AfterSync(func() { e.syncedRecord, e.unsyncedCount = stored, e.unsyncedCount-1 })
}

// runAfterSync runs callback once the current record is on the disk. It does not wait for other writes.
func (e *excluder) runAfterSync(callback func()) {
	if e.unsyncedCount == 0 {
		callback()
	} else {
		e.host.AfterSync(callback)
	}
}

// mayReportTo is false for the partner while the disk may get a record that the report would lack. Otherwise the
// report has syncedRecord, because an unsynced change has had no effect yet, and a stalled disk must not keep another
// voter from rejoining.
func (e *excluder) mayReportTo(p *peers.Peer) bool {
	_, partner := e.getMembers()
	isDeletionPending := e.unsyncedCount == 1 && e.metadata.Exclusion == nil
	return e.unsyncedCount == 0 || isDeletionPending || partner.GetNodeId() != p.NodeID
}

func (e *excluder) sendMessage(p *peers.Peer, message *rpb.ExclusionMessage) {
	message.GroupId, message.From = e.log.ID(), e.replicaID
	frame := e.host.GetFrame(p, true)
	frame.ExclusionMessages = append(frame.ExclusionMessages, message)
}

// sendRequest sends the offer or the end request that has no response yet.
func (e *excluder) sendRequest() {
	_, partner := e.getMembers()
	if offer, exists := e.exclusion.GetOffer(); exists && partner != nil && !e.progress.isStoredByPartner {
		e.sendMessage(e.host.GetMemberPeer(partner), &rpb.ExclusionMessage{
			Type: rpb.ExclusionMessage_OFFER, Id: offer.ID, PartnerId: offer.PartnerID,
			ExcludedReplicaId: offer.Excluded,
			Term:              offer.Term, LastTerm: offer.LogEnd.Term, LastIndex: offer.LogEnd.Index,
		})
	}
	if !e.exclusion.IsEnding() || e.unsyncedCount > 0 {
		return
	}
	if partner != nil {
		request := &rpb.ExclusionMessage{Type: rpb.ExclusionMessage_END_REQUEST, Id: e.exclusion.GetID()}
		e.sendMessage(e.host.GetMemberPeer(partner), request)
	}
	if !e.progress.isWritingTombstone && (!e.isLive(partner) || e.host.Now() >= e.progress.tombstoneTime) {
		e.writeTombstone(e.exclusion.GetID())
	}
}

func (e *excluder) writeTombstone(id uint64) {
	e.progress.isWritingTombstone = true
	e.options.Tombstones.WriteTombstone(id, func(err error) {
		e.host.Post(func() {
			if err == nil {
				e.readmitVoter(id)
			} else if id == e.exclusion.GetID() {
				e.progress.isWritingTombstone = false
			}
		})
	})
}

func (e *excluder) readmitVoter(id uint64) {
	if !e.exclusion.IsActive() {
		return
	}
	if e.exclusion.Readmit(id); !e.exclusion.IsActive() {
		e.progress = exclusionProgress{}
		e.logger.Info("ended the exclusion of a voter")
	}
}

func (e *excluder) handleMessage(p *peers.Peer, message *rpb.ExclusionMessage) {
	_, partnerID := e.exclusion.GetReplicas()
	switch message.Type {
	case rpb.ExclusionMessage_OFFER:
		e.handleOffer(p, message)
	case rpb.ExclusionMessage_OFFER_STORED:
		if offer, _ := e.exclusion.GetOffer(); offer.ID == message.PartnerId && offer.PartnerID == message.Id {
			e.progress.isStoredByPartner = true
		}
	case rpb.ExclusionMessage_END_REQUEST:
		if message.From == partnerID {
			e.endExclusion()
		}
		confirmation := &rpb.ExclusionMessage{Type: rpb.ExclusionMessage_END_CONFIRMATION, Id: message.Id}
		e.runAfterSync(func() { e.sendMessage(p, confirmation) })
	case rpb.ExclusionMessage_END_CONFIRMATION:
		e.readmitVoter(message.Id)
	}
}

func (e *excluder) handleOffer(p *peers.Peer, message *rpb.ExclusionMessage) {
	previous, hasOffer := e.exclusion.GetOffer()
	if !hasOffer {
		if record := e.exclusion.GetRecord(); record.Partner == message.From && record.PartnerID != message.Id {
			e.endExclusion() // A resumed exclusion cannot answer the partner's next one.
		} else if silent, _ := e.findSilentVoter(); silent.GetReplicaId() == message.ExcludedReplicaId {
			e.requestStart()
		}
		return
	}
	e.exclusion.AddOffer(message.From, rejoin.Offer[uint64]{
		ID: message.Id, PartnerID: message.PartnerId, Excluded: message.ExcludedReplicaId, Term: message.Term,
		LogEnd: rejoin.LogEnd[uint64]{Term: message.LastTerm, Index: message.LastIndex},
	}, e.term, e.group.getLogEnd().toRejoinLogEnd())
	e.storeRecord()
	if offer, _ := e.exclusion.GetOffer(); offer != previous {
		e.progress.isStoredByPartner = false
		e.sendRequest()
	}
	if record := e.exclusion.GetRecord(); record.PartnerID == message.Id {
		response := &rpb.ExclusionMessage{Type: rpb.ExclusionMessage_OFFER_STORED, Id: record.ID, PartnerId: message.Id}
		e.runAfterSync(func() { e.sendMessage(p, response) })
	}
}

// acceptReport reports whether the rejoin check may use report. Otherwise it asks the sender to end its exclusion, and
// revokes the record if that takes long. It removes a revoked record from report.
func (e *excluder) acceptReport(p *peers.Peer, report *rpb.ReplicaReport) bool {
	record := decodeExclusionRecord(report.Exclusion)
	if e.exclusion.AcceptsReport(e.replicaID, report.ReplicaId, record) {
		return true
	}
	e.sendMessage(p, &rpb.ExclusionMessage{Type: rpb.ExclusionMessage_END_REQUEST})
	switch r := &e.revocation; {
	case r.id != record.PartnerID:
		*r = recordRevocation{id: record.PartnerID, deadline: e.host.Now() + timeouts.ExclusionSilence}
	case r.isWritten:
		report.Exclusion = nil
		return true
	case !r.isWriting && e.host.Now() >= r.deadline:
		r.isWriting = true
		e.options.Tombstones.WriteTombstone(r.id, func(err error) {
			e.host.Post(func() {
				if r.id == record.PartnerID {
					r.isWriting, r.isWritten = false, err == nil
				}
			})
		})
	}
	return false
}

// isChanging reports whether a shutdown should wait, because the replica is about to get the evidence for its next
// boot, or its partner is about to get the confirmation that it needs to continue with the third voter.
func (e *excluder) isChanging() bool {
	if e.exclusion.IsEnding() {
		return true
	}
	silent, _ := e.findSilentVoter()
	isComplete := e.syncedRecord != nil && e.progress.isStoredByPartner
	return e.isEnabled() && !e.check.IsPending() && (silent != nil && !isComplete || isJoint(e.knownMembership))
}

// describeWait explains why a live voter is not readmitted, or returns "".
func (e *excluder) describeWait() string {
	excluded, partner := e.getMembers()
	if !e.exclusion.IsEnding() || e.host.Now() < e.progress.tombstoneTime || !e.isLive(excluded) || partner == nil {
		return ""
	}
	return "needs an answer from " + e.host.GetAddress(partner) + " or from the object store to readmit " +
		e.host.GetAddress(excluded)
}
