package flush

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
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
//     replaces no older state by one with missing objects. The other partitions wait too; see SetSuspended.
//
// Checks are numbered from 1, and one runs at a time.
type lineageState struct {
	// lastNumber is that of the last started check, and passedNumber is 0 unless the last answered one passed.
	lastNumber, requestedNumber, passedNumber uint64
	isChecking, hasAnswer                     bool
	firstCheckAt, lastCheckAt, retryAt        time.Duration
	// answeredCheckAt is the start of the last answered check.
	answeredCheckAt time.Duration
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

func (r *Replica) hasCurrentAnswer() bool {
	return r.lineage.hasAnswer && r.lineage.answeredCheckAt >= r.state.Group.RejoinCheck().GetVerificationLossTime()
}

// hasComparedWithBucket reports whether the store has answered both for the partition and for the node's disk.
func (r *Replica) hasComparedWithBucket() bool {
	return r.hasCurrentAnswer() && r.state.Node.Verifier.GetState(r.state.Host.Now()).IsVerified
}

func (r *Replica) hasFirstCheckTimedOut() bool {
	return r.lineage.lastNumber != 0 && r.state.Host.Now()-r.lineage.firstCheckAt >= timeouts.BucketCheck
}

// AwaitsStore reports whether only the store or an operator can let the replica serve.
func (r *Replica) AwaitsStore() bool {
	return r.hasFirstCheckTimedOut() && !r.hasComparedWithBucket() && !r.state.Group.RejoinCheck().IsLogVerified()
}

// MayServe implements invariant 2.
func (r *Replica) MayServe() bool {
	s := &r.lineage
	return s.unmatched == nil && (r.hasFirstCheckTimedOut() && r.state.Group.RejoinCheck().IsLogVerified() ||
		r.hasComparedWithBucket())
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
	isStoreSilent := l.storeError != "" || now-waiter.requestedAt >= timeouts.BucketCheck
	return !l.needsRepublication && l.bucketGap == "" && (l.checks.passedNumber >= waiter.checkNumber || isStoreSilent)
}

// confirmPublication waits for a new check, and fails unless that finds the published manifest in the bucket.
func (l *leaderLineage) confirmPublication(ctx context.Context) error {
	result := sched.NewFuture[struct{}](l.node.Runtime)
	l.post(func() {
		number := l.checks.requestCheck()
		l.confirmations = append(l.confirmations, confirmation{number, result})
	})
	_, err := result.Wait(ctx, sched.NoTimeout)
	return err
}

// NewLineageInitializer returns a function that lets the right half of a split serve without waiting for its own first
// check. It runs on the event loop of that half.
func (r *Replica) NewLineageInitializer() func(child *Replica) {
	from := &r.lineage
	inherited := lineageState{
		lastNumber: from.lastNumber, firstCheckAt: from.firstCheckAt, hasAnswer: from.hasAnswer,
		unmatched: slices.Clone(from.unmatched),
	}
	return func(child *Replica) { child.lineage = inherited }
}

// advanceLineage starts a check if one is due.
func (r *Replica) advanceLineage() {
	s, now := &r.lineage, r.state.Host.Now()
	if r.state.Manifest == nil {
		return
	}
	r.observePublication()
	r.dropMatchedManifests()
	isRequested := s.passedNumber < s.requestedNumber
	isDue := !r.hasCurrentAnswer() ||
		r.flusher != nil && (isRequested || now-s.lastCheckAt >= timeouts.BucketCheckInterval)
	if isDue && !s.isChecking && now >= s.retryAt {
		r.startCheck()
	}
}

// dropMatchedManifests lets a follower serve once it has caught up with the bucket.
func (r *Replica) dropMatchedManifests() {
	if s := &r.lineage; s.unmatched != nil {
		if _, isForeign := r.state.GetLineage().FindForeignManifest(s.unmatched); !isForeign {
			s.unmatched = nil
		}
	}
}

func (r *Replica) startCheck() {
	s, f, lineage := &r.lineage, r.flusher, r.state.GetLineage()
	if s.lastNumber == 0 {
		s.firstCheckAt = r.state.Host.Now()
	}
	s.lastNumber = s.requestCheck()
	s.isChecking, s.lastCheckAt = true, r.state.Host.Now()
	wasPublicationPending := r.state.IsPublicationPending
	r.state.Node.StartTask(func() {
		result := r.service.compareWithBucket(r.state.Node.Context, lineage, f != nil)
		result.wasPublicationPending = wasPublicationPending
		r.state.Host.Post(func() {
			s.isChecking = false
			r.finishCheck(result)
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

func (r *Replica) finishCheck(result checkResult) {
	s, now := &r.lineage, r.state.Host.Now()
	if result.err != nil {
		s.retryAt = now + timeouts.StoreRetryDelay
	} else {
		s.hasAnswer, s.unmatched, s.passedNumber = true, result.stored, s.lastNumber
		s.storedIDs, s.answeredCheckAt = nil, s.lastCheckAt
		for _, stored := range result.stored {
			s.storedIDs = append(s.storedIDs, stored.ID)
		}
		r.dropMatchedManifests()
		if s.unmatched != nil || result.gap != "" {
			s.passedNumber, s.retryAt = 0, now+timeouts.BucketMismatchInterval
		}
	}
	if f := r.flusher; f != nil && s.lastNumber >= f.lineage.firstNumber {
		f.lineage.reportCheck(result)
		isConfirmed := s.passedNumber == s.lastNumber && !result.isBehind
		f.lineage.releaseConfirmations(isConfirmed, result.err)
		if isConfirmed && !f.lineage.isSuspended() {
			f.lineage.repair.startIfDue(&f.flushTerm, s.lastCheckAt)
		}
	}
	r.state.Group.Wake()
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
	if result.err != nil {
		if l.storeError == "" {
			l.state.Logger.Warn("cannot compare the log with the bucket; will retry", "error", result.err)
		}
		l.storeError = result.err.Error()
		return
	}
	if result.gap != "" && l.bucketGap == "" {
		l.state.Logger.Error("the bucket is older than the log; flushes and deletions are suspended",
			"cause", result.gap)
	}
	needsRepublication := result.isBehind && result.gap == ""
	if needsRepublication && !l.needsRepublication && !result.wasPublicationPending {
		key := format.GetManifestID(l.state.Published).GetKey()
		l.state.Logger.Warn("the published manifest is missing or corrupt; publishing again", "key", key)
		l.service.metrics.republications.Inc()
	}
	l.storeError, l.bucketGap, l.needsRepublication = "", result.gap, needsRepublication
	l.hasResult = true
	if l.owner.lineage.unmatched == nil {
		l.divergence = ""
	} else if l.divergence == "" {
		// A deposed leader also finds manifests that it lacks, but its barrier fails.
		l.state.Group.Barrier(l.reportDivergence)
	}
}

func (l *leaderLineage) reportDivergence(isLeadershipConfirmed bool) {
	divergence := DescribeDivergence(l.state.GetLineage(), l.owner.lineage.unmatched)
	if isLeadershipConfirmed && divergence != "" {
		l.divergence = divergence
		l.state.Logger.Error("the log does not contain the bucket's state, so the partition has stopped; "+
			"run qcommit recover --from-bucket", "cause", divergence, "unflushed_bytes", l.state.BufferedBytes)
		l.owner.onDivergence()
	}
}

// DescribeDivergence returns "" if lineage contains the stored manifests.
func DescribeDivergence(lineage bucket.Lineage, stored []bucket.StoredManifest) string {
	id, isForeign := lineage.FindForeignManifest(stored)
	if !isForeign {
		return ""
	}
	return fmt.Sprintf("the log, whose last manifest has index %d, does not contain %s",
		lineage[len(lineage)-1].LogIndex, id.GetKey())
}
