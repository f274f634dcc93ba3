package objstore

import (
	"context"
	"testing"
	"time"
)

func TestSlowTransfersLimitUploadsUntilAFastOneSucceeds(t *testing.T) {
	l := newLink(time.Hour, nil)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	l.recordProgress(0, 5)
	l.recordProgress(transferChunkSize, 0.5)
	if scale := l.getTimeoutScale(); scale != 1 {
		t.Fatalf("the scale is %v after a stall and a short transfer, expected 1", scale)
	}
	l.recordProgress(transferChunkSize, 2)
	l.recordSuccess(minLargeSize-1, 0)
	for range congestedTransferCount {
		if _, err := l.acquireSlot(t.Context(), minLargeSize); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := l.acquireSlot(canceled, minLargeSize-1); err != nil || l.slots.TryAcquire(1) {
		t.Fatalf("a small upload got error %v; expected it to pass, and no free slot for a large one", err)
	}
	l.recordSuccess(expectedRate, 2)
	if l.getTimeoutScale() > 4 {
		t.Fatalf("the scale is %v after a transfer at half of expectedRate, expected at most 4", l.getTimeoutScale())
	}
	l.recordSuccess(minLargeSize, 0.1)
	if l.getTimeoutScale() != 1 {
		t.Fatalf("the scale is %v after a fast transfer, expected 1", l.getTimeoutScale())
	}
}
