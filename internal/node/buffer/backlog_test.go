package buffer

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

func TestSmallUploadsBeforeLargeBacklogStartNoThrottling(t *testing.T) {
	backlog := Backlog{Size: 60 * mebibyte, SealedCount: 3, Age: 20 * time.Second, TargetDrainTime: 75 * time.Second}
	var limiter BacklogLimiter
	for now := time.Second; now < 4*time.Second; now += time.Second {
		limiter.EndUpload(now, limiter.StartUpload(now-time.Second, 500), true, backlog)
		if limiter.IsThrottling(now) {
			t.Fatalf("IsThrottling(%v) is true after uploads of 500 bytes, expected false", now)
		}
	}
}

func TestProgressOfUnfinishedUploadsStartsThrottling(t *testing.T) {
	const inflowRate = 4 * mebibyte
	for name, test := range map[string]struct {
		interval     time.Duration
		drainRate    float64
		isThrottling bool
	}{
		"slower than the commits": {time.Second / 4, inflowRate / 4, true},
		"faster than the commits": {time.Second / 4, 2 * inflowRate, false},
		"interrupted":             {maxProgressGap, inflowRate / 4, false},
	} {
		var limiter BacklogLimiter
		var now time.Duration
		upload := limiter.StartUpload(now, 100*mebibyte)
		for now < 10*time.Second {
			now += test.interval
			backlog := Backlog{Size: int64(inflowRate * now.Seconds()), Age: now, TargetDrainTime: 4 * time.Second}
			limiter.AddProgress(now, test.drainRate*test.interval.Seconds(), backlog)
		}
		if limiter.IsThrottling(now) != test.isThrottling {
			t.Errorf("%s: IsThrottling is %v, expected %v", name, !test.isThrottling, test.isThrottling)
		}
		if limiter.IsThrottling(now + minimumStallTimeout) {
			t.Errorf("%s: IsThrottling is true while the upload hangs, expected false", name)
		}
		if limiter.EndUpload(now, upload, false, Backlog{}); limiter.IsThrottling(now) {
			t.Errorf("%s: IsThrottling is true after the upload has failed, expected false", name)
		}
	}
}
