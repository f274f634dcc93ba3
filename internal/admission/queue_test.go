package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func acquireAll(q *Queue[string], key Key) (count int) {
	for ; ; count++ {
		if _, isAdmitted := q.TryAcquire(key, 1); !isAdmitted {
			return count
		}
	}
}

// newRequest takes the token, the group and the client from the first three characters of name.
func newRequest(name string) Request {
	return Request{Key: Key{name[:1], name[1], name[2]}, Cost: 1, Size: 1, Timeout: 4 * time.Second}
}

func dequeueAll(q *Queue[string], now time.Duration) (names []string) {
	for waiter := q.Dequeue(now); waiter != nil; waiter = q.Dequeue(now) {
		if !waiter.Grant.IsHeld() {
			waiter.Value += " expired"
		}
		names = append(names, waiter.Value)
		q.Release(waiter.Grant)
	}
	return names
}

func TestEachOwnerGetsHalfOfWhatTheOthersLeave(t *testing.T) {
	q := NewQueue[string](1024, 1)
	var counts []int
	for _, name := range []string{"a1x", "a2x", "a3x", "b1x"} {
		counts = append(counts, acquireAll(q, newRequest(name).Key))
	}
	if expected := []int{256, 128, 64, 144}; !slices.Equal(counts, expected) {
		t.Errorf("the groups got %v, expected %v", counts, expected)
	}
}

func TestAdmissionIsRoundRobinByTokenGroupAndClient(t *testing.T) {
	q := NewQueue[string](1, 100)
	for _, name := range []string{"a1x1", "a1x2", "a1x3", "a1x4", "a1y1", "a2x1", "b1z1", "b1z2"} {
		q.Enqueue(0, newRequest(name), name)
	}
	if _, isAdmitted := q.TryAcquire(newRequest("a3w").Key, 1); isAdmitted {
		t.Error("a new request overtook the waiting ones")
	}
	expected := []string{"a1x1", "b1z1", "a2x1", "b1z2", "a1x2", "a1x3", "a1y1", "a1x4"}
	if order := dequeueAll(q, 0); !slices.Equal(order, expected) {
		t.Errorf("the order is %v, expected %v", order, expected)
	}
}

// A gateway or a batch job sends much on one connection. Round-robin alone would give it a thousandth here.
func TestBusyClientIsNotStarvedByManyQuietOnes(t *testing.T) {
	q := NewQueue[string](1, 10_000)
	for range 10 {
		q.Enqueue(0, newRequest("a1x"), "busy")
	}
	for client := range 1000 {
		request := newRequest("a1x")
		request.Client = client
		q.Enqueue(0, request, "quiet")
	}
	if order := dequeueAll(q, 0); slices.Contains(order[20:], "busy") {
		t.Errorf("the order starts with %v, expected the busy client's requests among them", order[:20])
	}
}

func TestResumedRequestDoesNotWaitTwice(t *testing.T) {
	q := NewQueue[string](1, 100)
	for _, name := range []string{"a1x", "a2x", "a2y", "a2y resumed"} {
		request := newRequest(name)
		request.IsResumed = len(name) > 3
		q.Enqueue(0, request, name)
	}
	if order := dequeueAll(q, 0); order[0] != "a2y resumed" {
		t.Errorf("the order is %v, expected the resumed request first", order)
	}
}

func TestRequestsExpireByTheirOwnTimeout(t *testing.T) {
	q := NewQueue[string](1, 100)
	acquireAll(q, Key{})
	short := newRequest("a1x")
	short.Timeout = time.Second
	q.Enqueue(0, newRequest("a1x"), "long")
	q.Enqueue(0, short, "short")
	for _, step := range []struct {
		nowMs    int
		expected []string
	}{{749, nil}, {750, []string{"short expired"}}, {2999, nil}, {3000, []string{"long expired"}}} {
		if actual := dequeueAll(q, time.Duration(step.nowMs)*time.Millisecond); !slices.Equal(actual, step.expected) {
			t.Errorf("after %d ms got %v, expected %v", step.nowMs, actual, step.expected)
		}
	}
}

func TestFullQueueRefusesOnlyItsCause(t *testing.T) {
	const maxQueueSize = 100
	q := NewQueue[string](1, maxQueueSize)
	var counts []int
	for _, name := range []string{"a1x", "a1y", "a2x", "a3x", "b1x"} {
		count := 0
		for q.CheckQueueSize(newRequest(name)) == nil {
			q.Enqueue(0, newRequest(name), name)
			count++
		}
		counts = append(counts, count)
	}
	if expected := []int{100, 50, 50, 0, 100}; !slices.Equal(counts, expected) {
		t.Errorf("the clients enqueued %v, expected %v", counts, expected)
	}
}

func TestGroupBlocksOnlyOtherGroups(t *testing.T) {
	q := NewQueue[string](8, 100)
	acquireAll(q, newRequest("a1x").Key)
	q.Enqueue(0, newRequest("a1x"), "")
	q.Enqueue(0, newRequest("b2x"), "")
	if groups := q.GetBlockingGroups(); len(groups) > 0 {
		t.Errorf("got %v, expected none while each group waits for itself", groups)
	}
	q.Enqueue(0, newRequest("a3x"), "")
	if groups := q.GetBlockingGroups(); !slices.Contains(groups, any(byte('1'))) ||
		slices.Contains(groups, any(byte('2'))) {
		t.Errorf("got %c, expected group 1 and not group 2", groups)
	}
}

func TestRandomOperationsKeepTheBoundAndLeaveNoState(t *testing.T) {
	const capacity, maxCost = 200, 20
	random, q := rand.New(rand.NewPCG(1, 2)), NewQueue[string](capacity, 50)
	var grants []Grant
	var waiters []*Waiter[string]
	for now := range time.Duration(100_000) {
		request := Request{
			Key:  Key{string(rune('a' + random.IntN(4))), random.IntN(5), random.IntN(5)},
			Cost: 1 + random.IntN(maxCost), Size: 1 + random.IntN(9), Timeout: time.Duration(random.IntN(2000)),
			IsResumed: random.IntN(10) == 0,
		}
		switch operation := random.IntN(5); {
		case operation == 0:
			if grant, isAdmitted := q.TryAcquire(request.Key, request.Cost); isAdmitted {
				grants = append(grants, grant)
			}
		case operation == 1:
			if waiter := q.Dequeue(now); waiter != nil && waiter.Grant.IsHeld() {
				grants = append(grants, waiter.Grant)
			}
		case operation == 2 && len(grants) > 0:
			q.Release(grants[0])
			grants = grants[1:]
		case operation == 3 && len(waiters) > 0:
			q.Remove(waiters[max(0, len(waiters)-1-random.IntN(200))])
		case q.CheckQueueSize(request) == nil:
			waiters = append(waiters, q.Enqueue(now, request, ""))
		}
		if q.GetHeldCost() >= capacity+maxCost {
			t.Fatalf("%d is held, expected at most one request above %d", q.GetHeldCost(), capacity)
		}
	}
	for _, grant := range grants {
		q.Release(grant)
	}
	dequeueAll(q, 0)
	for name, token := range q.tokens {
		if len(token.children) > 0 || token.heldCost != 0 || token.queuedSize != 0 || token.queuedCost != 0 {
			t.Errorf("token %s is left with %+v", name, token)
		}
	}
}

// The model is a node that completes 10 requests per millisecond in the order of their admission.
func TestGoodputHoldsInOverloadAndLatencyRecovers(t *testing.T) {
	const ratePerMs, timeout, overloadDuration = 10, 2 * time.Second, 10 * time.Second
	q := NewQueue[time.Duration](ExecutionCapacity, 48<<20)
	var running []*Waiter[time.Duration]
	acknowledgedCount, client := 0, 0
	for now := time.Duration(0); now < overloadDuration+6*time.Second; now += time.Millisecond {
		offeredCount := ratePerMs / 2
		if now < overloadDuration {
			offeredCount = 3 * ratePerMs
		}
		for range offeredCount {
			client++
			key := Key{"a", client % 7, client % 1000}
			request := Request{Key: key, Cost: GetExecutionCost(700), Size: 1200, Timeout: timeout}
			if q.CheckQueueSize(request) == nil {
				q.Enqueue(now, request, now)
			}
		}
		for waiter := q.Dequeue(now); waiter != nil; waiter = q.Dequeue(now) {
			if waiter.Grant.IsHeld() {
				running = append(running, waiter)
			}
		}
		for range min(ratePerMs, len(running)) {
			latency := now - running[0].Value
			if latency > timeout || latency > 0 && now > overloadDuration+4*time.Second {
				t.Fatalf("a request took %s at %s", latency, now)
			}
			if now < overloadDuration {
				acknowledgedCount++
			}
			q.Release(running[0].Grant)
			running = running[1:]
		}
	}
	if expected := ratePerMs * int(overloadDuration.Milliseconds()); acknowledgedCount != expected {
		t.Errorf("%d requests were acknowledged in overload, expected %d", acknowledgedCount, expected)
	}
}

// A call that was redirected after a wait at another node arrives last, with the least time left.
func TestUrgentRequestOvertakesOnlyOtherClients(t *testing.T) {
	q := NewQueue[string](1, 100)
	for _, name := range []string{"a1v", "a1w", "a1x", "a1y", "a1y urgent"} {
		request := newRequest(name)
		if len(name) > 3 {
			request.Timeout /= 4
		}
		q.Enqueue(0, request, name)
	}
	expected := []string{"a1y", "a1v", "a1y urgent", "a1w", "a1x"}
	if order := dequeueAll(q, 0); !slices.Equal(order, expected) {
		t.Errorf("the order is %v, expected %v", order, expected)
	}
}

func TestQueueWithShortTimeoutsDoesNotStarveLongTimeout(t *testing.T) {
	const queueLength, interval = 10, 100 * time.Millisecond
	q := NewQueue[string](1, 100)
	busy := Request{Key: Key{Client: "busy"}, Cost: 1, Size: 1, Timeout: 3 * queueLength * interval}
	quiet := Request{Key: Key{Client: "quiet"}, Cost: 1, Size: 1, Timeout: time.Hour}
	var quietWaiter *Waiter[string]
	for step := range 5 * queueLength {
		now := time.Duration(step) * interval
		q.Enqueue(now, busy, "busy")
		if step == 3*queueLength {
			quietWaiter = q.Enqueue(now, quiet, "quiet")
		}
		if step >= queueLength {
			q.Release(q.Dequeue(now).Grant)
		}
	}
	if !quietWaiter.Grant.IsHeld() {
		t.Errorf("the quiet request still waits after %d admissions", 2*queueLength)
	}
}

func TestQuietClientKeepsItsTurnBesideUrgentQueue(t *testing.T) {
	const busyClientCount, queueLength, busyTimeout = 3, 90, 4 * time.Second
	for _, quietTimeout := range []time.Duration{busyTimeout, time.Hour} {
		q := NewQueue[string](1, 100)
		for index := range queueLength {
			key := Key{Client: index % busyClientCount}
			q.Enqueue(0, Request{Key: key, Cost: 1, Size: 1, Timeout: busyTimeout}, "busy")
		}
		const now = busyTimeout / 2
		quiet := q.Enqueue(now, Request{Key: Key{Client: "quiet"}, Cost: 1, Size: 1, Timeout: quietTimeout}, "quiet")
		const admissionCount = 2 * (busyClientCount + 1)
		for range admissionCount {
			q.Release(q.Dequeue(now).Grant)
		}
		if !quiet.Grant.IsHeld() {
			t.Errorf("the quiet request with timeout %v still waits after %d admissions", quietTimeout, admissionCount)
		}
	}
}
