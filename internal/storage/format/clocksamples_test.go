package format

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

func TestNoSequenceOfClockJumpsExpiresACommitEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type commit struct{ wallTime, monotonicTime int64 }
		var commits []commit
		var now int64
		manifest := &Manifest{}
		offset, lifetime := int64(1e9), rapid.Int64Range(1, 3000).Draw(t, "lifetime")
		for range 4 * maxClockSampleCount {
			elapsed := rapid.Int64Range(0, 100).Draw(t, "elapsed")
			now += elapsed
			commits = append(commits, commit{now + offset, now})
			edit := &formatpb.Edit{BaseAge: elapsed, OldestCommitTime: now + offset}
			manifest.ClockSamples = advanceClockSamples(manifest, edit)
			concurrentEdit := &formatpb.Edit{BaseLogIndex: manifest.LogIndex + 1, BaseAge: elapsed}
			manifest.ClockSamples = advanceClockSamples(manifest, concurrentEdit)
			offset += rapid.Int64Range(-10, 5000).Draw(t, "jump")
			expiryTime := GetExpiryTime(manifest, time.UnixMicro(now+offset), time.Duration(lifetime)*time.Microsecond)
			for _, c := range commits {
				if c.wallTime < expiryTime.UnixMicro()-lifetime && now-c.monotonicTime < lifetime {
					t.Fatalf("a commit expires at the age %d, expected at least %d", now-c.monotonicTime, lifetime)
				}
			}
			if count := len(manifest.ClockSamples); count > maxClockSampleCount {
				t.Fatalf("the manifest has %d clock samples, expected at most %d", count, maxClockSampleCount)
			}
		}
	})
}
