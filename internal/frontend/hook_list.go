package frontend

import (
	"container/list"
	"sync"
)

// hookList holds functions for one event. Unlike context.AfterFunc, it starts no goroutine and has a defined order.
type hookList struct {
	mutex  sync.Mutex // guards the fields below
	hooks  list.List
	hasRun bool
}

// addHook runs hook at the event, or at once if that has occurred, unless remove is called first.
func (l *hookList) addHook(hook func()) (remove func()) {
	l.mutex.Lock()
	element, hasRun := l.hooks.PushBack(hook), l.hasRun
	l.mutex.Unlock()
	if hasRun {
		l.runAll()
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.hooks.Remove(element)
	}
}

func (l *hookList) runAll() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.hasRun = true; l.hooks.Len() > 0; {
		hook := l.hooks.Remove(l.hooks.Front()).(func())
		l.mutex.Unlock()
		hook()
		l.mutex.Lock()
	}
}
