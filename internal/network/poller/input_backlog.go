package poller

import "time"

// inputBacklog measures for how long the reader of a socket has not caught up with its input. The zero value means
// that it has.
type inputBacklog struct {
	startTime, lastMessageTime time.Time
	longestInterval            time.Duration
}

func (b *inputBacklog) addMessage(now time.Time) {
	if b.startTime.IsZero() {
		b.startTime, b.lastMessageTime = now, now
	}
	b.longestInterval = max(b.longestInterval, now.Sub(b.lastMessageTime))
	b.lastMessageTime = now
}
