//go:build !race

// The race detector multiplies the memory of a node, so the cap of this test does not apply to it.

package e2e

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var completesRequests = flag.Bool("complete-requests", false, "wait for every request of the memory cap tests")

const nodeMemoryCap = 1536 << 20

// requestFunction sends one request to a session. index selects the node or the client.
type requestFunction func(ctx context.Context, index int, sessionID string) error

func TestConcurrentLargeReadsStayWithinTheMemoryCap(t *testing.T) {
	for _, c := range []struct {
		name, routing string
		factor        int
		connect       func(*fixture) requestFunction
	}{
		{"SDK", "direct", 10, connectSDKReaders},
		{"gateway", "gateway", 1, connectSDKReaders},
		{"gRPC", "direct", 1, connectGRPCReaders},
		{"HTTP", "direct", 1, connectHTTPReaders},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := startCluster(t, devcluster.Options{NodeArguments: []string{"--client-routing=" + c.routing}})
			content := make([]byte, 16_000_000)
			rand.Read(content)
			for index := range 40 {
				f.commitMessages("flushed", string(content[index*100_000:][:100_000]))
			}
			f.flushAll()
			read := c.connect(f)
			f.commitMessages("large", string(content))
			f.sendConcurrently(read, "large", 1000*c.factor)
			f.sendConcurrently(read, "flushed", 3000*c.factor)
		})
	}
}

func TestConcurrentLargeCommitsStayWithinTheMemoryCap(t *testing.T) {
	f := startCluster(t, devcluster.Options{})
	body := `{"session_id":"large","messages":["` + strings.Repeat("a", 16_000_000) + `"]}`
	f.sendConcurrently(func(ctx context.Context, index int, _ string) error {
		return f.postWithTimeout(ctx, index, "commit", body)
	}, "large", 1000)
}

// sendConcurrently cancels the requests once 50 have succeeded, because all of them would transfer up to 160 GB.
func (f *fixture) sendConcurrently(send requestFunction, sessionID string, count int) {
	ctx, cancel := context.WithCancel(f.ctx)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	var successCount atomic.Int64
	var failure atomic.Pointer[error]
	for index := range count {
		senders.Go(func() {
			if err := send(ctx, index, sessionID); err != nil {
				failure.Store(&err)
				return
			}
			successCount.Add(1)
		})
	}
	expectedCount := 50
	if *completesRequests {
		expectedCount = count
	}
	var peakSize uint64
	waitUntil(f.ctx, f.t, func() error {
		peakSize = f.getPeakNodeMemory()
		if peakSize > nodeMemoryCap {
			f.KillNodes()
			f.t.Fatalf("a node has %d MiB during %d requests to %q, expected at most %d",
				peakSize>>20, count, sessionID,
				nodeMemoryCap>>20)
		}
		if err := failure.Load(); err != nil {
			f.t.Fatal(*err)
		}
		if actualCount := successCount.Load(); actualCount < int64(expectedCount) {
			return fmt.Errorf("%d requests have succeeded, expected %d", actualCount, expectedCount)
		}
		return nil
	})
	f.t.Logf("%d requests to %q: at most %d MiB per node", count, sessionID, peakSize>>20)
}

func (f *fixture) getPeakNodeMemory() (size uint64) {
	for _, node := range f.Nodes {
		process, err := procfs.NewProc(node.PID())
		requireNoError(f.t, err)
		status, err := process.NewStatus()
		requireNoError(f.t, err)
		size = max(size, status.VmHWM)
	}
	return size
}

func connectSDKReaders(f *fixture) requestFunction {
	var clients []*client.Client
	for range 10 {
		connected, err := client.New(client.Options{Endpoints: f.GetEndpoints()})
		requireNoError(f.t, err)
		f.t.Cleanup(func() { connected.Close() })
		clients = append(clients, connected)
	}
	return func(ctx context.Context, index int, sessionID string) error {
		_, err := clients[index%len(clients)].Read(ctx, &client.ReadRequest{SessionId: sessionID})
		return err
	}
}

func connectGRPCReaders(f *fixture) requestFunction {
	var clients []pb.SessionsClient
	for _, address := range f.GetEndpoints() {
		connection, err := grpcwire.Dial(address, nil, "")
		requireNoError(f.t, err)
		f.t.Cleanup(func() { connection.Close() })
		clients = append(clients, pb.NewSessionsClient(connection))
	}
	return func(ctx context.Context, index int, sessionID string) error {
		_, err := clients[index%len(clients)].Read(ctx, &pb.ReadRequest{SessionId: sessionID})
		return err
	}
}

func connectHTTPReaders(f *fixture) requestFunction {
	return func(ctx context.Context, index int, sessionID string) error {
		return f.postWithTimeout(ctx, index, "read", fmt.Sprintf(`{"session_id":%q,"encoding":"base64"}`, sessionID))
	}
}

func (f *fixture) postWithTimeout(ctx context.Context, index int, operation, body string) error {
	url := "http://" + f.Nodes[index%len(f.Nodes)].HTTPAddress + "/v1/" + operation
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Qcommit-Timeout-Ms", fmt.Sprint(testTimeout.Milliseconds()))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s: %s", response.Status, message)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
