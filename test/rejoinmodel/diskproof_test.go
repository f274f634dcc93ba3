package rejoinmodel

import (
	"fmt"
	"slices"
	"testing"
)

// The main model takes the disk proof as an input. This one searches the rules of replication/diskproof.go and
// peerboots.go for a false proof. B boots up to maxBootCount times, commits with A, and can return to one snapshot of
// its stopped disk. Any frame or store call can be lost, and the peers remember only what they store.

const maxBootCount = 4

type proofRule uint8

const (
	// After an announced shutdown, a position file omits no voter until the witness record is written.
	ruleWitnessAfterAnnouncement proofRule = iota + 1
	// A shutdown record is a proof only once the witness record is written.
	ruleWitnessAfterShutdownRecord
	// A boot without a proof announces its shutdown only if it has found the record of the previous one.
	ruleAnnounceOnlyWithRecord
	// A peer keeps each boot until a later one has confirmed the receipt of its report.
	ruleKeepUnconfirmedBoots
	// A peer that reports before it has synced the replacement of a shutdown record suspends its own proof.
	ruleSuspendProofUntilSync
)

// bootSet has the bit of each boot on a disk. Boots are numbered from 1.
type bootSet uint8

func (b bootSet) containsBoot(boot uint8) bool { return boot == 0 || b&(1<<boot) != 0 }

type bootHistory struct {
	boots    bootSet
	lastBoot uint8
}

// proofFile is the position file, which also is the memory of the running process. boot is 0 after a reboot.
type proofFile struct {
	boot, baseBoot                   uint8
	isComplete, hasAnnouncedShutdown bool
}

type peerRecord struct {
	boot       uint8
	isShutdown bool
	// boots has boot and the unconfirmed earlier ones.
	boots bootSet
	// lastShutdown is the newest earlier boot with a shutdown record.
	lastShutdown uint8
}

// voterProof is the disk proof of C. Without one, C continues with B only after it has caught up with A.
type voterProof struct {
	// syncedRecord is the shutdown record on the disk while its replacement is not synced.
	syncedRecord        peerRecord
	isSuspended, isLost bool
}

// The arrays have A at index 0 and C at index 1.
type proofProcess struct {
	previousBoot                                        uint8
	isRunning, hasShutdownRecord, isVerified, isWritten bool
	hasContact, hasReport                               [2]bool
}

type proofState struct {
	disk, snapshot                 bootHistory
	file                           proofFile
	process                        proofProcess
	currentRecords, earlierRecords [2]peerRecord
	voter                          voterProof
	// commitBoot is the last boot in which B has synced a commit that C lacks.
	bootCount, witnessBoot, shutdownBoot, commitBoot uint8
}

type proofModel struct {
	omittedRule proofRule
	// storesRecordsOnA is false for a smaller search, in which A has always reported and knows no boot.
	storesRecordsOnA bool
	// delaysSyncOnC lets C lose the replacement of a shutdown record.
	delaysSyncOnC bool
	bootLimit     uint8
}

func (m proofModel) mayOmitVoter(s *proofState) bool {
	return s.file.isComplete && s.process.isVerified &&
		(!s.file.hasAnnouncedShutdown || m.omittedRule == ruleWitnessAfterAnnouncement)
}

func (s *proofState) startBoot() {
	if !s.disk.boots.containsBoot(s.file.boot) {
		s.file = proofFile{}
	} else if s.file.boot != s.disk.lastBoot {
		s.file = proofFile{baseBoot: s.disk.lastBoot}
	}
	s.process = proofProcess{isRunning: true, previousBoot: s.disk.lastBoot}
	s.bootCount++
	s.disk, s.file.boot = bootHistory{s.disk.boots | 1<<s.bootCount, s.bootCount}, s.bootCount
}

func (s *proofState) noteShutdown(boot uint8) {
	if boot != 0 && (boot == s.file.baseBoot || boot == s.process.previousBoot) {
		s.process.hasShutdownRecord = true
	}
}

func (s *proofState) receiveReport(peer int) {
	if record := s.earlierRecords[peer]; record.boots&^s.disk.boots != 0 {
		s.file.baseBoot, s.file.isComplete = 0, false
	}
	s.noteShutdown(s.currentRecords[peer].lastShutdown)
	s.process.hasReport[peer], s.earlierRecords[peer] = true, peerRecord{}
}

func (m proofModel) updateProof(s *proofState) {
	if s.process.isWritten {
		s.file.hasAnnouncedShutdown = false
	}
	if s.process.hasShutdownRecord && s.file.baseBoot != 0 &&
		(s.process.isWritten || m.omittedRule == ruleWitnessAfterShutdownRecord) {
		s.file.isComplete = true
	}
}

// shutDown takes one bit of outcome for each peer's frame, each PUT, and the store's response.
func (m proofModel) shutDown(s *proofState, outcome int) {
	isDelivered := func(bit int) bool { return outcome&(1<<bit) != 0 }
	hasRecord := s.process.hasShutdownRecord || m.omittedRule == ruleAnnounceOnlyWithRecord
	if s.file.isComplete || hasRecord && s.file.baseBoot != 0 {
		s.file.hasAnnouncedShutdown = true
		for peer, record := range s.currentRecords {
			if isDelivered(peer) && record.boot == s.bootCount {
				s.currentRecords[peer].isShutdown = true
			}
		}
	}
	if s.process.isVerified && isDelivered(2) {
		s.witnessBoot = s.bootCount
	}
	if s.process.isVerified && isDelivered(3) && s.file.isComplete {
		if s.shutdownBoot = s.bootCount; isDelivered(2) && isDelivered(4) {
			s.file = proofFile{boot: s.bootCount, baseBoot: s.bootCount}
		}
	}
}

func (s *proofState) stopProcess() { s.process, s.earlierRecords = proofProcess{}, [2]peerRecord{} }

func (s *proofState) killVoter() {
	s.currentRecords[1], s.earlierRecords[1], s.process.hasContact[1] = s.voter.syncedRecord, peerRecord{}, false
	s.voter = voterProof{isLost: s.voter.isLost || s.voter.isSuspended}
}

func (m proofModel) reachPeer(s *proofState, peer int) {
	known := s.currentRecords[peer]
	record := peerRecord{boot: s.bootCount, boots: 1 << s.bootCount, lastShutdown: known.lastShutdown}
	if m.omittedRule != ruleKeepUnconfirmedBoots {
		record.boots |= known.boots
	}
	if known.isShutdown {
		if record.lastShutdown = known.boot; m.delaysSyncOnC && peer == 1 && !s.voter.syncedRecord.isShutdown {
			s.voter.syncedRecord = known
		}
	}
	s.earlierRecords[peer], s.currentRecords[peer], s.process.hasContact[peer] = known, record, true
}

// visitSteps calls try with the name, the condition and the effect of each step.
func (m proofModel) visitSteps(s *proofState, try func(name string, isEnabled bool, apply func(*proofState))) {
	p, isUnsynced := &s.process, s.voter.syncedRecord.isShutdown
	try("sync C", isUnsynced, func(s *proofState) { s.voter = voterProof{isLost: s.voter.isLost} })
	try("kill C", isUnsynced, (*proofState).killVoter)
	try("catch up and sync C", s.voter.isLost && p.hasContact[1], func(s *proofState) {
		s.voter, s.commitBoot = voterProof{}, 0
	})
	if !p.isRunning {
		try("start", s.bootCount < m.bootLimit, (*proofState).startBoot)
		try("reboot", true, func(s *proofState) { s.file = proofFile{} })
		try("snapshot", s.snapshot.lastBoot == 0, func(s *proofState) { s.snapshot = s.disk })
		try("rollback", s.snapshot.lastBoot != 0, func(s *proofState) { s.disk = s.snapshot })
		return
	}
	try("kill", true, (*proofState).stopProcess)
	for outcome := range 1 << 5 {
		try("shutdown", p.isVerified || outcome < 1<<2, func(s *proofState) {
			m.shutDown(s, outcome)
			s.stopProcess()
		})
	}
	try("read the store", s.disk.boots.containsBoot(s.witnessBoot), func(s *proofState) {
		s.process.isVerified = true
		s.noteShutdown(s.shutdownBoot)
	})
	try("write the witness", p.isVerified, func(s *proofState) {
		s.witnessBoot, s.process.isWritten = s.bootCount, true
	})
	for peer, name := range [2]string{"A", "C"} {
		try("reach "+name, !p.hasContact[peer] && (peer != 0 || m.storesRecordsOnA), func(s *proofState) {
			m.reachPeer(s, peer)
		})
		try("report of "+name, p.hasContact[peer], func(s *proofState) {
			if s.receiveReport(peer); peer == 1 && isUnsynced && m.omittedRule != ruleSuspendProofUntilSync {
				s.voter.isSuspended = true
			}
		})
		try("confirm to "+name, p.hasReport[peer] && p.hasContact[peer], func(s *proofState) {
			s.currentRecords[peer].boots = 1 << s.bootCount
		})
	}
	mayCommit := (p.hasReport[0] || !m.storesRecordsOnA) && (p.hasReport[1] || m.mayOmitVoter(s))
	try("catch up and commit with A", mayCommit, func(s *proofState) {
		s.commitBoot, s.file.isComplete = s.bootCount, true
	})
}

// findFalseProof returns the shortest steps after which B may continue with C and lacks a commit, or nil.
func (m proofModel) findFalseProof() (steps []string, stateCount int) {
	type origin struct {
		previousIndex int
		step          string
	}
	first := proofState{file: proofFile{isComplete: true}}
	first.startBoot()
	states, origins, isVisited := []proofState{first}, []origin{{}}, map[proofState]bool{first: true}
	var next proofState
	for index := 0; index < len(states); index++ {
		current := states[index]
		if m.mayOmitVoter(&current) && current.process.hasReport[1] && !current.voter.isLost &&
			!current.disk.boots.containsBoot(current.commitBoot) {
			for ; index > 0; index = origins[index].previousIndex {
				steps = append(steps, origins[index].step)
			}
			slices.Reverse(steps)
			return steps, len(states)
		}
		m.visitSteps(&current, func(name string, isEnabled bool, apply func(*proofState)) {
			if !isEnabled {
				return
			}
			next = current
			apply(&next)
			if m.updateProof(&next); !isVisited[next] {
				isVisited[next], states, origins = true, append(states, next), append(origins, origin{index, name})
			}
		})
	}
	return nil, len(states)
}

func TestDiskProofIsFalseOnlyWithoutOneOfItsRules(t *testing.T) {
	for omittedRule := range ruleKeepUnconfirmedBoots + 1 {
		t.Run(fmt.Sprint("omittedRule=", omittedRule), func(t *testing.T) {
			t.Parallel()
			proofModel{omittedRule: omittedRule, storesRecordsOnA: *isLong, bootLimit: maxBootCount}.checkProof(t)
		})
	}
}

func TestReportBeforeSyncNeedsSuspendedProof(t *testing.T) {
	model := proofModel{delaysSyncOnC: true, bootLimit: maxBootCount - 1}
	if *isLong {
		model.bootLimit = maxBootCount
	}
	model.checkProof(t)
	model.omittedRule = ruleSuspendProofUntilSync
	model.checkProof(t)
}

func (m proofModel) checkProof(t *testing.T) {
	t.Helper()
	steps, stateCount := m.findFalseProof()
	t.Logf("searched %d states; the false proof is %q", stateCount, steps)
	if expected := m.omittedRule != 0; (len(steps) > 0) != expected {
		t.Errorf("found a false proof: %t, expected %t", len(steps) > 0, expected)
	}
}
