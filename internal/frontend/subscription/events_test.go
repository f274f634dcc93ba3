package subscription

import (
	"math"
	"testing"

	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (f *fixture) addAppendEvent(sessionID string, version uint64) {
	f.hub.AddEvent(&session.AppliedWrites{
		Records: session.NewRecordReader(encodeAppend(sessionID, version, nil), 0, false),
	})
}

func (f *fixture) expectCounts(pushCount, subscriptionCount int64) {
	f.Helper()
	if f.hub.GetPushCount() != pushCount || f.hub.GetCount() != subscriptionCount {
		f.Errorf("%d pushes and %d subscriptions; expected %d and %d",
			f.hub.GetPushCount(), f.hub.GetCount(), pushCount, subscriptionCount)
	}
}

func TestLargeFanOutLeavesTheCallingTaskAndKeepsOrder(t *testing.T) {
	const count = maxInlineVisitCount * 2 / 3
	f := newFixture(t)
	for id := range uint64(count) {
		activateAt(f.addSession(id, math.MaxUint32), 1)
	}
	f.addAppendEvent("a", 2)
	f.addAppendEvent("a", 3)
	f.hub.FinishRound()
	f.addAppendEvent("a", 4)
	f.expectCounts(count, count)
	f.runTasks()
	f.expectCounts(3*count, count)
	f.addAppendEvent("a", 5)
	f.expectCounts(4*count, count)
}

func TestBacklogEndsOnlyTheSubscriptionsThatCauseIt(t *testing.T) {
	const outletCount, countPerOutlet, commitCount = 100, 100, 400
	f := newFixture(t)
	for range outletCount {
		outlet := f.hub.NewOutlet(f)
		defer outlet.Close()
		for id := range uint64(countPerOutlet) {
			activateAt(outlet.AddSession(Request{ID: id, Credit: math.MaxUint32}, &pb.ReadRequest{SessionId: "b"}), 1)
		}
	}
	quiet := f.addSession(1, math.MaxUint32)
	activateAt(quiet, 1)
	for version := uint64(2); version <= commitCount; version++ {
		f.addAppendEvent("b", version)
		f.addAppendEvent("a", version)
	}
	f.runTasks()
	if f.hub.GetCount() != 1 || quiet.state != active || quiet.version != commitCount {
		t.Errorf("%d subscriptions remain, and that of the other session is at version %d; expected 1 and %d",
			f.hub.GetCount(), quiet.version, commitCount)
	}
	if pushCount := f.hub.GetPushCount(); pushCount > maxBacklogVisitCount+2*outletCount*countPerOutlet {
		t.Errorf("one backlog has caused %d pushes", pushCount)
	}
}
