package server

import pb "github.com/qcommit/qcommit/proto/qcommitv1"

// A client's retry budget follows its requests to all nodes, and can be spent on one. So the retry hint
// grows by retryHintStepMs with each node above smallClusterNodeCount (journal/gateways.md).
const (
	smallClusterNodeCount = 5
	retryHintStepMs       = 5
	maxRetryHintMs        = 1000
)

// scaleRetryHint returns errOverloaded with the hint for a cluster of nodeCount nodes.
func scaleRetryHint(nodeCount int) *pb.Error {
	err := errOverloaded.CloneVT()
	increase := uint32(retryHintStepMs * max(nodeCount-smallClusterNodeCount, 0))
	err.RetryAfterMs = min(err.RetryAfterMs+increase, maxRetryHintMs)
	return err
}
