package flush

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// passCheck starts a check and lets it pass.
func passCheck(checks *lineageState) {
	checks.lastNumber++
	checks.passedNumber = checks.lastNumber
}

func TestEachPublicationNeedsACheckThatStartedAfterItsRequest(t *testing.T) {
	checks := &lineageState{lastNumber: 1}
	lineage := leaderLineage{checks: checks, firstNumber: checks.requestCheck()}
	lineage.service = &Service{}
	lineage.takePublicationCheck()
	checks.passedNumber = 1
	if lineage.mayWriteBucket() || lineage.takePublicationCheck() {
		t.Fatal("a check that started before the term permits a write")
	}
	passCheck(checks)
	if !lineage.mayWriteBucket() || !lineage.takePublicationCheck() {
		t.Fatal("a check in the term permits no write")
	}
	if lineage.takePublicationCheck() {
		t.Fatal("one check permits two publications")
	}
}

func TestFlushRequestWaitsForThePublicationAndItsCheck(t *testing.T) {
	for name, test := range map[string]struct {
		flushedIndex, passedNumber uint64
		lineage                    leaderLineage
		now                        time.Duration
		isReleased                 bool
	}{
		"confirmed":        {flushedIndex: 10, passedNumber: 2, isReleased: true},
		"unpublished":      {flushedIndex: 9, passedNumber: 2, now: time.Hour},
		"unchecked":        {flushedIndex: 10, passedNumber: 1, now: timeouts.BucketCheck - 1},
		"silent store":     {flushedIndex: 10, now: timeouts.BucketCheck, isReleased: true},
		"failing store":    {flushedIndex: 10, lineage: leaderLineage{storeError: "down"}, isReleased: true},
		"missing manifest": {flushedIndex: 10, passedNumber: 2, lineage: leaderLineage{needsRepublication: true}},
		"old bucket":       {flushedIndex: 10, now: time.Hour, lineage: leaderLineage{bucketGap: "missing object"}},
	} {
		result := sched.NewFuture[struct{}](sched.NewSystemRuntime())
		requests := flushRequests{{index: 10, checkNumber: 2, result: result}}
		test.lineage.checks = &lineageState{passedNumber: test.passedNumber}
		requests.releaseWaiters(test.flushedIndex, &test.lineage, test.now)
		if result.IsSet() != test.isReleased || requests.hasWaiterAfter(9) == test.isReleased {
			t.Errorf("%s: IsSet is %t with %d waiters, expected %t",
				name, result.IsSet(), len(requests), test.isReleased)
		}
	}
}
