// Package quota enforces the quotas of policies without a network call in a commit. Each node's Meter decides from its
// own memory, and a Service reports its activity to the coordinator, which runs on the leader of the first partition.
// The coordinator answers with the prefixes to restrict. It stores nothing, because it can count every size again.
// journal/quotas.md explains the design.
package quota

import (
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// stripeCount keeps the time for which a report blocks an event loop at some microseconds.
	stripeCount = 256
	// A node reports at once when it has added max_bytes divided by urgentSizeDivisor.
	urgentSizeDivisor = 16
)

// Write is what the quotas see of a commit or a delete.
type Write struct {
	// AddedBytes is at least the growth of size_bytes and of overhead_bytes.
	AddedBytes uint64
	HasRemoval bool
	// MayGrow is false for a write that max_bytes never refuses, and TakesRate for one outside max_commits_per_s.
	MayGrow, TakesRate bool
}

// Meter is the state of the quotas on one node. It is safe for concurrent use, and does not block.
type Meter struct {
	hasUrgentActivity sched.Signal
	stripes           [stripeCount]stripe
}

// entry is the state of one prefix on one node.
type entry struct {
	hash uint64
	activity
	// isActive is true while each report visits the entry.
	isActive bool
	// paidUntil is the monotonic time up to which the accepted commits have used the rate.
	paidUntil time.Duration
	// These come from the coordinator. share is 0 until the node has received one.
	fullSize    uint64
	isThrottled bool
	share       float64
	prefix      string
}

// activity is the unreported part of an entry.
type activity struct {
	addedBytes, acceptedCount, throttledCount uint64
	maxBytes, maxCommitRate                   uint64
	hasRemoval, hasWrites                     bool
}

// NewMeter returns a Meter without restrictions.
func NewMeter(runtime sched.Runtime) *Meter { return &Meter{hasUrgentActivity: runtime.NewSignal()} }

// lockEntry returns the entry of prefix, which takeActivities will visit. The caller unlocks the mutex.
func (m *Meter) lockEntry(prefix string) (*entry, *sync.Mutex) {
	s := &m.stripes[keyspace.HashSessionID(prefix)%stripeCount]
	s.mutex.Lock()
	return s.activateEntry(prefix), &s.mutex
}

// CheckWrite returns quota_exceeded if a quota of p refuses write at the monotonic time now.
func (m *Meter) CheckWrite(p *policy.Policy, write Write, now time.Duration) *pb.Error {
	e, mutex := m.lockEntry(p.Prefix)
	defer mutex.Unlock()
	e.startWrite(p)
	// The second condition bounds the excess while the coordinator is late.
	if write.MayGrow && (e.isFull() || p.MaxBytes != 0 && e.addedBytes >= p.MaxBytes && !e.hasRemoval) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_QUOTA_EXCEEDED,
			"the sessions with prefix %q have reached their max_bytes, %d, by size_bytes or overhead_bytes; "+
				"delete some, or raise the quota",
			p.Prefix, p.MaxBytes)
	}
	if p.MaxCommitRate == 0 || !write.TakesRate {
		return nil
	}
	delay := e.getNextPaidTime(now) - now
	if e.isThrottled && e.share == 0 {
		delay = 2 * timeouts.MinQuotaReportInterval
	}
	if delay <= 0 {
		return nil
	}
	if e.throttledCount++; e.share == 0 {
		m.hasUrgentActivity.Notify()
	}
	err := pb.NewError(pb.ErrorCode_ERROR_CODE_QUOTA_EXCEEDED,
		"the commits to prefix %q exceed its max_commits_per_s, %d", p.Prefix, p.MaxCommitRate)
	err.RetryAfterMs = uint32(min(delay, timeouts.QuotaReportInterval).Milliseconds() + 1)
	return err
}

// ChargeWrite follows CheckWrite once write is accepted.
func (m *Meter) ChargeWrite(p *policy.Policy, write Write, now time.Duration) {
	e, mutex := m.lockEntry(p.Prefix)
	defer mutex.Unlock()
	e.startWrite(p)
	if p.MaxCommitRate != 0 && write.TakesRate {
		e.paidUntil = e.getNextPaidTime(now)
		e.acceptedCount++
	}
	if p.MaxBytes != 0 {
		e.addedBytes, e.hasRemoval = e.addedBytes+write.AddedBytes, e.hasRemoval || write.HasRemoval
		if e.addedBytes > p.MaxBytes/urgentSizeDivisor || write.HasRemoval && e.isFull() {
			m.hasUrgentActivity.Notify()
		}
	}
}

func (e *entry) startWrite(p *policy.Policy) {
	if e.maxCommitRate != p.MaxCommitRate {
		e.acceptedCount = 0 // The coordinator would charge them at the new rate.
	}
	e.hasWrites, e.maxBytes, e.maxCommitRate = true, p.MaxBytes, p.MaxCommitRate
}

// isFull compares with the node's own copy of the quota, so a higher one takes effect at once.
func (e *entry) isFull() bool { return e.maxBytes != 0 && e.fullSize >= e.maxBytes }

// getNextPaidTime returns paidUntil after one more commit, which is permitted once that time has come.
func (e *entry) getNextPaidTime(now time.Duration) time.Duration {
	rate := float64(e.maxCommitRate)
	if e.share != 0 {
		rate = min(rate, e.share)
	}
	cost := time.Duration(float64(time.Second) / rate)
	return max(e.paidUntil, now-max(timeouts.QuotaBurst, cost)) + cost
}

// takeActivities returns what has happened since the last call.
func (m *Meter) takeActivities(now time.Duration) (activities []*tenancypb.QuotaActivity) {
	for index := range m.stripes {
		s := &m.stripes[index]
		s.mutex.Lock()
		taken := make([]tenancypb.QuotaActivity, 0, len(s.activeIndexes))
		s.visitActiveEntries(func(e *entry) bool {
			if e.hasWrites {
				taken = append(taken, tenancypb.QuotaActivity{
					Prefix: e.prefix, AddedBytes: e.addedBytes, HasRemoval: e.hasRemoval, IsFull: e.isFull(),
					AcceptedCount: e.acceptedCount, ThrottledCount: e.throttledCount,
					MaxBytes: e.maxBytes, MaxCommitsPerS: e.maxCommitRate,
				})
				activities = append(activities, &taken[len(taken)-1])
			}
			e.activity = activity{}
			return e.isThrottled || e.paidUntil > now-timeouts.QuotaBurst
		})
		s.dropIdleEntries(now)
		s.mutex.Unlock()
	}
	return activities
}

// restoreActivities takes back those that the coordinator may not have received. Bytes that it receives twice only
// make it count sooner. The commit counts are dropped, because they describe a past interval.
func (m *Meter) restoreActivities(activities []*tenancypb.QuotaActivity) {
	for _, lost := range activities {
		if lost.AddedBytes != 0 || lost.HasRemoval {
			e, mutex := m.lockEntry(lost.Prefix)
			if !e.hasWrites {
				e.hasWrites, e.maxBytes, e.maxCommitRate = true, lost.MaxBytes, lost.MaxCommitsPerS
			}
			e.addedBytes, e.hasRemoval = e.addedBytes+lost.AddedBytes, e.hasRemoval || lost.HasRemoval
			mutex.Unlock()
		}
	}
}

func (m *Meter) applyDecisions(decisions *tenancypb.QuotaDecisions) {
	for _, restriction := range decisions.Restrictions {
		e, mutex := m.lockEntry(restriction.Prefix)
		if e.fullSize, e.isThrottled = restriction.FullSize, restriction.IsThrottled; !e.isThrottled {
			e.share = 0
		}
		mutex.Unlock()
	}
	for _, share := range decisions.Shares {
		e, mutex := m.lockEntry(share.Prefix)
		e.isThrottled, e.share = true, share.CommitsPerS
		mutex.Unlock()
	}
}

// endThrottling follows the loss of the coordinator, without which a node gets no share. The node then applies each
// rate by itself. A full prefix stays full until the next coordinator has counted it.
func (m *Meter) endThrottling() {
	for index := range m.stripes {
		s := &m.stripes[index]
		s.mutex.Lock()
		s.visitActiveEntries(func(e *entry) bool {
			e.isThrottled, e.share = false, 0
			return true
		})
		s.mutex.Unlock()
	}
}
