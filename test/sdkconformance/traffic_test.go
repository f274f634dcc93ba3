package sdkconformance

import (
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
)

func (r *runner) waitForTraffic(attemptCount, watchCount int) {
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(time.Millisecond) {
		traffic := r.cluster.GetTraffic()
		if len(traffic.Attempts) >= attemptCount && traffic.WatchCount >= watchCount {
			return
		}
		if time.Now().After(deadline) {
			r.failStep("%d attempts and %d watches after %v", len(traffic.Attempts), traffic.WatchCount, stepTimeout)
		}
	}
}

func (r *runner) checkBounds(name string, actual int, expected bounds) {
	if expected != nil && (actual < expected[0] || actual > expected[1]) {
		r.failStep("%s = %d; expected %d to %d", name, actual, expected[0], expected[1])
	}
}

func (r *runner) checkTraffic(expected expectedTraffic, actual fakecluster.Traffic) {
	var nodes []int
	var sequences []uint64
	for _, attempt := range actual.Attempts {
		nodes, sequences = append(nodes, attempt.NodeIndex), append(sequences, attempt.Request.Commit.GetSequence())
	}
	if expected.Sequences != nil && !slices.Equal(sequences, expected.Sequences) {
		r.failStep("the attempts have the sequences %v; expected %v", sequences, expected.Sequences)
	}
	if expected.Nodes != nil && !slices.Equal(nodes, expected.Nodes) {
		r.failStep("the attempts went to the nodes %v; expected %v", nodes, expected.Nodes)
	}
	r.checkBounds("attempt_count", len(actual.Attempts), expected.AttemptCount)
	r.checkBounds("watch_count", actual.WatchCount, expected.WatchCount)
	r.checkBounds("ping_count", actual.PingCount, expected.PingCount)
	r.checkBounds("connection_count", actual.ConnectionCount, expected.ConnectionCount)
	if len(actual.Attempts) < len(expected.Attempts) {
		r.failStep("%d attempts; expected at least %d", len(actual.Attempts), len(expected.Attempts))
	}
	for index, fields := range expected.Attempts {
		request, prefix := actual.Attempts[index].Request, fmt.Sprintf("attempt %d: ", index)
		r.checkBounds(prefix+"timeout_ms", int(request.TimeoutMs), fields.TimeoutMs)
		r.checkBounds(prefix+"wait_ms", int(request.Read.GetWaitMs()), fields.WaitMs)
		r.checkBounds(prefix+"call_ms", int(request.Age.GetCallMs()), fields.CallMs)
		r.checkBounds(prefix+"connection_ms", int(request.Age.GetConnectionMs()), fields.ConnectionMs)
		delay := actual.Attempts[index].Time.Sub(actual.Attempts[max(index-1, 0)].Time)
		if delay < time.Duration(fields.MinDelayMs)*time.Millisecond {
			r.failStep("%sdelay = %v; expected at least %d ms", prefix, delay, fields.MinDelayMs)
		}
		var commitIDs []string
		for _, precedingIndex := range fields.Preceding {
			commitIDs = append(commitIDs, actual.Attempts[precedingIndex].Request.Commit.GetCommitId())
		}
		if fields.Preceding != nil && !slices.Equal(request.PrecedingCommitIds, commitIDs) {
			r.failStep("%spreceding_commit_ids = %q; expected %q", prefix, request.PrecedingCommitIds, commitIDs)
		}
	}
}
