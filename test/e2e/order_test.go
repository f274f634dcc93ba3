package e2e

import (
	"crypto/rand"
	"fmt"
	"sync"
	"testing"

	"github.com/qcommit/qcommit/client"
)

// The commits exceed the buffer several times, and a small one fits where a larger one was refused.
func TestWritesKeepCallOrderThroughBackpressure(t *testing.T) {
	for _, routing := range []string{"direct", "gateway"} {
		t.Run(routing, func(t *testing.T) { checkCallOrder(t, routing) })
	}
}

func checkCallOrder(t *testing.T, routing string) {
	const sessionCount, commitCount = 8, 60
	f := startFixture(t, "--buffer-limit", "2MiB", "--client-routing", routing)
	var callbacks sync.WaitGroup
	for index := range sessionCount * commitCount {
		message := make([]byte, 1+index*7919%30_000)
		rand.Read(message)
		request := &client.CommitRequest{SessionId: fmt.Sprint(index % sessionCount), Messages: [][]byte{message}}
		callbacks.Add(1)
		f.client.CommitAsync(f.ctx, request, func(response *client.CommitResponse, err error) {
			defer callbacks.Done()
			if expected := uint64(index / sessionCount); err != nil || response.FirstIndex != expected {
				t.Errorf("commit %d of session %s = %v, %v", expected, request.SessionId, response, err)
			}
		})
	}
	_, err := f.client.Delete(f.ctx, &client.DeleteRequest{SessionId: "0"})
	callbacks.Wait()
	requireNoError(t, err)
	f.requireMissing("0")
}
