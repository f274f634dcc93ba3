package flush

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
)

func TestSlowStoreSealsMemtablesEarly(t *testing.T) {
	f := newTestFlusher(0, 0)
	u, s := &f.uploader, &f.splitter
	maxAge := f.service.getTargetDrainTime() / MaxUploadCount
	if u.needsEarlySeal(maxAge, 0) {
		t.Errorf("needsEarlySeal(%v) is true without upload progress, expected false", maxAge)
	}
	u.limiter.ExtendStallTime(f.host.Now())
	if u.needsEarlySeal(maxAge-1, 0) || !u.needsEarlySeal(maxAge, 0) {
		t.Errorf("needsEarlySeal does not become true at the age %v with upload progress", maxAge)
	}
	if u.needsEarlySeal(maxAge, timeouts.SplitDelay) ||
		!u.needsEarlySeal(maxAge+timeouts.SplitDelay, timeouts.SplitDelay) {
		t.Errorf("a requested split does not postpone the early seal by %v", timeouts.SplitDelay)
	}
	for age, expected := range map[time.Duration]bool{maxAge - 1: true, maxAge: false} {
		active := &session.Memtable{}
		active.Size, active.FirstWriteAt = maxSplitCopySize+1, f.host.Now()-age
		if actual := s.shouldFlushAgain(active); actual != expected {
			t.Errorf("shouldFlushAgain is %t at the age %v, expected %t", actual, age, expected)
		}
	}
}
