package server

import (
	"sync/atomic"
	"time"
)

// maxInputLag is the length of a pass from which waiting requests are admitted only between passes.
const maxInputLag = 100 * time.Millisecond

// inputLag measures how long input stays unread. On busy processors the request poller is one thread among many. If it
// fell behind, requests would use up their timeouts in the sockets, and be executed after their callers have left.
// So reading has priority over execution.
type inputLag struct {
	// passStartTime is relative to clockOrigin, and 0 between passes. All three hold a time.Duration.
	passStartTime, lastPassDuration, previousPassDuration atomic.Int64
	// passEnd has capacity 1.
	passEnd chan struct{}
}

func (l *inputLag) startPass(now time.Time) { l.passStartTime.Store(int64(now.Sub(clockOrigin))) }

func (l *inputLag) finishPass() {
	startTime := l.passStartTime.Swap(0)
	l.previousPassDuration.Store(l.lastPassDuration.Swap(int64(time.Since(clockOrigin)) - startTime))
	signal(l.passEnd)
}

// getDuration estimates the age of the oldest unread input, which arrived during the previous pass.
func (l *inputLag) getDuration() time.Duration {
	startTime := l.passStartTime.Load()
	if startTime == 0 {
		return 0
	}
	return time.Since(clockOrigin) - time.Duration(startTime-l.lastPassDuration.Load())
}

// getLastingDuration is getDuration for passes as long as the shorter of the last two, so one stall does not raise it.
func (l *inputLag) getLastingDuration() time.Duration {
	return min(l.getDuration(), 2*time.Duration(min(l.lastPassDuration.Load(), l.previousPassDuration.Load())))
}
