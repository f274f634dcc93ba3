package ownership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// answerCallCount is the most store calls between a request and its answer: the reads of the request and the marker
	// in a poll that has missed it and in the next one, and the PUT of the answer.
	answerCallCount = 5
	// nodeCountMargin covers the nodes by which a poller's map can exceed the requester's count.
	nodeCountMargin = 10
	// maxStallCount bounds the restarts of one wait for an answer.
	maxStallCount = 3
)

var errRequestReplaced = errors.New("another init, recover or starting node has replaced " + takeoverRequestKey)

// storeRequest asks the pollers of a running cluster for an answer. Their silence counts only if the store has worked
// for the requester during the whole time that the slowest poller needs, at the latency that the requester measures.
type storeRequest struct {
	runtime sched.Runtime
	store   objstore.Store
	record  *clusterRecord
	// maxLatency is the duration of the slowest call that a poller would not have canceled.
	maxLatency time.Duration
}

// measureCall reports whether call has outlasted a poller's timeout.
func (r *storeRequest) measureCall(call func() error) (hasStalled bool, err error) {
	startTime := r.runtime.Elapsed()
	err = call()
	latency := r.runtime.Elapsed() - startTime
	if latency >= timeouts.OwnershipRead {
		return true, err
	}
	r.maxLatency = max(r.maxLatency, latency)
	return false, err
}

func (r *storeRequest) writeRecord(ctx context.Context) error {
	data := clustermap.EncodeRecord(r.record)
	_, err := r.measureCall(func() error { return r.store.Put(ctx, takeoverRequestKey, data) })
	if err != nil {
		return fmt.Errorf("write %s: %w", takeoverRequestKey, err)
	}
	return nil
}

// getAnswerTimeout returns the time in which every node of a cluster with nodeCount nodes reads the store and answers.
func (r *storeRequest) getAnswerTimeout(nodeCount int) time.Duration {
	skippedRoundCount := time.Duration(getRoundsPerPoll(nodeCount+nodeCountMargin) - 1)
	return timeouts.Takeover + skippedRoundCount*timeouts.StorePollInterval + answerCallCount*r.maxLatency
}

// exchangeRecords stores the request, and returns readAnswer after the answer timeout. It does not return at the first
// answer, because a later one would then outlive the caller's deletion of the key.
func (r *storeRequest) exchangeRecords(ctx context.Context, nodeCount int) (answer *clusterRecord, err error) {
	if err := r.writeRecord(ctx); err != nil {
		return nil, err
	}
	for startTime, stallCount := r.runtime.Elapsed(), 0; ; {
		remaining := startTime + r.getAnswerTimeout(nodeCount) - r.runtime.Elapsed()
		if remaining <= 0 {
			return r.readAnswer(ctx)
		}
		hasStalled, err := r.measureCall(func() error { return r.verifyRecord(ctx) })
		if err != nil {
			return nil, err
		}
		if hasStalled {
			if startTime, stallCount = r.runtime.Elapsed(), stallCount+1; stallCount == maxStallCount {
				return nil, fmt.Errorf("%d reads of %s took over %s, so a running node may be unable to answer",
					stallCount, takeoverRequestKey, timeouts.OwnershipRead)
			}
		}
		if err := sched.Sleep(ctx, r.runtime, min(remaining, timeouts.StorePollInterval/2)); err != nil {
			return nil, err
		}
	}
}

// readAnswer returns nil and no error if no node has answered, and the store still has the request.
func (r *storeRequest) readAnswer(ctx context.Context) (*clusterRecord, error) {
	answer, err := readClusterRecord(ctx, r.store, getAnswerKey(r.record.ClusterId))
	if err != nil {
		return nil, err
	}
	return answer, r.verifyRecord(ctx)
}

func (r *storeRequest) verifyRecord(ctx context.Context) error {
	stored, err := readClusterRecord(ctx, r.store, takeoverRequestKey)
	if err == nil && !proto.Equal(r.record, stored) {
		return errRequestReplaced
	}
	return err
}
