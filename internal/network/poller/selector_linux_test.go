//go:build !portablepoller

package poller

import (
	"testing"
	"time"
)

func TestSelectorRegistersWithTheRuntimeOnceUntilItIsBusy(t *testing.T) {
	s, err := newSelector()
	if err != nil {
		t.Fatal(err)
	}
	s.waitForInput(time.Microsecond)
	first := s.waitFile
	s.waitForInput(time.Microsecond)
	if first == nil || s.waitFile != first {
		t.Fatalf("two idle waits used the files %p and %p, expected one open file", first, s.waitFile)
	}
	s.waitCount, s.windowStart = windowWaitCount-1, time.Now().Add(time.Hour)
	s.waitForInput(time.Microsecond)
	if _, err := first.Stat(); err == nil || s.waitFile != nil {
		t.Error("the wait file of a busy selector is open, expected it to be closed")
	}
}
