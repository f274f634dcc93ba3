package audit

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
)

// sequenceLength exceeds the number of preceding commit IDs that one request can name.
const sequenceLength = 100

// writeSequence pipelines commits to a new session for about half a second, so that faults interrupt them.
// Each has one message, which starts with the index of its call.
func (r *recorder) writeSequence() {
	sdk, sessionID := r.clients[rand.IntN(len(r.clients))], "order/"+cryptorand.Text()
	callerIDShare := []float64{0, 0.5, 1}[rand.IntN(3)]
	results := make([]error, sequenceLength)
	var calls sync.WaitGroup
	for index := range results {
		message, timeout := make([]byte, 100), largeRequestTimeout
		commit := &client.CommitRequest{SessionId: sessionID}
		switch rand.IntN(50) {
		case 0:
			message = make([]byte, 200<<10)
		case 1:
			commit.ExpectedVersion = new(uint64(1 << 50))
		case 2:
			timeout = rand.N(200 * time.Millisecond)
		}
		if rand.Float64() < callerIDShare {
			commit.CommitId = cryptorand.Text()
		}
		_, _ = cryptorand.Read(message)
		message[0] = byte(index)
		commit.Messages = [][]byte{message}
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		calls.Add(1)
		sdk.CommitAsync(ctx, commit, func(_ *client.CommitResponse, err error) {
			cancel()
			results[index] = err
			calls.Done()
		})
		time.Sleep(rand.N(2 * requestInterval))
	}
	calls.Wait()
	var storedIndexes []int
	for page, err := range sdk.ReadPages(context.Background(), &client.ReadRequest{SessionId: sessionID}) {
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrStoreUnavailable) {
			return
		}
		for _, message := range page.GetMessages() {
			storedIndexes = append(storedIndexes, int(message[0]))
		}
	}
	if err := checkSequence(results, storedIndexes); err != nil {
		r.cluster.t.Errorf("S21: session %s: %v", sessionID, err)
	}
	r.sequenceCount.Add(1)
}

// checkSequence requires exactly the successful calls in their order, apart from those with an unknown outcome.
func checkSequence(results []error, storedIndexes []int) error {
	var expected []int
	actual := slices.Clone(storedIndexes)
	for index, err := range results {
		if err == nil {
			expected = append(expected, index)
		} else if position := slices.Index(actual, index); position >= 0 && errors.Is(err, client.ErrOutcomeUnknown) {
			actual = slices.Delete(actual, position, position+1)
		}
	}
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("the stored calls are %v, and the results %v", storedIndexes, results)
	}
	return nil
}

func TestSequenceCheckReportsEachMutation(t *testing.T) {
	results := []error{nil, client.ErrOutcomeUnknown, client.ErrUnavailable, nil}
	for _, valid := range [][]int{{0, 3}, {0, 1, 3}, {0, 3, 1}} {
		requireNoError(t, checkSequence(results, valid))
	}
	for _, invalid := range [][]int{{3, 0}, {0}, {0, 2, 3}, {0, 3, 3}, {0, 1, 1, 3}} {
		if checkSequence(results, invalid) == nil {
			t.Errorf("the stored calls %v are not reported", invalid)
		}
	}
}
