package frontend

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/router"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// runOverload offers about three times the capacity, from streams and calls.
func runOverload(f *fixture) {
	const commitCount, timeout = 300, 400 * time.Millisecond
	principal, _ := f.pipeline.Options.Security.Authenticate(security.Credential{})
	clients, successCount, refusalCount := sched.NewGroup(f.process, 0), 0, 0
	countResult := func(err *pb.Error) {
		if err == nil {
			successCount++
		} else if report.IsOverload(err) {
			refusalCount++
		}
	}
	executeCall := func() error {
		ctx, cancel := sched.WithTimeout(context.Background(), f.process, timeout/4)
		defer cancel()
		call := f.pipeline.StartCall(report.ProtocolHTTP, new(testConnection), principal)
		defer call.Close()
		_, err := call.Execute(ctx, newCommit(0, 0).Commit)
		countResult(backend.ConvertError(err))
		return ctx.Err()
	}
	for range 3 {
		clients.Go(func() error {
			stream := f.openStream()
			for id := range uint64(commitCount) {
				f.sendRequests(stream, newCommit(id, uint32(timeout.Milliseconds())))
				clients.Go(executeCall)
				f.sleep(time.Duration(f.process.Uint64()%6) * time.Millisecond)
			}
			responses, lastVersion := f.receiveResponses(stream, commitCount), uint64(0)
			slices.SortFunc(responses, func(a, b *pb.Response) int { return cmp.Compare(a.Id, b.Id) })
			for id, response := range responses {
				countResult(response.Error)
				if response.Id != uint64(id) || response.Commit != nil && response.Commit.Version < lastVersion {
					return fmt.Errorf("request %d got %v after version %d", id, response, lastVersion)
				}
				lastVersion = max(lastVersion, response.Commit.GetVersion())
			}
			return nil
		})
	}
	if err := clients.Wait(); err != nil {
		f.t.Error(err)
	}
	if successCount != len(f.writes) || refusalCount == 0 || successCount+refusalCount != 6*commitCount {
		f.t.Errorf("%d writes were submitted, %d succeeded and %d were refused; expected refusals without an effect",
			len(f.writes), successCount, refusalCount)
	}
	for _, pool := range f.pipeline.Limiter.GetPools() {
		if cost := pool.GetHeldCost(); cost != 0 {
			f.t.Errorf("%d units are still held in the pool with the refusal %q", cost, pool.Refusal.Message)
		}
	}
}

func TestOverloadKeepsOrderReleasesCapacityAndReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		if first, second := runPipeline(t, seed, runOverload), runPipeline(t, seed, runOverload); first != second {
			t.Errorf("two runs of seed %d have different traces", seed)
		}
	}
}

func TestForwardingIsNotLimitedByTheDefaultsOfTheSDK(t *testing.T) {
	options := Options{
		Runtime: sched.NewSystemRuntime(), Transport: new(fixture),
		GetRoutes: func() *pb.Routes { return new(pb.Routes) },
	}
	pipeline := New(options)
	defer pipeline.Close(t.Context())
	for index := range router.DefaultMaxInFlightCount {
		request := &pb.CommitRequest{SessionId: strconv.Itoa(index), Messages: [][]byte{{0}}}
		pipeline.routers.entry.CommitAsync(t.Context(), request, func(*pb.CommitResponse, error) {})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := pipeline.routers.entry.Delete(ctx, &pb.DeleteRequest{SessionId: "a"})
	if err == nil || strings.Contains(err.Error(), "MaxInFlightCount") {
		t.Errorf("got error %v, expected a timeout without routes", err)
	}
}

// After a split the session is in another group of the queue, which has free capacity.
func TestWriteDoesNotOvertakeWaitingWriteAfterSplit(t *testing.T) {
	const commitCount = 20
	runPipeline(t, 1, func(f *fixture) {
		stream := f.openStream()
		for id := range uint64(commitCount) {
			if id == commitCount-1 {
				f.routes = &pb.Routes{Routes: []*pb.Route{{}, {FirstHash: 1, LastHash: math.MaxUint64}}}
			}
			f.sendRequests(stream, newCommit(id, 60_000))
		}
		for _, response := range f.receiveResponses(stream, commitCount) {
			if response.Commit.GetVersion() != response.Id+1 {
				t.Errorf("response = %v; expected version %d", response, response.Id+1)
			}
		}
	})
}
