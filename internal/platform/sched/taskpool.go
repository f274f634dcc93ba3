package sched

import (
	"context"
	"slices"
	"sync"
)

// TaskPool is Runtime.Go for frequent short functions. It reuses tasks, because a new goroutine copies its stack
// several times on the way to a deep call, which takes as long as a read from memory.
type TaskPool struct {
	ctx          context.Context
	runtime      Runtime
	maxIdleCount int

	mutex     sync.Mutex // guards idleTasks, of which the last has the most recently used stack
	idleTasks []*pooledTask
}

type pooledTask struct {
	hasFunction Signal
	function    func()
}

// NewTaskPool returns a pool that keeps up to maxIdleCount idle tasks until ctx ends.
func NewTaskPool(ctx context.Context, runtime Runtime, maxIdleCount int) *TaskPool {
	return &TaskPool{ctx: ctx, runtime: runtime, maxIdleCount: maxIdleCount}
}

// Go runs function concurrently, also after the end of the pool's context. It never blocks.
func (p *TaskPool) Go(function func()) {
	p.mutex.Lock()
	last := len(p.idleTasks) - 1
	if last < 0 {
		p.mutex.Unlock()
		p.runtime.Go(func() { p.runTask(function) })
		return
	}
	task := p.idleTasks[last]
	p.idleTasks, task.function = p.idleTasks[:last], function
	p.mutex.Unlock()
	task.hasFunction.Notify()
}

func (p *TaskPool) runTask(function func()) {
	task := &pooledTask{hasFunction: p.runtime.NewSignal()}
	for ; function != nil; function = p.waitForFunction(task) {
		function()
	}
}

// waitForFunction returns nil if task should end.
func (p *TaskPool) waitForFunction(task *pooledTask) (function func()) {
	p.mutex.Lock()
	if len(p.idleTasks) == p.maxIdleCount {
		p.mutex.Unlock()
		return nil
	}
	p.idleTasks = append(p.idleTasks, task)
	p.mutex.Unlock()
	task.hasFunction.Wait(p.ctx, NoTimeout)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	function, task.function = task.function, nil
	if function == nil {
		p.idleTasks = slices.DeleteFunc(p.idleTasks, func(other *pooledTask) bool { return other == task })
	}
	return function
}
