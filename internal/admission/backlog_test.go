package admission

import (
	"testing"
	"time"
)

func TestBacklogLimiterThrottlesOnlyWhileSlowUploadsSucceed(t *testing.T) {
	// At one mebibyte per second, each of these drains in 100 s.
	growing := Backlog{Size: 100 * mebibyte, Age: 50 * time.Second, TargetDrainTime: 10 * time.Second}
	shrinking, short := growing, growing
	shrinking.Age, short.TargetDrainTime = 200*time.Second, time.Hour
	type round struct {
		uploadCount int
		isStored    bool
		backlog     Backlog
	}
	slow, failed := round{1, true, growing}, round{1, false, growing}
	for name, test := range map[string]struct {
		rounds       []round
		pause        time.Duration
		isThrottling bool
	}{
		"consecutive slow uploads":    {[]round{slow, slow}, 0, true},
		"concurrent slow uploads":     {[]round{{3, true, growing}}, 0, false},
		"drain after an outage":       {[]round{{1, true, shrinking}, {1, true, shrinking}}, 0, false},
		"backlog below the target":    {[]round{slow, slow, {1, true, short}}, 0, false},
		"failed upload":               {[]round{slow, slow, failed}, 0, false},
		"hanging upload":              {[]round{slow, slow}, minimumStallTimeout, false},
		"slow upload after a failure": {[]round{slow, slow, failed, slow}, 0, true},
	} {
		var limiter BacklogLimiter
		var now time.Duration
		for _, next := range test.rounds {
			var uploads []Upload
			for range next.uploadCount {
				uploads = append(uploads, limiter.StartUpload(now, mebibyte))
			}
			now += time.Duration(next.uploadCount) * time.Second
			for _, upload := range uploads {
				limiter.EndUpload(now, upload, next.isStored, next.backlog)
			}
		}
		now += test.pause
		if delay := limiter.GetRetryDelay(now, false); delay != 0 {
			t.Errorf("%s: the first commit has the retry delay %v, expected 0", name, delay)
		}
		limiter.ChargeBytes(mebibyte)
		if delay := limiter.GetRetryDelay(now, false); (delay > 0) != test.isThrottling {
			t.Errorf("%s: the retry delay is %v, expected isThrottling %v", name, delay, test.isThrottling)
		}
	}
}
