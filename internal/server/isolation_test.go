package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const rawRequestFormat = "POST /v1/%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n" +
	"Content-Length: %d\r\n\r\n%s"

func TestNewConnectionReplacesOnlyAnIdleOneOfAnyProtocol(t *testing.T) {
	pool, counters, logger := &connectionPool{limit: 3}, newMetrics(nil, nil), slog.New(slog.DiscardHandler)
	httpSet, grpcSet := pool.addSet(10, logger, counters, protocolHTTP), pool.addSet(10, logger, counters, protocolGRPC)
	connect := func(set *connectionSet, idleTime time.Duration) (*trackedConnection, net.Conn) {
		local, remote := net.Pipe()
		tracked := set.track(local)
		if tracked != nil {
			tracked.activityTime.Add(-int64(idleTime))
		}
		return tracked, remote
	}
	polling, _ := connect(httpSet, time.Hour)
	polling.requestCount.Add(1)
	_, idleClient := connect(httpSet, time.Minute)
	connect(httpSet, -time.Hour)
	if tracked, _ := connect(grpcSet, -time.Hour); tracked == nil {
		t.Fatal("a new connection was refused although another is idle")
	}
	_ = idleClient.SetDeadline(time.Now())
	if _, err := idleClient.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the idle connection got %v, expected EOF", err)
	}
	if tracked, _ := connect(grpcSet, 0); tracked != nil || pool.count != pool.limit {
		t.Errorf("the pool has %d connections; expected a refusal at %d active ones", pool.count, pool.limit)
	}
}

func TestIdleConnectionsDoNotLockOutNewClients(t *testing.T) {
	f := startFixture(t, Options{MaxConnections: 2, StallTimeout: time.Hour})
	for range 2 * framedConnectionFactor {
		f.openFramedStream("")
		dialRaw(t, f.httpURL, "")
		dialRaw(t, f.grpcAddress, "PRI")
	}
	time.Sleep(2 * minIdleTime)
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
	for name, startStalledTransfer := range map[string]func(*testing.T, *fixture) budget{
		"HTTP download": func(t *testing.T, f *fixture) budget {
			dialRaw(t, f.httpURL, fmt.Sprintf(rawRequestFormat, "read", len(readBody), readBody))
			return f.server.unaryResources.responses
		},
		"HTTP upload": func(t *testing.T, f *fixture) budget {
			dialRaw(t, f.httpURL, fmt.Sprintf(rawRequestFormat, "commit", 16<<20, make([]byte, 2*smallSizeLimit)))
			return f.server.unaryResources.requests
		},
		"framed download": func(t *testing.T, f *fixture) budget {
			sendRequests(t, f.openFramedStream(""), read)
			return f.server.streamResources.responses
		},
		"gRPC download": func(t *testing.T, f *fixture) budget {
			sendRequests(t, f.openStream(""), read, read, read, read)
			return f.server.streamResources.responses
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, Options{StallTimeout: time.Hour})
			f.backend.update(func() {
				f.backend.sessions["a"] = &pb.ReadResponse{Messages: [][]byte{make([]byte, 16<<20)}}
			})
			large := startStalledTransfer(t, f)[2]
			waitUntil(t, "the transfer holds memory", func() bool { return large.getHeldCost() > 0 })
			rest, _ := large.tryAcquire(admission.Key{Token: "other"}, 128<<20-1)
			defer rest.release()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err := large.acquire(ctx, admission.Request{Key: admission.Key{Token: "third"}, Cost: 1, Size: 1})
			requireNoError(t, err)
			if heldCost := large.getHeldCost(); heldCost != 128<<20 {
				t.Errorf("%d bytes are held, expected only those of the other tokens", heldCost)
			}
		})
	}
}
