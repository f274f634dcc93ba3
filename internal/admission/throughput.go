package admission

import "time"

const (
	// minPeriodDuration is longer than the time between two replication rounds of an overloaded node.
	minPeriodDuration = 500 * time.Millisecond
	// minSampleDuration gives a rough result, which suffices to withhold credit. At four times the capacity, a queue
	// grows by a whole timeout before two periods are complete.
	minSampleDuration = 150 * time.Millisecond
)

// throughputMeter measures the admissions from one uninterrupted queue. Only an admission ends a period, so a stall
// of any length lies within one period. Each result is the better one of two periods, so a stall changes none.
type throughputMeter struct {
	// These fields describe the current period. The first one starts with an admission, and so omits the stall that
	// may have caused the queue.
	startTime                              time.Duration
	offeredCost, admittedCost, refusedCost int
	// periods holds the last two complete periods, the older one first.
	periods [2]throughputPeriod
	// hasExcess is set if any complete period had a refusal.
	hasExcess bool
	// roughCostPerSecond is also known during the first two periods, when a stall can lower it.
	roughCostPerSecond float64
	// longestWait is the longest time that a new request has been predicted to take until its release.
	longestWait time.Duration
}

type throughputPeriod struct {
	// costPerSecond is 0 for a period that has not taken place.
	costPerSecond float64
	isOverloaded  bool
}

func (m *throughputMeter) addAdmission(now time.Duration, cost int) {
	if m.admittedCost == 0 && m.roughCostPerSecond == 0 {
		m.startTime = now
	}
	m.admittedCost += cost
	duration := now - m.startTime
	if duration >= minSampleDuration {
		m.roughCostPerSecond = max(
			float64(m.admittedCost)/duration.Seconds(), m.periods[0].costPerSecond, m.periods[1].costPerSecond)
	}
	if duration < minPeriodDuration {
		return
	}
	excessCost := m.refusedCost
	if m.periods[1].isOverloaded {
		// Refusals pause whenever the throughput rises, because the queue then grows to its new bound.
		excessCost = m.offeredCost - m.admittedCost
	}
	finished := throughputPeriod{
		costPerSecond: float64(m.admittedCost) / duration.Seconds(),
		isOverloaded:  2*excessCost >= m.admittedCost,
	}
	*m = throughputMeter{
		startTime: now, periods: [2]throughputPeriod{m.periods[1], finished},
		hasExcess: m.hasExcess || m.refusedCost > 0, roughCostPerSecond: m.roughCostPerSecond,
		longestWait: m.longestWait,
	}
}

// isOverloaded reports whether a third of the requests were refused in one period, and at least a third of the load has
// been in excess in every later one.
func (m *throughputMeter) isOverloaded() bool {
	return m.periods[0].isOverloaded && m.periods[1].isOverloaded
}

// estimateDuration returns the time in which requests of that total cost are served, or 0 if it is unknown.
func (m *throughputMeter) estimateDuration(cost int) time.Duration {
	if m.periods[0].costPerSecond == 0 {
		return 0
	}
	costPerSecond := max(m.periods[0].costPerSecond, m.periods[1].costPerSecond)
	return time.Duration(float64(cost) / costPerSecond * float64(time.Second))
}

// estimateRoughDuration is estimateDuration from roughCostPerSecond.
func (m *throughputMeter) estimateRoughDuration(cost int) time.Duration {
	if m.roughCostPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(cost) / m.roughCostPerSecond * float64(time.Second))
}
