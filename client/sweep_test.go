package client

import (
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestSlowLeaderIsNotProbedForEveryCommit(t *testing.T) {
	const commitCount = 10
	cluster, c := startClient(t, 1, Options{})
	mustCommit(t, c, newCommit("s"))
	var probeCount atomic.Int64
	cluster.SetInterceptor(func(nodeIndex int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		if request.Commit != nil {
			time.Sleep(250 * time.Millisecond)
		} else if nodeIndex == 0 {
			probeCount.Add(1)
		}
		return execute()
	})
	for range commitCount {
		mustCommit(t, c, newCommit("s"))
	}
	if probeCount.Load() > commitCount/2 {
		t.Fatalf("the leader received %d probes during %d commits", probeCount.Load(), commitCount)
	}
}
