package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

func TestDiskIsBusyAboveHalfOfItsMeasuredRate(t *testing.T) {
	for _, test := range []struct {
		inflow, diskRate int64
		isBusy           bool
	}{{50, 125, false}, {80, 125, true}, {400, 1000, false}, {600, 1000, true}} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := NewScheduler(sched.NewSystemRuntime())
			for range 60 {
				time.Sleep(time.Second)
				scheduler.RecordInflow(0, test.inflow*mebibyte)
				for range test.inflow {
					scheduler.RecordCacheWrite(mebibyte, time.Second/time.Duration(test.diskRate))
				}
			}
			if scheduler.IsDiskBusy() != test.isBusy {
				t.Errorf("IsDiskBusy is %t for %+v, in MiB/s", !test.isBusy, test)
			}
			time.Sleep(5 * diskTimeConstant)
			if isBusy := scheduler.IsDiskBusy(); isBusy != (2*test.inflow*mebibyte > initialDiskRate) {
				t.Errorf("IsDiskBusy is %t long after the last write of %+v", isBusy, test)
			}
		})
	}
}
