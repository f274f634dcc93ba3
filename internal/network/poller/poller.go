// Package poller serves many connections from one goroutine. A connection without a message in
// transfer has no goroutine and no buffer, and one wake-up serves every connection that is ready.
//
// The polling goroutine handles only messages that arrive whole and are cheap. For any other, the
// connection leaves the poller and a temporary goroutine receives it with blocking calls. Large
// messages therefore run in parallel, and backpressure is that goroutine not reading.
package poller

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// readSize bounds what one pass takes from one connection.
	readSize = 128 << 10
	// connectionsPerGoroutine is the number of ready connections for which a pass uses one more goroutine.
	connectionsPerGoroutine = 24
	// bytesPerGoroutine is the input for which a pass uses one more goroutine.
	bytesPerGoroutine = 48 << 10
)

var bufferPool = sync.Pool{New: func() any { return new([readSize]byte) }}

// The values of Poller.state.
const (
	stateRunning int32 = iota
	stateSleeping
	stateNotified
)

// Options configure a Poller. Every field is optional.
type Options struct {
	// BulkSize is the input of one pass from which a connection gets a goroutine. It is at most readSize.
	BulkSize int
	// MaxHelperCount bounds the goroutines that join the polling one for a pass over many connections.
	MaxHelperCount int
	// StartPass runs before each pass over the ready connections.
	StartPass func(now time.Time)
	// FinishPass runs after each pass over the ready connections, and before a temporary goroutine
	// receives from any of them. It returns the least time from the start of this pass to the next.
	// After a positive time, that pass takes place even without input.
	FinishPass func() time.Duration
}

// Poller serves its connections while a goroutine is in Wait. It implements sched.Signal, so an
// event loop can be that goroutine.
type Poller struct {
	options  Options
	selector *selector
	state    atomic.Int32

	// The polling goroutine owns these fields.
	ready          []*Conn
	paused         pausedConnections
	spareTasks     []func()
	isPassDue      bool
	nextPassTime   time.Time
	watchedContext context.Context
	// polledCount is the number of elements of ready that the goroutines of a pass have taken.
	polledCount atomic.Int64
	// polledSize is the input of the last pass, which predicts that of the next.
	polledSize atomic.Int64
	helpers    sync.WaitGroup

	mutex       sync.Mutex // guards the fields below; acquired after socket.mutex
	connections map[int]*Conn
	tasks       []func()
	isClosed    bool
}

// New returns a Poller without connections.
func New(options Options) (*Poller, error) {
	options.BulkSize = min(cmp.Or(options.BulkSize, readSize), readSize)
	selector, err := newSelector()
	if err != nil {
		return nil, err
	}
	return &Poller{options: options, selector: selector, connections: map[int]*Conn{}}, nil
}

// Add passes the input of c to handler until c is closed. After an error, handler gets no call.
func (p *Poller) Add(c *Conn, handler Handler) error {
	c.socket.mutex.Lock()
	c.poller, c.handler = p, handler
	c.socket.mutex.Unlock()
	if err := c.receiveBuffered(&prefixedReader{rest: c}); err != nil {
		return err
	}
	return p.register(c)
}

func (p *Poller) register(c *Conn) error {
	c.socket.mutex.RLock()
	defer c.socket.mutex.RUnlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.socket.isClosed || p.isClosed {
		return net.ErrClosed
	}
	if err := p.selector.add(c.socket); err != nil {
		return err
	}
	p.connections[c.socket.descriptor] = c
	return nil
}

// unregister returns true if c was registered. The caller then owns its input.
func (p *Poller) unregister(c *Conn) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections[c.socket.descriptor] != c {
		return false
	}
	delete(p.connections, c.socket.descriptor)
	p.selector.remove(c.socket)
	return true
}

// Post runs task on the polling goroutine. It never blocks.
func (p *Poller) Post(task func()) {
	p.mutex.Lock()
	p.tasks = append(p.tasks, task)
	p.mutex.Unlock()
	p.Notify()
}

// Notify implements sched.Signal. It makes a system call only if the polling goroutine sleeps.
func (p *Poller) Notify() {
	if p.state.Swap(stateNotified) == stateSleeping {
		p.selector.wake()
	}
}

// Run serves the connections until ctx ends, and then closes p.
func (p *Poller) Run(ctx context.Context) {
	for ctx.Err() == nil {
		p.Wait(ctx, -1)
	}
	p.Close()
}

// Wait implements sched.Signal. A negative timeout never expires.
func (p *Poller) Wait(ctx context.Context, timeout time.Duration) bool {
	if ctx != p.watchedContext {
		p.watchedContext = ctx
		context.AfterFunc(ctx, p.Notify)
	}
	p.selector.requestYield()
	now := time.Now()
	for deadline := now.Add(timeout); ctx.Err() == nil; {
		sleepTime := time.Hour
		if timeout >= 0 {
			sleepTime = deadline.Sub(now)
		}
		passDelay := p.nextPassTime.Sub(now)
		needsPass := p.isPassDue && passDelay <= 0
		if needsPass {
			sleepTime = 0
		} else if passDelay <= 0 {
			sleepTime = p.paused.limitSleepTime(now, sleepTime)
		}
		descriptors := p.sleep(sleepTime, passDelay)
		if needsPass || len(descriptors) > 0 || passDelay <= 0 && p.paused.hasDueConnection() {
			p.serveConnections(descriptors)
		}
		if p.state.Swap(stateRunning) == stateNotified {
			p.runTasks()
			return true
		}
		now = time.Now()
		if timeout >= 0 && !now.Before(deadline) {
			break
		}
	}
	return false
}

// sleep returns the descriptors that have input. It ignores them during passDelay.
func (p *Poller) sleep(timeout, passDelay time.Duration) []int {
	if !p.state.CompareAndSwap(stateRunning, stateSleeping) {
		timeout = 0
	}
	defer p.state.CompareAndSwap(stateSleeping, stateRunning)
	if passDelay <= 0 {
		return p.selector.waitForInput(timeout)
	}
	if timeout > 0 {
		p.selector.waitForWake(min(timeout, passDelay))
	}
	return nil
}

func (p *Poller) serveConnections(descriptors []int) {
	startTime := time.Now()
	if p.options.StartPass != nil {
		p.options.StartPass(startTime)
	}
	p.mutex.Lock()
	for _, descriptor := range descriptors {
		if c := p.connections[descriptor]; c != nil {
			p.ready = append(p.ready, c)
		}
	}
	p.mutex.Unlock()
	p.ready = p.paused.moveDueConnections(startTime, p.ready)
	p.polledCount.Store(0)
	helperCount := max(len(p.ready)/connectionsPerGoroutine, int(p.polledSize.Swap(0))/bytesPerGoroutine)
	for range min(helperCount, len(p.ready)-1, p.options.MaxHelperCount) {
		p.helpers.Go(p.pollReadyConnections)
	}
	p.pollReadyConnections()
	p.helpers.Wait()
	p.ready = slices.DeleteFunc(p.ready, func(c *Conn) bool { return !p.takeInput(c) })
	if p.options.FinishPass != nil {
		p.nextPassTime = startTime.Add(p.options.FinishPass())
		p.isPassDue = p.nextPassTime.After(startTime)
	}
	if len(p.ready) > 0 {
		p.reassignInputs(time.Now())
	}
}

// takeInput returns true if c, which has been polled, is now outside the selector and needs reassignInputs.
func (p *Poller) takeInput(c *Conn) bool {
	if c.isPaused {
		return true
	}
	return (c.needsGoroutine || c.pause > 0) && p.unregister(c)
}

// reassignInputs pauses each connection of p.ready, starts its goroutine or returns it to the selector.
func (p *Poller) reassignInputs(now time.Time) {
	for _, c := range p.ready {
		c.isPaused = !c.needsGoroutine && c.pause > 0
		switch {
		case c.isPaused:
			p.paused.addConnection(c, now.Add(c.pause))
		case c.needsGoroutine:
			go c.receiveRemainder()
		default:
			c.resumeInput()
		}
	}
	clear(p.ready)
	p.ready = p.ready[:0]
}

func (p *Poller) pollReadyConnections() {
	buffer := bufferPool.Get().(*[readSize]byte)
	defer bufferPool.Put(buffer)
	for count := p.polledCount.Add(1); count <= int64(len(p.ready)); count = p.polledCount.Add(1) {
		p.polledSize.Add(int64(p.ready[count-1].poll(buffer[:])))
	}
}

func (p *Poller) runTasks() {
	p.mutex.Lock()
	tasks := p.tasks
	p.tasks = p.spareTasks
	p.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	clear(tasks)
	p.spareTasks = tasks[:0]
}

// Close closes the registered connections, and the others when they return. No goroutine may be in Wait.
func (p *Poller) Close() {
	p.mutex.Lock()
	p.isClosed = true
	connections := slices.Collect(maps.Values(p.connections))
	p.mutex.Unlock()
	for _, c := range connections {
		c.Close()
	}
	for _, entry := range p.paused.entries {
		entry.connection.handler.HandleClose(net.ErrClosed)
	}
	p.paused.entries = nil
	p.runTasks()
}
