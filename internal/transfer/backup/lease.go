package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
)

const (
	leasePrefix = "leases/"
	// Others respect a lease for leaseDuration after its renewal, and its holder relies on it for half of that.
	leaseDuration   = 20 * time.Minute
	renewalInterval = time.Minute
	releaseTimeout  = 10 * time.Second

	backupOperation = "backup"
	pruneOperation  = "prune"
)

type leaseRecord struct {
	Operation   string    `json:"operation"`
	RenewalTime time.Time `json:"renewal_time"`
}

// lease excludes a prune from every other operation. Each writes its lease and then lists the others, so of two
// operations at least one sees the other.
type lease struct {
	repository     objstore.Store
	key, operation string
	// renewalTime is in Unix nanoseconds, because the monotonic clock stops while a machine is suspended.
	renewalTime  atomic.Int64
	stopRenewals context.CancelFunc
	renewals     sync.WaitGroup
}

func acquireLease(ctx context.Context, repository objstore.Store, operation string) (*lease, error) {
	l := &lease{repository: repository, key: leasePrefix + rand.Text(), operation: operation}
	ctx, l.stopRenewals = context.WithCancel(ctx)
	l.renewalTime.Store(time.Now().UnixNano())
	err := l.renew(ctx)
	if err == nil {
		err = objstore.ListAll(ctx, repository, leasePrefix, func(object objstore.ObjectInfo) error {
			return l.checkConflict(ctx, object.Key)
		})
	}
	if err != nil {
		l.release()
		return nil, err
	}
	l.renewals.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(renewalInterval):
				_ = l.renew(ctx) // checkValidity reports failures that last too long.
			}
		}
	})
	return l, nil
}

func (l *lease) checkConflict(ctx context.Context, key string) error {
	if key == l.key {
		return nil
	}
	var other leaseRecord
	err := readJSON(ctx, l.repository, key, &other)
	remainingTime := leaseDuration - time.Since(other.RenewalTime)
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		return nil
	case err != nil:
		return err
	case remainingTime <= 0:
		return l.repository.Delete(ctx, []string{key})
	case l.operation == backupOperation && other.Operation == backupOperation:
		return nil
	}
	return fmt.Errorf("a %s is running on these backups; if its process was killed, wait %v or delete the object %s",
		other.Operation, remainingTime.Round(time.Second), key)
}

// renew never extends a lease that may have expired.
func (l *lease) renew(ctx context.Context) error {
	now := time.Now()
	if err := writeJSON(ctx, l.repository, l.key, leaseRecord{l.operation, now}); err != nil {
		return err
	}
	if err := l.checkValidity(); err != nil {
		return err
	}
	l.renewalTime.Store(now.UnixNano())
	return nil
}

func (l *lease) getDeadline() time.Time {
	return time.Unix(0, l.renewalTime.Load()).Add(leaseDuration / 2)
}

func (l *lease) checkValidity() error {
	if time.Now().After(l.getDeadline()) {
		return fmt.Errorf("the %s could not renew its lease for %v; repeat the command", l.operation, leaseDuration/2)
	}
	return nil
}

// runWhileValid bounds a store call and its retries by the lease.
func (l *lease) runWhileValid(ctx context.Context, call func(context.Context) error) error {
	if err := l.checkValidity(); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, l.getDeadline())
	defer cancel()
	return call(ctx)
}

func (l *lease) release() {
	l.stopRenewals()
	l.renewals.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	_ = l.repository.Delete(ctx, []string{l.key}) // After a failure the lease expires.
}
