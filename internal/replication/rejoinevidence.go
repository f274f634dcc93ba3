package replication

import (
	"slices"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/replication/rejoin"
)

// reporterEvidence is the exclusion in the reports of one voter, and the read of its tombstone.
type reporterEvidence struct {
	rejoin.Evidence[uint64]
	reporterID uint64
	isReading  bool
	// revokedID is the last exclusion whose tombstone was found, or 0.
	revokedID uint64
}

func (e *reporterEvidence) needsStore() bool {
	id := e.GetUnconfirmedID()
	return id != 0 && id != e.revokedID
}

// addEvidence returns the result of rejoin.Evidence.AddReport.
func (c *RejoinCheck) addEvidence(report *rpb.ReplicaReport) (isNew bool) {
	index := slices.IndexFunc(c.evidence, func(e *reporterEvidence) bool { return e.reporterID == report.ReplicaId })
	if index < 0 {
		index, c.evidence = len(c.evidence), append(c.evidence, &reporterEvidence{reporterID: report.ReplicaId})
	}
	return c.evidence[index].AddReport(c.replicaID, report.ReplicaId, decodeExclusionRecord(report.Exclusion))
}

// isCovered reports whether the third voter has all that this replica did together with member. With
// assumesNoTombstone, it predicts the result after the pending reads.
func (c *RejoinCheck) isCovered(member *rpb.Member, assumesNoTombstone bool) bool {
	reporter, other := getOtherVoters(&rpb.Membership{Members: c.listMembers()}, c.replicaID)
	if reporter == member {
		reporter = other
	}
	return reporter != nil && slices.ContainsFunc(c.evidence, func(e *reporterEvidence) bool {
		evidence := e.Evidence
		if assumesNoTombstone && e.needsStore() {
			evidence.Confirm(evidence.GetUnconfirmedID())
		}
		return evidence.Covers(member.ReplicaId, reporter.ReplicaId)
	})
}

// readTombstones starts the reads that confirm the evidence. A restart beside two live voters needs none.
func (c *RejoinCheck) readTombstones() {
	isSilent := func(voter rejoin.Voter[uint64]) bool { return voter.IsSilent }
	for _, evidence := range c.evidence {
		if !evidence.needsStore() || evidence.isReading || !slices.ContainsFunc(c.buildView().OtherVoters, isSilent) {
			continue
		}
		id := evidence.GetUnconfirmedID()
		evidence.isReading = true
		c.options.Tombstones.ReadTombstone(id, func(exists bool, err error) {
			c.host.Post(func() {
				if evidence.isReading = false; err == nil && exists {
					evidence.revokedID = id
				} else if err == nil {
					evidence.Confirm(id)
				}
			})
		})
	}
}
