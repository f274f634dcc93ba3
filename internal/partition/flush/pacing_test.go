package flush

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/session"
)

func TestFlushIsPacedUnlessUrgent(t *testing.T) {
	for name, test := range map[string]struct {
		fillTime, expected time.Duration
		prepare            func(*flusher)
	}{
		"fast inflow":    {time.Second, 600 * time.Millisecond, func(*flusher) {}},
		"slow inflow":    {time.Hour, 2400 * time.Millisecond, func(*flusher) {}},
		"retry":          {time.Second, 0, func(*flusher) { time.Sleep(time.Second) }},
		"waiter":         {time.Second, 0, func(f *flusher) { f.requests = []flushWaiter{{}} }},
		"split":          {time.Second, 0, func(f *flusher) { f.splitter.requestedAt = 1 }},
		"filling buffer": {time.Second, 0, func(f *flusher) { f.node = newTestFlusher(0, 0.3).node }},
		"second upload": {time.Second, 600 * time.Millisecond, func(f *flusher) {
			f.uploader.uploads = append(f.uploader.uploads, f.uploader.uploads[0])
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newTestFlusher(10*time.Second, 0)
			time.Sleep(test.fillTime)
			table := &session.Memtable{Size: 64 << 20, SealedAt: test.fillTime}
			schedule := f.service.newFlushSchedule(table)
			f.uploader.uploads = []*upload{{schedule: schedule}}
			test.prepare(f)
			f.expediteUrgentUploads()
			pause := pacing.NewPacer(pacing.WithSchedule(t.Context(), schedule)).CountBytes(int(table.Size))
			if pause.Round(time.Millisecond) != test.expected {
				t.Errorf("%s: the flush pauses for %v, expected %v", name, pause, test.expected)
			}
		})
	}
}
