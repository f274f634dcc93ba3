package bucket

import (
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// A replica has every DELETE, but only the PUTs that are older than its lag.
func TestLaggingReplicaKeepsTheTenantChangesThatHadArrived(t *testing.T) {
	const historyWindow, lag = time.Hour, 50 * time.Minute
	var objects, uploads TenantObjects
	putTimes, now, baseVersion := map[TenantObject]time.Time{}, time.Unix(1e9, 0), uint64(0)
	for version := uint64(1); version < 3000; version++ {
		if now = now.Add(7 * time.Second); version%1000 == 0 {
			now = now.Add(30 * 24 * time.Hour)
		}
		written := TenantObject{version, baseVersion}
		if version%97 == 1 {
			written.BaseVersion, baseVersion = 0, version
		}
		objects, uploads, putTimes[written] = append(objects, written), append(uploads, written), now
		pruned := selectPrunedObjects(objects, putTimes, written, historyWindow)
		objects = slices.DeleteFunc(objects, func(object TenantObject) bool { return slices.Contains(pruned, object) })

		selectOlder := func(all TenantObjects, age time.Duration) TenantObjects {
			return slices.DeleteFunc(slices.Clone(all), func(o TenantObject) bool { return now.Sub(putTimes[o]) < age })
		}
		replica, expected := selectOlder(objects, lag), selectOlder(uploads, lag+timeouts.TenantHistoryInterval)
		isMissing := func(object TenantObject) bool { return !slices.Contains(replica, object) }
		if replica.GetVersion() < expected.GetVersion() || slices.ContainsFunc(replica.listNeeded(), isMissing) {
			t.Fatalf("after version %d the replica has %v, expected %d", version, replica, expected.GetVersion())
		}
		if limit := 2 * int(historyWindow/timeouts.TenantHistoryInterval); len(objects) > limit {
			t.Fatalf("after version %d the bucket has %d objects; the limit is %d", version, len(objects), limit)
		}
	}
	written := objects[len(objects)-1]
	if pruned := selectPrunedObjects(objects, putTimes, written, 0); len(objects)-len(pruned) != 2 {
		t.Errorf("without a history window %d objects remain, expected 2", len(objects)-len(pruned))
	}
}
