package sdkconformance

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (r *runner) applyWrite(write appliedWrite) {
	commit := &pb.CommitRequest{
		SessionId: cmp.Or(write.Session, "s"), TruncateFrom: write.TruncateFrom, Close: write.Close,
	}
	for _, message := range write.Messages {
		commit.Messages = append(commit.Messages, []byte(message))
	}
	if write.Metadata != nil {
		commit.Metadata = []byte(*write.Metadata)
	}
	request := &pb.Request{Commit: commit}
	if write.Delete {
		request = &pb.Request{Delete: &pb.DeleteRequest{SessionId: commit.SessionId}}
	}
	if err := r.cluster.ApplyWrite(request).Error; err != nil {
		r.failStep("the write has failed with %v", err)
	}
}

func (r *runner) waitForSubscriptions(expected []int) {
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(time.Millisecond) {
		var actual []int
		for nodeIndex := range expected {
			actual = append(actual, r.cluster.GetSubscriptionCount(nodeIndex))
		}
		if slices.Equal(actual, expected) {
			return
		}
		if time.Now().After(deadline) {
			r.failStep("the nodes have %v subscriptions after %v; expected %v", actual, stepTimeout, expected)
		}
	}
}
