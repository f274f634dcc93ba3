package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
)

const (
	// The keys below taskPrefix are SCOPE-TASK.receipt and SCOPE-TASK.claim-RANDOM.
	taskPrefix    = "tasks/"
	receiptSuffix = ".receipt"
	claimInfix    = ".claim-"
)

// taskStore holds the claims and the receipts of one copy in its target. They are the only communication between its
// processes. A claim merely keeps workers from repeating a task.
type taskStore struct {
	store  objstore.Store
	prefix string
}

// newTaskStore takes a scope that differs between copies, so that a late receipt of one does not count for the next.
func newTaskStore(target objstore.Store, scope string) taskStore {
	return taskStore{target, taskPrefix + scope + "-"}
}

// taskListing is one listing of a taskStore. Its maps are indexed by the name of the task.
type taskListing struct {
	hasReceipt  map[string]bool
	firstClaims map[string]objstore.ObjectInfo
}

func (s taskListing) isFinished(t *task) bool { return s.hasReceipt[t.name] }

func (s taskListing) isClaimed(t *task) bool { return s.firstClaims[t.name].Key != "" }

// compareClaims orders unclaimed tasks first, and the others by the time of their claim.
func (s taskListing) compareClaims(a, b *task) int {
	first, second := s.firstClaims[a.name], s.firstClaims[b.name]
	return cmp.Or(first.ModifiedTime.Compare(second.ModifiedTime), cmp.Compare(first.Key, second.Key))
}

func (s taskStore) listTasks(ctx context.Context, namePrefix string) (taskListing, error) {
	listing := taskListing{map[string]bool{}, map[string]objstore.ObjectInfo{}}
	err := objstore.ListAll(ctx, s.store, s.prefix+namePrefix, func(object objstore.ObjectInfo) error {
		name, _, isClaim := strings.Cut(strings.TrimPrefix(object.Key, s.prefix), claimInfix)
		name, isReceipt := strings.CutSuffix(name, receiptSuffix)
		first, isClaimed := listing.firstClaims[name]
		if isReceipt {
			listing.hasReceipt[name] = true
		} else if isClaim && (!isClaimed || object.ModifiedTime.Before(first.ModifiedTime)) {
			listing.firstClaims[name] = object
		}
		return nil
	})
	return listing, err
}

// claimTask reports whether the new claim is the first. That can be true in two processes at once.
func (s taskStore) claimTask(ctx context.Context, claimed *task) (isFirst bool, err error) {
	key := s.prefix + claimed.name + claimInfix + rand.Text()
	if err := writeJSON(ctx, s.store, key, claimed.name); err != nil {
		return false, err
	}
	listing, err := s.listTasks(ctx, claimed.name+claimInfix)
	return listing.firstClaims[claimed.name].Key == key, err
}

func (s taskStore) storeReceipt(ctx context.Context, finished *task, verified receipt) error {
	return writeJSON(ctx, s.store, s.prefix+finished.name+receiptSuffix, verified)
}

// loadReceipts reads the receipts of the partition hashRange and of its ancestors. Those of other partitions do not
// count, because each verifies only its own sessions in a shared object. A damaged receipt is ignored.
func (s taskStore) loadReceipts(
	ctx context.Context, listing taskListing, hashRange keyspace.Range,
) (*receiptSet, error) {
	receipts := newReceiptSet()
	err := runForEach(slices.Collect(maps.Keys(listing.hasReceipt)), func(name string) error {
		var taskRange keyspace.Range
		fieldCount, _ := fmt.Sscanf(name, "%016x-%016x-", &taskRange.First, &taskRange.Last)
		if fieldCount != 2 || !taskRange.ContainsRange(hashRange) {
			return nil
		}
		var stored receipt
		if err := readJSON(ctx, s.store, s.prefix+name+receiptSuffix, &stored); err != nil {
			return ignoreDamage(err)
		}
		receipts.addReceipt(stored)
		return nil
	})
	return receipts, err
}

// deleteTasks deletes the claims and the receipts of every scope.
func deleteTasks(ctx context.Context, target objstore.Store) error {
	var keys []string
	err := objstore.ListAll(ctx, target, taskPrefix, func(object objstore.ObjectInfo) error {
		if isRepositoryKey(taskPrefix, object.Key) {
			keys = append(keys, object.Key)
		}
		return nil
	})
	if err != nil || len(keys) == 0 {
		return err
	}
	return target.Delete(ctx, keys)
}
