package controller

import (
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

func TestConcurrentReadsOfIndexPagesAreBounded(t *testing.T) {
	var readCount atomic.Int64
	reader, tasks, released := &PeerReader{}, sched.NewGroup(sched.NewSystemRuntime(), 0), make(chan struct{})
	reader.readIndexPages = func(*formatpb.IndexFile, int64) ([]byte, error) {
		readCount.Add(1)
		<-released
		return nil, nil
	}
	for range 160 {
		content := &controllerpb.ControlMessage_ReadIndexPages{ReadIndexPages: &controllerpb.IndexPagesRequest{}}
		reader.handlePeerRead(t.Context(), tasks, &message{Content: content})
	}
	close(released)
	if err := tasks.Wait(); err != nil || readCount.Load() != 16 {
		t.Fatalf("%d reads have started, error %v; expected 16", readCount.Load(), err)
	}
}
