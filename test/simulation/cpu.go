package simulation

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/simsched"
)

// These apply to the sender and to the receiver of a packet.
const (
	packetCost = 12 * time.Microsecond
	byteCost   = 30 * time.Nanosecond
)

// cpuModel converts work into CPU time of one machine. With the zero value, work takes no time.
type cpuModel struct {
	// costFactor multiplies every cost.
	costFactor float64
}

func (c *cpuModel) chargeWork(process *simsched.Process, cost time.Duration) {
	process.ConsumeCPU(time.Duration(c.costFactor * float64(cost)))
}

func (c *cpuModel) chargePacket(process *simsched.Process, size int) {
	c.chargeWork(process, packetCost+time.Duration(size)*byteCost)
}

// newCPUMeter returns the node.Config.MeasureCPU of process.
func newCPUMeter(process *simsched.Process) func() float64 {
	var lastTime, lastCPUTime time.Duration
	return func() float64 {
		elapsed, used := process.Elapsed()-lastTime, process.GetCPUTime()-lastCPUTime
		lastTime, lastCPUTime = process.Elapsed(), process.GetCPUTime()
		return float64(used) / float64(max(elapsed, 1))
	}
}

// requestCost is the CPU time of an admitted write on the node that receives it, without its packets.
const requestCost = 45 * time.Microsecond

// chargingBackend charges requestCost for each write.
type chargingBackend struct {
	backend.Backend
	process *simsched.Process
	cpu     *cpuModel
}

// Submit implements backend.Backend.
func (b chargingBackend) Submit(submissions ...backend.Submission) {
	for _, submission := range submissions {
		b.cpu.chargeWork(b.process, requestCost*time.Duration(len(submission.Writes)))
	}
	b.Backend.Submit(submissions...)
}
