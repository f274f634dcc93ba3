package admission

import (
	"slices"
	"testing"
	"time"
)

// nodeCapacity is in requests per stepTime.
const nodeCapacity = 50

// queueModel is a node that serves one FIFO queue, and responds baseLatency later.
type queueModel struct {
	tenants          Tenants
	now, baseLatency time.Duration
	isStalled        bool
	queue, served    []modelRequest
}

type modelRequest struct {
	sender                  *modelSender
	startTime, responseTime time.Duration
}

// modelSender starts rate requests per step, but has at most maxInFlightCount unless that is 0.
type modelSender struct {
	name                                                string
	rate, maxInFlightCount, inFlightCount, refusedCount int
	latencies                                           []time.Duration
}

func (s *modelSender) getP99() time.Duration {
	slices.Sort(s.latencies)
	return s.latencies[len(s.latencies)*99/100]
}

// runFor resets the results of senders.
func (m *queueModel) runFor(duration time.Duration, senders ...*modelSender) {
	for _, sender := range senders {
		sender.refusedCount, sender.latencies = 0, nil
	}
	for end := m.now + duration; m.now < end; {
		for _, sender := range senders {
			m.sendRequests(sender)
		}
		m.now += stepTime
		for count := 0; count < nodeCapacity && len(m.queue) > 0 && !m.isStalled; count++ {
			m.queue[0].responseTime = m.now + m.baseLatency
			m.served, m.queue = append(m.served, m.queue[0]), m.queue[1:]
		}
		for ; len(m.served) > 0 && m.served[0].responseTime <= m.now; m.served = m.served[1:] {
			sender, latency := m.served[0].sender, m.now-m.served[0].startTime
			m.tenants.GetTenant(sender.name).Complete(m.now, latency, 1)
			sender.inFlightCount--
			sender.latencies = append(sender.latencies, latency)
		}
	}
}

func (m *queueModel) sendRequests(sender *modelSender) {
	tenant := m.tenants.GetTenant(sender.name)
	for range sender.rate {
		switch {
		case sender.maxInFlightCount > 0 && sender.inFlightCount >= sender.maxInFlightCount:
			return
		case tenant.TryAcquire(int64(sender.inFlightCount)):
			sender.inFlightCount++
			m.queue = append(m.queue, modelRequest{sender: sender, startTime: m.now})
		default:
			sender.refusedCount++
		}
	}
}

func TestOverloadKeepsThroughputAndBoundsLatency(t *testing.T) {
	for _, baseLatency := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond} {
		m, sender := &queueModel{baseLatency: baseLatency}, &modelSender{rate: nodeCapacity / 2}
		m.runFor(time.Second, sender)
		sender.rate = 3 * nodeCapacity
		m.runFor(30*time.Second, sender)
		share := float64(len(sender.latencies)) / (30_000 * nodeCapacity)
		if p99 := sender.getP99(); share < 0.9 || p99 > baseLatency+50*time.Millisecond {
			t.Errorf("base latency %v: %.2f of the capacity completed with p99 %v", baseLatency, share, p99)
		}
		sender.rate = nodeCapacity / 2
		m.runFor(time.Second, sender)
		if limit := m.tenants.GetTenant("").limit.Load(); limit != 0 {
			t.Errorf("base latency %v: the limit is %d a second after the overload, expected none", baseLatency, limit)
		}
	}
}

func TestBurstsStallsAndBoundedConcurrencyAreNotRefused(t *testing.T) {
	m, steady := &queueModel{baseLatency: time.Millisecond}, &modelSender{rate: nodeCapacity / 2}
	requireNoRefusal := func(phase string, duration time.Duration, sender *modelSender) {
		if m.runFor(duration, sender); sender.refusedCount > 0 {
			t.Errorf("%s: %d refusals, expected 0", phase, sender.refusedCount)
		}
	}
	requireNoRefusal("steady load", time.Second, steady)
	requireNoRefusal("burst", stepTime, &modelSender{rate: 5000})
	requireNoRefusal("after the burst", time.Second, steady)
	m.isStalled = true
	requireNoRefusal("stall", 400*time.Millisecond, steady)
	m.isStalled = false
	requireNoRefusal("after the stall", time.Second, steady)
	requireNoRefusal("closed loop", 5*time.Second, &modelSender{rate: 10_000, maxInFlightCount: 10_000})
}

func TestGreedyTenantDoesNotDelayAnother(t *testing.T) {
	for _, maxInFlightCount := range []int{0, 10_000} {
		m, light := &queueModel{baseLatency: time.Millisecond}, &modelSender{name: "light", rate: 10}
		greedy := &modelSender{name: "greedy", rate: 3 * nodeCapacity, maxInFlightCount: maxInFlightCount}
		m.runFor(time.Second, light)
		m.runFor(2*time.Second, greedy, light)
		m.runFor(10*time.Second, greedy, light)
		if p99 := light.getP99(); p99 > 10*time.Millisecond || light.refusedCount > 0 {
			t.Errorf("the light tenant has p99 %v and %d refusals", p99, light.refusedCount)
		}
		if count := len(greedy.latencies); count < 9000*(nodeCapacity-light.rate) {
			t.Errorf("the greedy tenant completed %d requests, expected 90%% of the spare capacity", count)
		}
	}
}
