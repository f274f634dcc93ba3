package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
)

const (
	// The keys of a lease are its name after each of these three prefixes, which share commonLeasePrefix.
	commonLeasePrefix = "lease"
	leasePrefix       = commonLeasePrefix + "s/"
	acquiredPrefix    = commonLeasePrefix + "-acquired/"
	releasedPrefix    = commonLeasePrefix + "-released/"

	// Others respect a lease for leaseDuration after its renewal, and its holder relies on it for half of that.
	leaseDuration        = 20 * time.Minute
	renewalInterval      = time.Minute
	optionalWriteTimeout = 10 * time.Second
	deleteBatchSize      = 1000

	backupOperation  = "backup"
	pruneOperation   = "prune"
	restoreOperation = "restore"
)

// leaseNamePattern matches the results of rand.Text.
var leaseNamePattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

type leaseRecord struct {
	Operation   string    `json:"operation"`
	RenewalTime time.Time `json:"renewal_time"`
	// HasMarkers is false in the leases of release 51fb73e, which count without an acquired marker.
	HasMarkers bool `json:"has_markers"`
	// IsRestore marks a restore. Its Operation is backupOperation, the only one that a backup of release 0.3.0 accepts.
	IsRestore bool `json:"is_restore,omitempty"`
}

// lease excludes a prune from every other operation. Each writes its lease and then lists the others, so of two
// operations at least one sees the other.
//
// A failed PUT can take effect at any later time, so the existence of one object proves no running operation. A lease
// counts only between two markers: one that follows its first successful PUT, and one that precedes its deletion.
type lease struct {
	repository      objstore.Store
	name, operation string
	// acquisitionTime is by the clock of the repository's store.
	acquisitionTime time.Time
	// renewalTime is in Unix nanoseconds, because the monotonic clock stops while a machine is suspended.
	renewalTime  atomic.Int64
	stopRenewals context.CancelFunc
	renewals     sync.WaitGroup
}

func acquireLease(ctx context.Context, repository objstore.Store, operation string) (*lease, error) {
	l := &lease{repository: repository, name: rand.Text(), operation: operation}
	ctx, l.stopRenewals = context.WithCancel(ctx)
	l.renewalTime.Store(time.Now().UnixNano())
	err := l.writeInitialKeys(ctx)
	if err == nil {
		err = l.checkOtherLeases(ctx)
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

func (l *lease) writeInitialKeys(ctx context.Context) error {
	if err := l.renew(ctx); err != nil {
		return err
	}
	return writeJSON(ctx, l.repository, acquiredPrefix+l.name, l.operation)
}

// AcquireRestoreLease excludes prunes and deletes until release is called, unless omitsLease is set. It must precede
// the read of the backup's record.
func AcquireRestoreLease(
	ctx context.Context, repository objstore.Store, id string, omitsLease bool,
) (release func(), _ error) {
	if omitsLease {
		return func() {}, nil
	}
	// A prefix that has no such backup stays unchanged.
	if _, err := readRecord(ctx, repository, id); err != nil {
		return nil, err
	}
	held, err := acquireLease(ctx, repository, restoreOperation)
	if objstore.IsRefusal(err) {
		return nil, fmt.Errorf("--from refuses the lease that keeps a prune from deleting the backup: %w; use "+
			"credentials that may write there, or suspend prunes and pass --without-lease", err)
	} else if err != nil {
		return nil, err
	}
	return held.release, nil
}

// checkOtherLeases measures ages by the store's times of the PUTs, so the clocks of the machines do not matter.
func (l *lease) checkOtherLeases(ctx context.Context) error {
	putTimes, renewalTimes := map[string]time.Time{}, map[string]time.Time{}
	err := objstore.ListAll(ctx, l.repository, commonLeasePrefix, func(object objstore.ObjectInfo) error {
		putTimes[object.Key] = object.ModifiedTime
		if name := path.Base(object.Key); !object.ModifiedTime.Before(renewalTimes[name]) {
			renewalTimes[name] = object.ModifiedTime
		}
		return nil
	})
	if err != nil {
		return err
	}
	l.acquisitionTime = renewalTimes[l.name]
	var expiredKeys []string
	for name, renewalTime := range renewalTimes {
		_, isAcquired := putTimes[acquiredPrefix+name]
		_, isReleased := putTimes[releasedPrefix+name]
		remainingTime := renewalTime.Add(leaseDuration).Sub(l.acquisitionTime)
		// Another program may store keys under the same prefixes.
		isLeaseName := leaseNamePattern.MatchString(name)
		if remainingTime <= 0 && isLeaseName {
			expiredKeys = append(expiredKeys, leasePrefix+name, acquiredPrefix+name, releasedPrefix+name)
		} else if remainingTime > 0 && name != l.name && !isReleased {
			err := l.checkConflict(ctx, leasePrefix+name, isAcquired, remainingTime)
			if !isLeaseName {
				err = ignoreDamage(err)
			}
			if err != nil {
				return err
			}
		}
	}
	if l.operation == restoreOperation {
		return nil // Its credentials may lack DELETE.
	}
	return l.repository.Delete(ctx, expiredKeys)
}

func (l *lease) checkConflict(ctx context.Context, key string, isAcquired bool, remainingTime time.Duration) error {
	var other leaseRecord
	err := readJSON(ctx, l.repository, key, &other)
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		return nil
	case err != nil:
		return err
	case other.HasMarkers && !isAcquired:
		return nil
	case l.operation != pruneOperation && other.Operation == backupOperation:
		return nil
	case other.IsRestore:
		other.Operation = restoreOperation
	}
	return fmt.Errorf("a %s is running on these backups; if its process was killed, wait %v or delete the object %s",
		other.Operation, remainingTime.Round(time.Second), key)
}

// renew never extends a lease that may have expired.
func (l *lease) renew(ctx context.Context) error {
	now := time.Now()
	content := leaseRecord{Operation: l.operation, RenewalTime: now, HasMarkers: true}
	if l.operation == restoreOperation {
		content.Operation, content.IsRestore = backupOperation, true
	}
	if err := writeJSON(ctx, l.repository, leasePrefix+l.name, content); err != nil {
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
	ctx, cancel := context.WithTimeout(context.Background(), optionalWriteTimeout)
	defer cancel()
	// Either call ends the lease. If both fail, it expires.
	var calls sync.WaitGroup
	calls.Go(func() { _ = writeJSON(ctx, l.repository, releasedPrefix+l.name, l.operation) })
	calls.Go(func() { _ = l.repository.Delete(ctx, []string{leasePrefix + l.name, acquiredPrefix + l.name}) })
	calls.Wait()
}

// deleteKeys deletes keys in batches, as long as the lease is valid.
func (l *lease) deleteKeys(ctx context.Context, keys []string) error {
	for batch := range slices.Chunk(keys, deleteBatchSize) {
		deleteBatch := func(ctx context.Context) error { return l.repository.Delete(ctx, batch) }
		if err := l.runWhileValid(ctx, deleteBatch); err != nil {
			return err
		}
	}
	return nil
}
