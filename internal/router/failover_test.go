package router

import (
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestPartitionOfNodeKeepsNoTextOfAResponse(t *testing.T) {
	r := New(Options{
		Runtime: sched.NewSystemRuntime(), IgnoresCredits: true, GetRoutes: func() *pb.Routes { return nil },
	})
	defer r.Close()
	d := r.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.applyRoutesLocked(&pb.Route{LastHash: 1, Addresses: []string{"a:1", "b:1", "c:1"}})
	failed := &call{attempt: attempt{stream: &stream{streamKey: streamKey{address: "a:1"}}, isSent: true}}
	reason := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, `retry with commit_id "secret"`)
	reason.Route = &pb.Route{LeaderAddress: "c:1"}
	d.failOverLocked(failed, reason)
	target := d.partitions.findPartition(0)
	if text := target.lastError.Error(); strings.Contains(text, "secret") || target.leader != "c:1" {
		t.Errorf("other calls get the error %q and the leader %s; expected no commit ID, and c:1", text, target.leader)
	}
}
