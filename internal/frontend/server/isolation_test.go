package server

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const rawRequestFormat = "POST /v1/%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n" +
	"Content-Length: %d\r\n\r\n%s"

func TestIdleConnectionsDoNotLockOutNewClients(t *testing.T) {
	f := startFixture(t, fixtureOptions{MaxConnections: 2, StallTimeout: time.Hour})
	for range 2 * framedConnectionFactor {
		f.openFramedStream("")
		dialRaw(t, f.httpURL, "")
		dialRaw(t, f.grpcAddress, "PRI")
	}
	time.Sleep(2 * timeouts.ReplaceableConnection)
	stream := f.openFramedStream("")
	sendRequests(t, stream, newCommit(0, "a"))
	receiveResponses(t, stream, 1)
	waitUntil(t, "HTTP and gRPC accept a connection", func() bool {
		response, httpError := f.httpClient.Get(f.httpURL + "/healthz")
		_, grpcError := pb.NewSessionsClient(f.dial("")).Stat(t.Context(), &pb.StatRequest{SessionId: "a"})
		return httpError == nil && response.Body.Close() == nil && grpcError == nil
	})
}

func TestStalledTransfersYieldTheirMemory(t *testing.T) {
	const readBody = `{"session_id":"a","encoding":"base64"}`
	read := &pb.Request{Read: &pb.ReadRequest{SessionId: "a"}}
	for name, startStalledTransfer := range map[string]func(*testing.T, *fixture) capacity.MemoryPools{
		"HTTP download": func(t *testing.T, f *fixture) capacity.MemoryPools {
			dialRaw(t, f.httpURL, fmt.Sprintf(rawRequestFormat, "read", len(readBody), readBody))
			return f.limiter.Entry.Responses
		},
		"HTTP upload": func(t *testing.T, f *fixture) capacity.MemoryPools {
			head := make([]byte, 2*capacity.SmallSizeLimit)
			dialRaw(t, f.httpURL, fmt.Sprintf(rawRequestFormat, "commit", 16<<20, head))
			return f.limiter.Entry.Requests
		},
		"framed download": func(t *testing.T, f *fixture) capacity.MemoryPools {
			sendRequests(t, f.openFramedStream(""), read)
			return f.limiter.Leader.Responses
		},
		"gRPC download": func(t *testing.T, f *fixture) capacity.MemoryPools {
			sendRequests(t, f.openStream(""), read, read, read, read)
			return f.limiter.Leader.Responses
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, fixtureOptions{StallTimeout: time.Hour})
			f.backend.update(func() {
				f.backend.sessions["a"] = &pb.ReadResponse{Messages: [][]byte{make([]byte, 16<<20)}}
			})
			large := startStalledTransfer(t, f)[2]
			waitUntil(t, "the transfer holds memory", func() bool { return large.GetHeldCost() > 0 })
			rest, _ := large.TryAcquire(admission.Key{Token: "other"}, 128<<20-1)
			defer rest.Release()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err := large.Acquire(ctx, admission.Request{Key: admission.Key{Token: "third"}, Cost: 1, Size: 1})
			requireNoError(t, err)
			if heldCost := large.GetHeldCost(); heldCost != 128<<20 {
				t.Errorf("%d bytes are held, expected only those of the other tokens", heldCost)
			}
		})
	}
}
