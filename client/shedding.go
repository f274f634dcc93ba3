package client

// While a client sheds, each stream sends about sendMargin times what its node accepts, and fails the other
// calls itself. The node would otherwise spend a quarter of its time on receiving what it refuses.
const (
	sendMargin   = 1.5
	minSendShare = 0.05
)

// sendFilter selects the attempts that a stream sends. The zero value selects all.
type sendFilter struct {
	dropShare, dropCredit float64
	// sentCount and refusedCount cover the current budgetInterval.
	sentCount, refusedCount int
	lastRefusal             *Error
}

func (f *sendFilter) shouldSend() bool {
	if f.dropCredit += f.dropShare; f.dropCredit >= 1 {
		f.dropCredit--
		return false
	}
	f.sentCount++
	return true
}

func (f *sendFilter) addRefusal(reason *Error) {
	f.refusedCount++
	f.lastRefusal = reason
}

func (f *sendFilter) endInterval() {
	factor := 2.0
	if f.refusedCount > 0 {
		factor = max(sendMargin*(1-float64(f.refusedCount)/float64(max(f.sentCount, 1))), 1/sendMargin)
	}
	f.dropShare = 1 - min(max((1-f.dropShare)*factor, minSendShare), 1)
	f.sentCount, f.refusedCount = 0, 0
}

// updateFiltersLocked ends an interval, and reports whether any stream still drops attempts.
func (c *Client) updateFiltersLocked() (isDropping bool) {
	for _, s := range c.streams {
		s.filter.endInterval()
		isDropping = isDropping || s.filter.dropShare > 0
	}
	return isDropping
}

// shedLocked fails the calls of q that are not in flight and cannot have taken effect.
func (c *Client) shedLocked(q *queue, reason *Error) {
	err := newRequestError(reason)
	for index := 0; index < len(q.calls); {
		if call := q.calls[index]; call.state == callWaiting && !call.isOutcomeUnknown {
			call.err = err
			c.dequeueLocked(q, index)
		} else {
			index++
		}
	}
	c.advanceLocked(q)
}
