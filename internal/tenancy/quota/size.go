package quota

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/tenancy/usage"
)

const (
	// A prefix is counted again once max_bytes divided by recountDivisor was added. That finds the bytes of lost
	// reports at a cost that follows the written data.
	recountDivisor = 4
	// The counts of one prefix take at most the time divided by countDutyDivisor.
	countDutyDivisor = 8
	// Each count reads all memtables, so a routine one is followed by a pause of routineDelayFactor times its duration.
	routineDelayFactor = 100
	// The count of a prefix is slow if it has slowSessionCount sessions, or has had to read more than half of
	// fastMeasureLimit. slowBatchSize such prefixes are counted together.
	slowSessionCount = 1 << 16
	fastMeasureLimit = 32
	slowBatchSize    = 8
)

// countPriority selects a queue. Each has its own task, so that no tenant can delay the quota of a small one.
type countPriority int

const (
	// urgentCount is for a prefix whose restriction may have to change.
	urgentCount countPriority = iota
	routineCount
	slowCount
	countPriorityCount
)

// sizeState bounds the size of a prefix from above by countedBytes plus addedBytes. The bound only decides when to
// count. A prefix becomes full only by a count, so no report that is lost or repeated can make it full.
type sizeState struct {
	maxBytes uint64
	// fullSize is that of the published restriction.
	fullSize uint64
	// These are the results of the last count. isCounted is false unless that was complete.
	countedBytes, sessionCount uint64
	isCounted                  bool
	countedAt, nextCountAt     time.Duration
	// measureLimit grows until a count is complete. The leaders keep what it has read, so the prefixes take turns.
	measureLimit int
	// These have the reports since the start of the last count.
	addedBytes uint64
	hasRemoval bool
	// isQueued is true until the count has ended. Only the entry in the queue of priority starts it.
	isQueued, isCounting bool
	priority             countPriority
}

func (c *coordinator) addSizeActivity(a *account, activity *tenancypb.QuotaActivity, now time.Duration) {
	s := &a.size
	if activity.MaxBytes != s.maxBytes {
		s.maxBytes, s.isCounted = activity.MaxBytes, false // Nothing is reported while there is no quota.
	}
	if s.maxBytes == 0 {
		c.forgetSize(a)
		return
	}
	s.addedBytes, s.hasRemoval = s.addedBytes+activity.AddedBytes, s.hasRemoval || activity.HasRemoval
	if activity.IsFull && !s.isCounted && s.fullSize == 0 {
		s.fullSize = s.maxBytes // An earlier coordinator has restricted it, so the count must publish a release.
	}
	if activity.IsFull && now-s.countedAt >= timeouts.FullQuotaRecount {
		s.hasRemoval = true
	}
	c.scheduleCount(a)
}

func (c *coordinator) forgetSize(a *account) {
	if a.size.maxBytes, a.size.isCounted = 0, false; a.size.fullSize != 0 {
		a.size.fullSize = 0
		c.publishChange(a)
	}
}

func (c *coordinator) scheduleCount(a *account) {
	s := &a.size
	isUrgent := s.countedBytes+s.addedBytes >= s.maxBytes
	if s.fullSize != 0 {
		isUrgent = s.hasRemoval || !s.isCounted
	}
	if s.isCounting || s.maxBytes == 0 || s.isCounted && !isUrgent && s.addedBytes <= s.maxBytes/recountDivisor {
		return
	}
	priority := routineCount
	if s.sessionCount >= slowSessionCount || s.measureLimit > fastMeasureLimit {
		priority = slowCount
	} else if isUrgent {
		priority = urgentCount
	}
	if !s.isQueued || priority < s.priority {
		s.isQueued, s.priority, c.countQueues[priority] = true, priority, append(c.countQueues[priority], a)
	}
}

// startCounts removes the oldest accounts that are due from a queue, and returns them sorted by prefix.
func (c *coordinator) startCounts(priority countPriority, now time.Duration) (started []*account, measureLimit int) {
	size, measureLimit := 0, fastMeasureLimit
	c.countQueues[priority] = slices.DeleteFunc(c.countQueues[priority], func(a *account) bool {
		if !a.size.isQueued || a.size.isCounting || a.size.priority != priority {
			return true
		}
		isBatchFull := size >= maxMessageSize || priority == slowCount && len(started) == slowBatchSize
		if isBatchFull || a.size.nextCountAt > now {
			return false
		}
		a.size.addedBytes, a.size.hasRemoval, measureLimit = 0, false, max(measureLimit, a.size.measureLimit)
		a.size.isCounting = true
		started, size = append(started, a), size+len(a.prefix)+prefixOverhead
		return true
	})
	slices.SortFunc(started, func(a, b *account) int { return strings.Compare(a.prefix, b.prefix) })
	return started, measureLimit
}

// finishCounts takes the results for accounts, which are nil after an error.
func (c *coordinator) finishCounts(accounts []*account, results []usage.Result, startTime, now time.Duration) {
	for index, a := range accounts {
		s := &a.size
		s.isQueued, s.isCounting, s.isCounted = false, false, false
		s.countedAt, s.nextCountAt = now, now+(now-startTime)*(countDutyDivisor-1)/time.Duration(len(accounts))
		if results == nil {
			c.scheduleCount(a)
			continue
		}
		result := results[index]
		c.applyCount(a, result)
		if errors.Is(result.Err, usage.ErrNoLeader) {
			s.nextCountAt = now // The count has spent its time waiting, which has loaded no node.
		}
		// After any other error, the next write to the prefix starts another count.
		if s.measureLimit = 2 * result.MeasuredCount; s.isCounted || errors.Is(result.Err, usage.ErrMeasureLimit) {
			c.scheduleCount(a)
		}
	}
}

// applyCount takes an incomplete result as a lower bound, which can make a prefix full and cannot release it.
func (c *coordinator) applyCount(a *account, result usage.Result) {
	s := &a.size
	s.countedBytes = getLimitedSize(result)
	s.sessionCount, s.isCounted = result.SessionCount, result.Err == nil
	fullSize := s.fullSize
	if s.maxBytes != 0 && s.countedBytes >= s.maxBytes {
		fullSize = s.countedBytes
	} else if s.isCounted {
		fullSize = 0
	}
	if fullSize != s.fullSize {
		s.fullSize = fullSize
		c.publishChange(a)
	}
}

// getLimitedSize returns the size that max_bytes limits.
func getLimitedSize(result usage.Result) uint64 {
	return max(result.SizeBytes, result.OverheadBytes)
}
