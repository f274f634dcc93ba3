package sockets

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func newTestPool(t *testing.T, limit int) *Pool {
	pipeline := frontend.New(frontend.Options{
		Runtime: sched.NewSystemRuntime(), GetRoutes: func() *pb.Routes { return nil },
		Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() { pipeline.Close(context.Background()) })
	return NewPool(pipeline, limit, nil)
}

func TestNewConnectionReplacesOnlyAnIdleOneOfAnyProtocol(t *testing.T) {
	pool := newTestPool(t, 3)
	httpSet, grpcSet := pool.AddSet(report.ProtocolHTTP, 10), pool.AddSet(report.ProtocolGRPC, 10)
	connect := func(set *Set, idleTime time.Duration) (*Connection, net.Conn) {
		local, remote := net.Pipe()
		tracked := set.Track(local)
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
