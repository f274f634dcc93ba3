package peers

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestOnlyAPeerWithFewerHealthFlagsIsPreferred(t *testing.T) {
	const healthy = flagsReported
	for _, test := range []struct {
		local, peer          HealthFlags
		duration             time.Duration
		isPreferred, isWorse bool
	}{
		{healthy | FailingFiles, healthy, timeouts.DiskHandoverDelay, true, false},
		{healthy | FailingStore, healthy, timeouts.DiskHandoverDelay, false, false},
		{healthy | FailingStore, healthy, timeouts.StoreHandoverDelay, true, false},
		{healthy | FailingStore, healthy | FailingStore, time.Hour, false, false},
		{healthy | FailingStore | FailingFiles, healthy | FailingStore, timeouts.DiskHandoverDelay, true, false},
		{healthy | FailingStore, healthy | FailingFiles, time.Hour, false, true},
		{healthy | FullLog, healthy, timeouts.DiskHandoverDelay, true, false},
		{healthy, healthy | FullLog, time.Hour, false, true},
		{healthy | FailingStore | FullLog, healthy | FailingStore, timeouts.DiskHandoverDelay, true, false},
		{healthy | FailingStore, healthy | FullLog, timeouts.StoreHandoverDelay, true, false},
		{healthy | FullLog, 0, time.Hour, false, false},
		{healthy | FailingStore, 0, time.Hour, false, false},
	} {
		health := Health{Flags: test.peer}
		health.CompareFlags(test.local, time.Second)
		health.CompareFlags(test.local, time.Second+test.duration)
		if health.IsPreferred != test.isPreferred || health.IsWorse != test.isWorse {
			t.Errorf("the result for %+v is %+v", test, health)
		}
	}
}
