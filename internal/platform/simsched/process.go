package simsched

import (
	"math/rand/v2"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// epoch is the wall clock at virtual time 0.
var epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Process is the sched.Runtime of one simulated operating system process. A task belongs to the
// process whose Go started it. Its signals work across processes.
type Process struct {
	scheduler   *Scheduler
	name        string
	random      *rand.PCG
	startTime   time.Duration
	clockOffset time.Duration

	isKilled, isPaused bool
	suspended          []*task // became runnable during the pause, or before busyUntil
	// busyUntil is the virtual time at which the process has finished all work that it was charged for.
	busyUntil, cpuTime time.Duration
}

// NewProcess returns a process without tasks. The name appears in error messages.
func (s *Scheduler) NewProcess(name string) *Process {
	return &Process{scheduler: s, name: name, random: rand.NewPCG(s.seed, s.allocateID()), startTime: s.now}
}

// Scheduler returns the scheduler of the process.
func (p *Process) Scheduler() *Scheduler { return p.scheduler }

// Now returns the virtual wall clock, including the jumps of this process.
func (p *Process) Now() time.Time { return epoch.Add(p.scheduler.now + p.clockOffset) }

// Elapsed returns the virtual time since NewProcess, including pauses.
func (p *Process) Elapsed() time.Duration { return p.scheduler.now - p.startTime }

// Uint64 returns the next number of the process's seeded sequence.
func (p *Process) Uint64() uint64 { return p.random.Uint64() }

// Go starts task, unless the process was killed.
func (p *Process) Go(task func()) {
	if !p.isKilled {
		p.scheduler.startTask(p, task)
	}
}

// NewSignal returns a Signal without a pending notification.
func (p *Process) NewSignal() sched.Signal { return &signal{scheduler: p.scheduler} }

// JumpClock adds offset to the wall clock. The monotonic clock is not affected.
func (p *Process) JumpClock(offset time.Duration) { p.clockOffset += offset }

// Pause stops running the tasks until Resume, as SIGSTOP does.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a pause.
func (p *Process) Resume() {
	p.isPaused = false
	p.wakeSuspendedTasks()
}

// ConsumeCPU occupies the process's only core for duration. The caller continues at once, but no task of
// the process is scheduled again until that time has passed.
func (p *Process) ConsumeCPU(duration time.Duration) {
	p.busyUntil = max(p.busyUntil, p.scheduler.now) + duration
	p.cpuTime += duration
}

// GetPendingCPUTime returns the consumed time that has yet to pass. It should delay the caller's output.
func (p *Process) GetPendingCPUTime() time.Duration { return max(0, p.busyUntil-p.scheduler.now) }

// GetCPUTime returns the consumed time that has passed.
func (p *Process) GetCPUTime() time.Duration { return p.cpuTime - p.GetPendingCPUTime() }

func (p *Process) suspendTask(suspended *task) {
	if !p.isPaused && len(p.suspended) == 0 {
		p.scheduler.AfterFunc(p.GetPendingCPUTime(), p.wakeSuspendedTasks)
	}
	p.suspended = append(p.suspended, suspended)
}

func (p *Process) wakeSuspendedTasks() {
	p.scheduler.runnable = append(p.scheduler.runnable, p.suspended...)
	p.suspended = nil
}

// Kill stops the tasks forever, as SIGKILL does. Their deferred calls run only after the simulation,
// so they cannot affect it. Kill does not return to a task of the process itself.
func (p *Process) Kill() {
	p.isKilled = true
	for _, killed := range p.scheduler.tasks {
		if killed.process == p {
			killed.wake() // releases its timer and its context
		}
	}
	if current := p.scheduler.current; current != nil && current.process == p {
		current.switchToScheduler()
	}
}
