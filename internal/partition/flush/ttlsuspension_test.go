package flush

import (
	"fmt"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestRestoredSessionsExpireAfterTheSuspensionAndDelayNoOther(t *testing.T) {
	const restoredCount = 3 * minTTLQueueLength
	manifest := &format.Manifest{HistoryVersion: restoredCount}
	format.SuspendExpiry(manifest)
	view := &ttlView{manifest: manifest, wallTime: time.Unix(1_800_000_000, 0), takenAt: time.Hour}
	view.ages.recordVersion(restoredCount+1, 0)
	values := format.ExtensionValues{TTLMilliseconds: 1000}
	scan := func(visit func(string, format.Head)) error {
		for version := uint64(1); version <= restoredCount+1; version++ {
			updateTime := view.wallTime.Add(-time.Hour).UnixMicro() + int64(version)
			extensions := format.Extensions(values.AppendEncoding(nil))
			visit(fmt.Sprint(version), format.Head{Version: version, UpdateTime: updateTime, Extensions: extensions})
		}
		return nil
	}
	queue := &ttlQueue{unscannedDeadline: 1, suspension: view.getSuspension()}
	isReplaced := func(ttlCandidate) bool { return false }
	if err := queue.refill(view.wallTime.UnixMicro(), restoredCount+1, scan, isReplaced); err != nil {
		t.Fatal(err)
	}
	if first := queue.candidates[0]; first.version != restoredCount+1 || !view.isOldEnough(first, true) {
		t.Errorf("the first candidate is %+v, expected the expired session with a commit after the restore", first)
	}
	restored := queue.candidates[1]
	view.wallTime = view.wallTime.Add(2 * format.TTLSuspension)
	manifest.ClockSamples = format.AgeClockSamples(manifest.ClockSamples, format.TTLSuspension.Microseconds()/2)
	const remaining = format.TTLSuspension / 2
	for age, expected := range map[time.Duration]bool{remaining - time.Second: false, remaining: true} {
		if view.manifestAge = age; view.isOldEnough(restored, true) != expected {
			t.Errorf("isOldEnough = %t at manifestAge %v, expected %t", !expected, age, expected)
		}
	}
}
