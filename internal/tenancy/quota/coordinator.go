package quota

import (
	"container/list"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/gen/tenancypb"
)

const (
	// maxMessageSize bounds the prefixes of one report or answer, where each counts prefixOverhead more than its size.
	maxMessageSize = 256 << 10
	prefixOverhead = 32
	// sweepCount accounts are compared with the policies in each report interval.
	sweepCount = 256
)

// coordinator combines the reports of all nodes. It has no clock, task or lock of its own, and knows only the prefixes
// that have had writes since it started.
type coordinator struct {
	epoch, sequence uint64
	accounts        map[string]*account
	// sweepQueue has every account once.
	sweepQueue []*account
	// changes has the accounts whose restriction has ever changed, in the order of their last change.
	changes list.List
	// countQueues is indexed by countPriority.
	countQueues [countPriorityCount][]*account
	throttled   []*account
}

// account is the state of one prefix in the cluster.
type account struct {
	prefix string
	size   sizeState
	rate   rateState
	// change is nil or an element of coordinator.changes, and sequence is its number.
	change   *list.Element
	sequence uint64
}

func newCoordinator(epoch uint64) *coordinator {
	return &coordinator{epoch: epoch, accounts: map[string]*account{}}
}

func (c *coordinator) handleReport(report *tenancypb.QuotaReport, now time.Duration) *tenancypb.QuotaDecisions {
	decisions := &tenancypb.QuotaDecisions{Epoch: c.epoch}
	for _, activity := range report.Activities {
		a := c.accounts[activity.Prefix]
		if a == nil {
			a = &account{prefix: activity.Prefix}
			c.accounts[a.prefix], c.sweepQueue = a, append(c.sweepQueue, a)
		}
		c.addSizeActivity(a, activity, now)
		if share := c.addRateActivity(a, activity, report, now); share != 0 {
			decisions.Shares = append(decisions.Shares, &tenancypb.QuotaShare{Prefix: a.prefix, CommitsPerS: share})
		}
		if activity.IsFull && a.size.fullSize == 0 {
			// The node has its restriction from an earlier coordinator, or has yet to receive the change.
			decisions.Restrictions = append(decisions.Restrictions, a.describeRestriction())
		}
	}
	if report.Epoch == c.epoch {
		decisions.Sequence = report.Sequence
	}
	c.addChanges(decisions)
	return decisions
}

// addChanges adds the oldest changes after decisions.Sequence, and advances that.
func (c *coordinator) addChanges(decisions *tenancypb.QuotaDecisions) {
	var first *list.Element
	for change := c.changes.Back(); change != nil; change = change.Prev() {
		if change.Value.(*account).sequence <= decisions.Sequence {
			break
		}
		first = change
	}
	for size := 0; first != nil && size < maxMessageSize; first = first.Next() {
		a := first.Value.(*account)
		decisions.Restrictions, decisions.Sequence = append(decisions.Restrictions, a.describeRestriction()), a.sequence
		size += len(a.prefix) + prefixOverhead
	}
	decisions.HasMore = first != nil
}

func (a *account) describeRestriction() *tenancypb.QuotaRestriction {
	return &tenancypb.QuotaRestriction{Prefix: a.prefix, FullSize: a.size.fullSize, IsThrottled: a.rate.isThrottled}
}

// publishChange makes every node receive the restriction of a with its next report.
func (c *coordinator) publishChange(a *account) {
	c.sequence++
	if a.sequence = c.sequence; a.change == nil {
		a.change = c.changes.PushBack(a)
	} else {
		c.changes.MoveToBack(a.change)
	}
}

// sweepAccounts visits a fixed number of accounts, and drops those whose prefix no longer has a quota in table. A
// restricted one is first released, and dropped at the next visit.
func (c *coordinator) sweepAccounts(table *tenanttable.Table) {
	visited := slices.Clone(c.sweepQueue[:min(len(c.sweepQueue), sweepCount)])
	c.sweepQueue = c.sweepQueue[len(visited):]
	for _, a := range visited {
		current := policy.FindPolicy(table, a.prefix)
		isInUse := a.size.fullSize != 0 || a.size.isQueued || a.rate.isThrottled
		if current.MaxBytes == 0 {
			c.forgetSize(a)
		}
		if current.HasQuota() || isInUse {
			c.sweepQueue = append(c.sweepQueue, a)
			continue
		}
		if delete(c.accounts, a.prefix); a.change != nil {
			c.changes.Remove(a.change)
		}
	}
}
