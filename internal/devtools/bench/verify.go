package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

const (
	// verificationConcurrency bounds the final reads of all processes together, unless that leaves each
	// fewer than minVerificationConcurrency.
	verificationConcurrency, minVerificationConcurrency = 256, 8
	// verificationAttemptCount bounds the reads of one session while the store fails.
	verificationAttemptCount = 5
)

// VerifyReads reads about share (0 to 1) of the run's sessions in full and compares them with the
// acknowledgments. Violations go to the report. An error means that a session could not be read.
func (r *Run) VerifyReads(ctx context.Context, share float64) error {
	r.readVerification = Verification{}
	clients, err := r.clients.newBulkPool()
	if err != nil {
		return err
	}
	defer clients.closeClients()
	if r.streams != nil {
		r.readVerification, err = r.streams.verifyReads(ctx, clients, share)
		return err
	}
	var countsMutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(r.getVerificationConcurrency())
	for index, session := range r.table.sessions {
		if groupContext.Err() != nil || !isInSample(session.hash, share) {
			continue
		}
		group.Go(func() error {
			checker, err := r.readFinalHistory(groupContext, clients.getClient(index), session)
			if err != nil {
				return fmt.Errorf("verify session %q: %w", session.id, err)
			}
			counts, violation := checker.finishFinalCheck(false)
			r.reportViolation(session, "final read", violation)
			countsMutex.Lock()
			defer countsMutex.Unlock()
			r.readVerification.addCounts(counts)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (r *Run) getVerificationConcurrency() int {
	return max(minVerificationConcurrency, verificationConcurrency/r.options.ProcessCount)
}

func (r *Run) readFinalHistory(
	ctx context.Context, connection *client.Client, session *session,
) (checker *historyChecker, err error) {
	for range verificationAttemptCount {
		checker, err = r.readHistory(ctx, connection, session, &client.ReadRequest{SessionId: session.id}, true)
		if !errors.Is(err, client.ErrStoreUnavailable) {
			break
		}
	}
	return checker, err
}

// flushTimeout allows a full buffer to drain.
const flushTimeout = 10 * time.Minute

// Flush returns when everything acknowledged so far is in the bucket.
func (r *Run) Flush(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	if _, err := r.clients.getClient(0).Flush(ctx, &client.FlushRequest{}); err != nil {
		return fmt.Errorf("flush: %w", err)
	}
	return nil
}
