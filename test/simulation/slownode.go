package simulation

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// delayNetwork adds delay to each message that m sends to a peer, until restore is called.
func (m *machine) delayNetwork(delay time.Duration) (restore func()) {
	m.world.network.sendDelays[m.address] += delay
	return func() { m.world.network.sendDelays[m.address] -= delay }
}

// delaySyncs adds delay to each sync of the disk, until restore is called.
func (m *machine) delaySyncs(delay time.Duration) (restore func()) {
	device, latency := m.disk, m.world.settings.syncLatency
	device.SetLatency(latency/8, latency+delay)
	return func() { device.SetLatency(latency/8, latency) }
}

// throttleCPU alternately stops and runs the process for interval, as a CPU quota does, until restore is called.
func (m *machine) throttleCPU(interval time.Duration) (restore func()) {
	w, isThrottled := m.world, true
	task := sched.NewGroup(w.main, 0)
	task.Go(func() error {
		for ; isThrottled; w.sleep(interval) {
			if process := m.process; process != nil {
				process.Pause()
				w.sleep(interval)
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
func (w *world) slowDownMachine(target *machine) {
	slowDown := drawElement(w.random, target.delayNetwork, target.delaySyncs, target.throttleCPU)
	restore := slowDown(w.random.drawDuration(5*time.Millisecond, 100*time.Millisecond))
	w.sleep(w.random.drawDuration(5*time.Second, 15*time.Second))
	restore()
}
