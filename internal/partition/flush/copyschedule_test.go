package flush

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestFrequentFlushRequestsWriteNoKeyTwiceInASecond(t *testing.T) {
	var schedule copySchedule
	writtenAt, logIndex := map[int]time.Duration{}, uint64(1)
	for now := time.Minute; now < 2*time.Minute; now += 10 * time.Millisecond {
		key := schedule.selectKey(logIndex, true, now)
		if key == noCopy {
			continue
		}
		if now-writtenAt[key] < time.Second {
			t.Fatalf("key %d is written at %v and at %v", key, writtenAt[key], now)
		}
		schedule.recordCopy(key, logIndex, now)
		writtenAt[key] = now
		logIndex++
	}
	if logIndex != 1+4*60 {
		t.Fatalf("%d requests got a copy in a minute, expected 240", logIndex-1)
	}
	if key := schedule.selectKey(logIndex-1, false, 2*time.Minute); key != mainCopy {
		t.Fatalf("key %d follows the last spare copy, expected the main copy", key)
	}
}

func TestMainCopyFollowsOnlyARequestOrItsInterval(t *testing.T) {
	var schedule copySchedule
	schedule.recordCopy(mainCopy, 1, 0)
	if key := schedule.selectKey(2, false, time.Minute); key != noCopy {
		t.Fatalf("a publication without a request is copied to key %d", key)
	}
	requested := schedule
	requested.isMainRequested = true
	if requested.selectKey(2, false, time.Minute) != mainCopy ||
		schedule.selectKey(2, false, timeouts.ManifestCopyInterval+time.Second) != mainCopy {
		t.Fatal("the main copy stays outdated after a request or its interval")
	}
	if key := schedule.selectKey(1, true, time.Hour); key != noCopy {
		t.Fatalf("a copied manifest is copied again to key %d", key)
	}
}
