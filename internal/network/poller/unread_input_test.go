package poller

import (
	"testing"
	"time"
)

func TestMessageAgeIsConstantInSocketThatIsNeverEmpty(t *testing.T) {
	const messageSize, unreadCount = 100, 3
	var unread unreadInput
	now := time.Now()
	for index := range 100 {
		unread.addMessage(now, false, func() int { return unreadCount * messageSize })
		// The second message takes the first sample.
		expected := time.Duration(min(max(index-1, 0), unreadCount-1)) * time.Second
		if unread.messageAge != expected {
			t.Fatalf("message %d has the age %v; expected %v", index, unread.messageAge, expected)
		}
		unread.readSize += messageSize
		now = now.Add(time.Second)
	}
}
