package simulation

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// delayNetwork adds delay to each message that m sends to a peer, until restore is called.
func (m *machine) delayNetwork(delay time.Duration) (restore func()) {
	m.sim.network.sendDelays[m.address] += delay
	return func() { m.sim.network.sendDelays[m.address] -= delay }
}

// delaySyncs adds delay to each sync of the disk, until restore is called.
func (m *machine) delaySyncs(delay time.Duration) (restore func()) {
	device, latency := m.disk, m.sim.settings.syncLatency
	device.SetLatency(latency/8, latency+delay)
	return func() { device.SetLatency(latency/8, latency) }
}

// throttleCPU alternately stops and runs the process for interval, as a CPU quota does, until restore is called.
func (m *machine) throttleCPU(interval time.Duration) (restore func()) {
	sim, isThrottled := m.sim, true
	task := sched.NewGroup(sim.main, 0)
	task.Go(func() error {
		for ; isThrottled; sim.sleep(interval) {
			if process := m.process; process != nil {
				process.Pause()
				sim.sleep(interval)
				process.Resume()
			}
		}
		return nil
	})
	return func() {
		isThrottled = false
		_ = task.Wait() // the task returns no error
	}
}

// slowDownMachine often lasts long enough for the controller to move the leaderships of target.
func (sim *simulatedCluster) slowDownMachine(target *machine) {
	slowDown := drawElement(sim.random, target.delayNetwork, target.delaySyncs, target.throttleCPU)
	restore := slowDown(sim.random.drawDuration(5*time.Millisecond, 100*time.Millisecond))
	sim.sleep(sim.random.drawDuration(5*time.Second, 15*time.Second))
	restore()
}
