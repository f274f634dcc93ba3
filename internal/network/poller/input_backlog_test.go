package poller

import (
	"testing"
	"time"
)

func TestMessageAgeIsConstantInSocketThatIsNeverEmpty(t *testing.T) {
	const messageSize, unreadCount = 100, 3
	var backlog inputBacklog
	now := time.Now()
	for index := range 100 {
		backlog.addMessage(now, false, func() int { return unreadCount * messageSize })
		// The second message takes the first sample.
		expected := time.Duration(min(max(index-1, 0), unreadCount-1)) * time.Second
		if backlog.messageAge != expected {
			t.Fatalf("message %d has the age %v; expected %v", index, backlog.messageAge, expected)
		}
		backlog.readSize += messageSize
		now = now.Add(time.Second)
	}
}
