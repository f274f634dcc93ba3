package controller

import (
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

func TestConcurrentReadsOfIndexPagesAreBounded(t *testing.T) {
	var readCount atomic.Int64
	agent, tasks, released := &Agent{}, sched.NewGroup(sched.NewSystemRuntime(), 0), make(chan struct{})
	agent.options.ReadIndexPages = func(*formatpb.IndexFile, int64) ([]byte, error) {
		readCount.Add(1)
		<-released
		return nil, nil
	}
	for range 160 {
		agent.handleIndexPagesRequest(tasks, &message{})
	}
	close(released)
	if err := tasks.Wait(); err != nil || readCount.Load() != 16 {
		t.Fatalf("%d reads have started, error %v; expected 16", readCount.Load(), err)
	}
}
