package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// firstCheckTimeout is how long a started replica waits for the bucket before it serves without it.
	// journal/lineage.md has the trade-off.
	firstCheckTimeout = 3 * time.Second
	// checkInterval is the period of an idle leader's checks, and mismatchInterval follows a mismatch.
	checkInterval    = time.Minute
	mismatchInterval = 5 * time.Second
)

var errUnconfirmedPublication = errors.New("the newest manifest in the bucket is not the partition's")

// lineageState compares a replica's log with the bucket. Raft orders the history only while a majority
// of the disks keep what they synced, and an operator can replace those disks, or the bucket, by older
// copies. These invariants hold then too:
//
//  1. A leader uploads nothing and proposes no edit or split until a check in its term has passed. Each
//     publication and each deletion follows a check of its own.
//  2. A replica does not serve while it knows a manifest that its log does not contain. It makes its
//     first check when it starts, so a later failover does not wait for the store. If all voters have
//     restarted, it waits for that check without a timeout.
//  3. While the bucket is behind the log, nothing is deleted. The leader publishes again only if that
//     replaces no older state by one with missing objects. The other partitions wait too; see SetFlushesSuspended.
//
// Checks are numbered from 1, and one runs at a time.
type lineageState struct {
	// lastNumber is that of the last started check, and passedNumber is 0 unless the last answered one passed.
	lastNumber, requestedNumber, passedNumber uint64
	isChecking, hasAnswer                     bool
	firstCheckAt, lastCheckAt, retryAt        time.Duration
	// unmatched holds the bucket's manifests while the log does not contain one of them.
	unmatched []bucket.StoredManifest
	// storedIDs names the manifests that the last answered check has found.
	storedIDs []format.ManifestID
	// observed is the published manifest, of which the replica learned at observedAt.
	observed   *format.Manifest
	observedAt time.Duration
}

// leaderLineage is the part of the comparison that ends with a flusher.
type leaderLineage struct {
	flushTerm
	// checks is the lineageState of the partition.
	checks *lineageState

	// firstNumber is that of the flusher's first check, and publicationNumber is 0 or that of the check
	// before the next publication.
	firstNumber, publicationNumber uint64
	needsRepublication             bool
	// hasResult is true once the store has answered a check of the flusher.
	hasResult bool
	// divergence, bucketGap and storeError are empty, or explain why the last check did not pass.
	divergence, bucketGap, storeError string
	confirmations                     []confirmation
	repair                            publicationRepair
}

// confirmation waits for the check with a number.
type confirmation struct {
	number uint64
	result *sched.Future[struct{}]
}

// requestCheck returns the number of a check that has not started yet.
func (s *lineageState) requestCheck() uint64 {
	s.requestedNumber = s.lastNumber + 1
	return s.requestedNumber
}

func (p *partition) getLineage() bucket.Lineage {
	return append(bucket.Lineage{p.published}, p.unpublished...)
}

// hasComparedWithBucket reports whether the store has answered both for the partition and for the node's disk.
func (p *partition) hasComparedWithBucket() bool {
	return p.lineage.hasAnswer && p.manager.options.Verifier.GetState(p.manager.host.Now()).IsVerified
}

func (p *partition) hasFirstCheckTimedOut() bool {
	return p.lineage.lastNumber != 0 && p.manager.host.Now()-p.lineage.firstCheckAt >= firstCheckTimeout
}

// awaitsStore reports whether only the store or an operator can let the replica serve.
func (p *partition) awaitsStore() bool {
	return p.hasFirstCheckTimedOut() && !p.hasComparedWithBucket() && !p.group.RejoinCheck().IsLogVerified()
}

// mayServe implements invariant 2.
func (p *partition) mayServe() bool {
	s := &p.lineage
	return s.unmatched == nil && (p.hasFirstCheckTimedOut() && p.group.RejoinCheck().IsLogVerified() ||
		p.hasComparedWithBucket())
}

// mayWriteBucket implements the first part of invariant 1.
func (l *leaderLineage) mayWriteBucket() bool {
	return l.checks.passedNumber >= l.firstNumber && !l.isSuspended()
}

// takePublicationCheck requests a check, and returns true once for each that has passed.
func (l *leaderLineage) takePublicationCheck() bool {
	if l.isSuspended() {
		l.publicationNumber = 0
		return false
	}
	if l.publicationNumber == 0 {
		l.publicationNumber = l.checks.requestCheck()
	}
	if l.checks.passedNumber < l.publicationNumber {
		return false
	}
	l.publicationNumber = 0
	return true
}

// isFlushConfirmed reports whether the bucket still has what was published, or does not answer.
func (l *leaderLineage) isFlushConfirmed(waiter flushWaiter, now time.Duration) bool {
	isStoreSilent := l.storeError != "" || now-waiter.requestedAt >= firstCheckTimeout
	return !l.needsRepublication && l.bucketGap == "" && (l.checks.passedNumber >= waiter.checkNumber || isStoreSilent)
}

// confirmPublication waits for a new check, and fails unless that finds the published manifest in the bucket.
func (l *leaderLineage) confirmPublication(ctx context.Context) error {
	result := sched.NewFuture[struct{}](l.partition.manager.options.Runtime)
	l.post(func() {
		number := l.checks.requestCheck()
		l.confirmations = append(l.confirmations, confirmation{number, result})
	})
	_, err := result.Wait(ctx, sched.NoTimeout)
	return err
}

// inheritLineage lets the right half of a split serve without waiting for its own first check.
func (p *partition) inheritLineage(parent *partition) {
	from := &parent.lineage
	p.lineage = lineageState{
		lastNumber: from.lastNumber, firstCheckAt: from.firstCheckAt, hasAnswer: from.hasAnswer,
		unmatched: from.unmatched,
	}
}

// advanceLineage starts a check if one is due.
func (p *partition) advanceLineage() {
	s, now := &p.lineage, p.manager.host.Now()
	if p.manifest == nil {
		return
	}
	p.observePublication()
	p.dropMatchedManifests()
	isRequested := s.passedNumber < s.requestedNumber
	isDue := !s.hasAnswer || p.flusher != nil && (isRequested || now-s.lastCheckAt >= checkInterval)
	if isDue && !s.isChecking && now >= s.retryAt {
		p.startCheck()
	}
}

// dropMatchedManifests lets a follower serve once it has caught up with the bucket.
func (p *partition) dropMatchedManifests() {
	if s := &p.lineage; s.unmatched != nil {
		if _, isForeign := p.getLineage().FindForeignManifest(s.unmatched); !isForeign {
			s.unmatched = nil
		}
	}
}

func (p *partition) startCheck() {
	s, m, f, lineage := &p.lineage, p.manager, p.flusher, p.getLineage()
	if s.lastNumber == 0 {
		s.firstCheckAt = m.host.Now()
	}
	s.lastNumber = s.requestCheck()
	s.isChecking, s.lastCheckAt = true, m.host.Now()
	wasPublicationPending := p.isPublicationPending
	m.startTask(func() {
		result := m.compareWithBucket(m.ctx, lineage, f != nil)
		result.wasPublicationPending = wasPublicationPending
		m.host.Post(func() {
			s.isChecking = false
			p.finishCheck(result)
		})
	})
}

// checkResult is what one check found in the bucket.
type checkResult struct {
	stored []bucket.StoredManifest
	// isBehind is true if the published manifest is missing. gap is empty if it can be published again.
	isBehind bool
	gap      string
	// wasPublicationPending is true if no PUT of that manifest was confirmed at the start, so its absence is no loss.
	wasPublicationPending bool
	err                   error
}

func (p *partition) finishCheck(result checkResult) {
	s, now := &p.lineage, p.manager.host.Now()
	if result.err != nil {
		s.retryAt = now + storeRetryDelay
	} else {
		s.hasAnswer, s.unmatched, s.passedNumber = true, result.stored, s.lastNumber
		s.storedIDs = nil
		for _, stored := range result.stored {
			s.storedIDs = append(s.storedIDs, stored.ID)
		}
		p.dropMatchedManifests()
		if s.unmatched != nil || result.gap != "" {
			s.passedNumber, s.retryAt = 0, now+mismatchInterval
		}
	}
	if f := p.flusher; f != nil && s.lastNumber >= f.lineage.firstNumber {
		f.lineage.reportCheck(result)
		isConfirmed := s.passedNumber == s.lastNumber && !result.isBehind
		f.lineage.releaseConfirmations(isConfirmed, result.err)
		if isConfirmed && !f.lineage.isSuspended() {
			f.lineage.repair.startIfDue(&f.flushTerm, s.lastCheckAt)
		}
	}
	p.group.Wake()
}

func (l *leaderLineage) releaseConfirmations(isConfirmed bool, err error) {
	if err == nil && !isConfirmed {
		err = errUnconfirmedPublication
	} else if err == nil && l.isSuspended() {
		err = errors.New(flushSuspensionCause)
	}
	l.confirmations = slices.DeleteFunc(l.confirmations, func(waiting confirmation) bool {
		if waiting.number <= l.checks.lastNumber {
			waiting.result.Set(struct{}{}, err)
		}
		return waiting.result.IsSet()
	})
}

func (l *leaderLineage) reportCheck(result checkResult) {
	p := l.partition
	if result.err != nil {
		if l.storeError == "" {
			p.logger.Warn("cannot compare the log with the bucket; will retry", "error", result.err)
		}
		l.storeError = result.err.Error()
		return
	}
	if result.gap != "" && l.bucketGap == "" {
		p.logger.Error("the bucket is older than the log; flushes and deletions are suspended", "cause", result.gap)
	}
	needsRepublication := result.isBehind && result.gap == ""
	if needsRepublication && !l.needsRepublication && !result.wasPublicationPending {
		key := format.GetManifestID(p.published).GetKey()
		p.logger.Warn("the published manifest is missing or corrupt; publishing again", "key", key)
		p.manager.metrics.republications.Inc()
	}
	l.storeError, l.bucketGap, l.needsRepublication = "", result.gap, needsRepublication
	l.hasResult = true
	if p.lineage.unmatched == nil {
		l.divergence = ""
	} else if l.divergence == "" {
		// A deposed leader also finds manifests that it lacks, but its barrier fails.
		p.group.Barrier(l.reportDivergence)
	}
}

func (l *leaderLineage) reportDivergence(isLeadershipConfirmed bool) {
	p := l.partition
	divergence := describeDivergence(p.getLineage(), p.lineage.unmatched)
	if isLeadershipConfirmed && divergence != "" {
		l.divergence = divergence
		p.logger.Error("the log does not contain the bucket's state, so the partition has stopped; "+
			"run qcommit recover --from-bucket", "cause", divergence, "unflushed_bytes", p.bufferedBytes)
		p.wakeAllWatches()
	}
}

// describeDivergence returns "" if lineage contains the stored manifests.
func describeDivergence(lineage bucket.Lineage, stored []bucket.StoredManifest) string {
	id, isForeign := lineage.FindForeignManifest(stored)
	if !isForeign {
		return ""
	}
	return fmt.Sprintf("the log, whose last manifest has index %d, does not contain %s",
		lineage[len(lineage)-1].LogIndex, id.GetKey())
}

func (p *partition) newUnreadyError() *pb.Error {
	if p.flusher != nil && p.flusher.lineage.divergence != "" {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"partition %016x has stopped, because its disks are older than the bucket: %s; see qcommit status",
			p.group.ID(), p.flusher.lineage.divergence)
	}
	if p.awaitsStore() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"partition %016x waits for the object store, because all its replicas have restarted", p.group.ID())
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the leader of partition %016x is not ready to serve", p.group.ID())
}
