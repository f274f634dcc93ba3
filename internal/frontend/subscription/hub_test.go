package subscription

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// fixture is one connection to a hub.
type fixture struct {
	testing.TB
	sched.Runtime
	tasks             []func()
	hub               *Hub
	outlet            *Outlet
	subscriptionCount int32
}

// Go delays task until runTasks.
func (f *fixture) Go(task func()) { f.tasks = append(f.tasks, task) }

func (f *fixture) runTasks() {
	for _, task := range f.tasks {
		task()
	}
	f.tasks = nil
}

func (*fixture) ScheduleSend()                     {}
func (f *fixture) CountSubscriptions(change int32) { f.subscriptionCount += change }

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, Runtime: sched.NewSystemRuntime()}
	f.hub = NewHub(Options{Runtime: f, GetClusterID: func() uint64 { return 1 }, StartSenders: func() {}})
	f.outlet = f.hub.NewOutlet(f)
	t.Cleanup(func() {
		f.outlet.Close()
		if h := f.hub; f.subscriptionCount != 0 || h.unsentSize.Load() != 0 ||
			len(h.sessions.byKey)+len(h.prefixes.byKey)+len(h.prefixLengths) != 0 {
			t.Errorf("%d subscriptions, %d unsent bytes or a topic remain", f.subscriptionCount, h.unsentSize.Load())
		}
	})
	return f
}

// encodeAppend returns the commit with version of a session that has had one message with each version.
func encodeAppend(sessionID string, version uint64, message []byte) []byte {
	record := session.Record{Result: session.Result{
		Head: session.Head{Version: version, RewriteVersion: 1, NextIndex: version}, MessageCount: 1,
	}}
	return session.AppendRecord(session.AppendListHeader(nil, 0), 0, &record, sessionID,
		payload.Append(nil, [][]byte{message}))
}

func (f *fixture) applyAppend(sessionID string, version uint64, message []byte) {
	entry := encodeAppend(sessionID, version, message)
	writes := &session.AppliedWrites{Records: session.NewRecordReader(entry, 0, false)}
	f.hub.handleEvent(writes, &visitBudget{topicVisitCounts: map[*topic]int{}})
}

func (f *fixture) addSession(id uint64, credit uint32) *Subscription {
	return f.outlet.AddSession(Request{ID: id, Credit: credit}, &pb.ReadRequest{SessionId: "a"})
}

func activateAt(s *Subscription, version uint64) (isSubscribed bool) {
	page := &pb.ReadResponse{Version: version, RewriteVersion: 1, FirstIndex: version, NextIndex: version}
	s.ActivateSession(page, version, func(result bool) { isSubscribed = result })
	return isSubscribed
}

// expectBatch compares the IDs and the version of each push, and the ended IDs, as a client decodes them.
func (f *fixture) expectBatch(expected string) {
	f.Helper()
	var sent, received pb.ResponseBatch
	if pushes := f.outlet.TakePushes(); pushes != nil {
		defer f.outlet.ReleasePushes(pushes)
		pushes.AddToBatch(&sent)
	}
	data, _ := sent.MarshalVT()
	if err := received.UnmarshalVT(data); err != nil {
		f.Fatal(err)
	}
	actual := ""
	for _, push := range received.Pushes {
		nextVersion := max(push.Read.GetVersion()+1, push.ListChanges.GetPosition().GetNextVersion())
		actual += fmt.Sprint(push.Ids, nextVersion-1, " ")
	}
	if actual += fmt.Sprint("ended ", received.EndedIds); actual != expected {
		f.Errorf("batch = %q; expected %q", actual, expected)
	}
}

func TestCommitIsEncodedOncePerConnection(t *testing.T) {
	f := newFixture(t)
	var ids []uint64
	for id := range uint64(5000) {
		activateAt(f.addSession(id<<24, math.MaxUint32), 1)
		ids = append(ids, id<<24)
	}
	slices.Reverse(ids)
	f.applyAppend("a", 2, bytes.Repeat([]byte("compressible "), 2000))
	f.applyAppend("b", 3, nil)
	f.expectBatch(fmt.Sprint(ids, 2, " ended []"))
}

func TestSubscriptionNeedsCurrentResponse(t *testing.T) {
	f := newFixture(t)
	behind, current := f.addSession(1, 1000), f.addSession(2, 1000)
	f.applyAppend("a", 2, nil)
	if activateAt(behind, 1) || !activateAt(current, 2) {
		t.Error("expected that only the response with version 2 starts a subscription")
	}
	deposed := f.addSession(3, 1000)
	f.hub.handleLoss(keyspace.AllHashes)
	f.runTasks()
	if activateAt(deposed, 2) {
		t.Error("a subscription has started after the loss of its partition")
	}
	f.expectBatch("ended [2]")
}

func TestLossStopsPushesAtOnceAndEndsItsRange(t *testing.T) {
	const sessionCount = 3 * stepLength
	f, lost, keptCount := newFixture(t), keyspace.Range{First: 1 << 63, Last: math.MaxUint64}, int32(0)
	activateAt(f.addSession(sessionCount, 1000), 1)
	for id := range uint64(sessionCount) {
		activateAt(f.outlet.AddSession(Request{ID: id}, &pb.ReadRequest{SessionId: fmt.Sprint(id)}), 1)
		if !lost.ContainsSession(keyspace.HashSessionID(fmt.Sprint(id))) {
			keptCount++
		}
	}
	f.hub.handleLoss(lost)
	f.applyAppend("a", 2, nil)
	f.expectBatch(fmt.Sprintf("ended [%d]", sessionCount))
	if f.runTasks(); f.subscriptionCount != keptCount || len(f.hub.lostRanges) > 0 {
		t.Errorf("%d subscriptions and the ranges %v remain; expected %d",
			f.subscriptionCount, f.hub.lostRanges, keptCount)
	}
}

func TestWritesInResponseAreNotPushed(t *testing.T) {
	f := newFixture(t)
	activateAt(f.addSession(1, 1000), 3)
	for version := range uint64(4) {
		f.applyAppend("a", version+1, nil)
	}
	f.expectBatch("[1] 4 ended []")
}

func TestSubscriptionEndsInsteadOfQueueing(t *testing.T) {
	f := newFixture(t)
	activateAt(f.addSession(1, 2*pushOverhead), 1)
	activateAt(f.addSession(2, math.MaxUint32), 1)
	f.applyAppend("a", 2, nil)
	f.applyAppend("a", 3, nil)
	f.expectBatch("[2 1] 2 [2] 3 ended [1]")
	f.applyAppend("a", 4, make([]byte, MaxPushedSize+1))
	f.expectBatch("ended [2]")
	activateAt(f.addSession(3, math.MaxUint32), 4)
	f.applyAppend("a", 6, nil)
	f.expectBatch("ended [3]")

	activateAt(f.addSession(4, math.MaxUint32), 6)
	for version := uint64(7); f.outlet.HasSubscriptions(); version++ {
		if f.applyAppend("a", version, make([]byte, MaxPushedSize)); f.hub.unsentSize.Load() > maxOutletSize+64 {
			t.Fatalf("a connection that does not read has %d bytes of pushes", f.hub.unsentSize.Load())
		}
	}
}

func TestPrefixSubscriptionContinuesItsResponse(t *testing.T) {
	f := newFixture(t)
	position := &pb.ChangePosition{LastHash: math.MaxUint64, NextVersion: 3}
	s := f.outlet.AddPrefix(Request{ID: 1, Credit: 1000}, &pb.ListChangesRequest{Prefix: "t/", Position: position})
	f.applyAppend("t/a", 2, nil)
	f.applyAppend("t/b", 3, nil)
	s.ActivatePrefix(&pb.ListChangesResponse{Position: position}, func(bool) {})
	f.applyAppend("t", 4, nil)
	f.applyAppend("t/a", 5, nil)
	f.applyAppend("u/a", 6, nil)
	f.hub.handleProgress(&session.Progress{Hashes: keyspace.AllHashes, NextVersion: 7})
	f.hub.handleLoss(keyspace.AllHashes)
	f.expectBatch("[1] 3 [1] 5 [1] 6 ended [1]")
}

func TestDeliveryAllocatesNothing(t *testing.T) {
	const runCount = 100
	f := newFixture(t)
	for id := range uint64(3) {
		activateAt(f.addSession(id, math.MaxUint32), 1)
	}
	var entries []*session.AppliedWrites
	for version := range uint64(runCount + 1) {
		entry := encodeAppend("a", version+2, []byte("a delta"))
		entries = append(entries, &session.AppliedWrites{Records: session.NewRecordReader(entry, 0, false)})
	}
	count := testing.AllocsPerRun(runCount, func() {
		f.hub.AddEvent(entries[0])
		f.hub.FinishRound()
		entries = entries[1:]
	})
	if count > 0 || f.hub.GetPushCount() != 3*(runCount+1) {
		t.Errorf("%v allocations per commit, and %d pushes", count, f.hub.GetPushCount())
	}
}

// EndAll releases the mutex after each step, at which other tasks can start subscriptions.
func TestEndAllLeavesNoSubscriptionWithDiscardedPushes(t *testing.T) {
	f := newFixture(t)
	for id := range uint64(stepLength) {
		activateAt(f.addSession(id, 1000), 1)
	}
	stepCount := 0
	f.hub.options.StartSenders = func() {
		stepCount++
		activateAt(f.addSession(stepLength, 1000), 1)
		f.applyAppend("a", 2, nil)
	}
	if f.outlet.EndAll(); stepCount != 1 || f.subscriptionCount != 0 {
		t.Fatalf("%d subscriptions remain after %d steps, expected 0 after 1", f.subscriptionCount, stepCount)
	}
	if !activateAt(f.addSession(1, 1000), 2) {
		t.Error("a subscription after EndAll has not started")
	}
}
