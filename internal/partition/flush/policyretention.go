package flush

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// seekCost is the number of scanned sessions that the start of a prefix counts as.
const seekCost = 16

// prefixScanState says when the scan of one class of policies continues, and where.
type prefixScanState struct {
	dueAt           time.Duration
	prefix, afterID string
}

// enforcePolicyRetention is enforceRetention for the retentions of policies. It needs no confirmation from the
// controller, because the evaluation of each delete compares Write.PolicyRetention with the current policies.
func (t *maintenance) enforcePolicyRetention() {
	runtime := t.node.Runtime
	for delay := timeouts.PolicyCheckInterval; sched.Sleep(t.ctx, runtime, delay) == nil; {
		delay = timeouts.PolicyCheckInterval
		for index, class := range &t.node.Policies.GetSummary(runtime.Elapsed()).RetentionClasses {
			if len(class.Policies) > 0 {
				dueAt := t.advanceClassScan(index, class)
				delay = min(delay, max(timeouts.RetentionBatchInterval, dueAt-runtime.Elapsed()))
			}
		}
	}
}

// advanceClassScan runs one step if that is due, and returns the time of the next.
func (t *maintenance) advanceClassScan(index int, class policy.RetentionClass) time.Duration {
	interval := policy.GetScanInterval(index)
	retryDelay := min(interval, timeouts.MaxRetentionRetryDelay)
	state := prefixScanState{dueAt: t.node.Runtime.Elapsed() + retryDelay}
	if previous := t.owner.prefixScans[index].Load(); previous != nil {
		state = *previous
	}
	if state.dueAt <= t.node.Runtime.Elapsed() {
		next, err := t.deleteIdlePrefixSessions(t.ctx, class, state, retryDelay)
		switch now := t.node.Runtime.Elapsed(); {
		case t.ctx.Err() != nil:
			return state.dueAt
		case err != nil:
			t.state.Logger.Warn("retention scan failed", "error", err)
			state.dueAt = now + retryDelay
		case next.prefix != "":
			state = next
		default:
			state = prefixScanState{dueAt: now + interval}
		}
	}
	t.owner.prefixScans[index].Store(&state)
	return state.dueAt
}

// deleteIdlePrefixSessions returns a state without a prefix after the last policy of class.
func (t *maintenance) deleteIdlePrefixSessions(
	ctx context.Context, class policy.RetentionClass, state prefixScanState, retryDelay time.Duration,
) (next prefixScanState, err error) {
	if state.prefix == "" {
		if err := t.updateClockSamples(ctx, class.MaxRetention, retryDelay/2); err != nil {
			return next, err
		}
	}
	flushed, err := t.AcquireTree(ctx)
	if err != nil {
		return next, err
	}
	defer flushed.Release()
	start, isFound := slices.BinarySearchFunc(class.Policies, state.prefix,
		func(p policy.Policy, prefix string) int { return strings.Compare(p.Prefix, prefix) })
	if !isFound {
		state.afterID = ""
	}
	var step retentionStep
	for _, p := range class.Policies[start:] {
		step.lastID, state.afterID = state.afterID, ""
		if err = t.scanPrefix(flushed, p, &step); err != nil || step.hasMore {
			next = prefixScanState{prefix: p.Prefix, afterID: step.lastID}
			break
		}
	}
	if len(step.deletes) > 0 {
		t.owner.deleteExpiredSessions(step.deletes, "policy")
	}
	return next, err
}

// scanPrefix continues step after its lastID.
func (t *maintenance) scanPrefix(flushed *tree.Tree, p policy.Policy, step *retentionStep) error {
	manifest, table := flushed.Manifest(), t.node.Tenants.GetTable()
	_, isHeld := policy.FindHold(table, p.Prefix)
	if isHeld || !keyspace.GetScheme(manifest).GetPrefixRange(p.Prefix).OverlapsRange(keyspace.GetRange(manifest)) {
		return nil
	}
	if step.scannedCount += seekCost; step.scannedCount >= retentionScanLimit {
		step.hasMore = true
		return nil
	}
	cutoff := format.GetExpiryTime(manifest, t.GetConfirmedTime(), p.Retention).Add(-p.Retention).UnixMicro()
	earlierCount := len(step.deletes)
	err := flushed.ScanPrefixes([]string{p.Prefix}, step.lastID, func(sessionID string, head format.Head) bool {
		return step.addSession(table, sessionID, head.Version, !head.IsDeleted && head.UpdateTime < cutoff)
	})
	for index := earlierCount; index < len(step.deletes); index++ {
		step.deletes[index].PolicyRetention = p.Retention
	}
	return err
}
