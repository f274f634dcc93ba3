// Package diagnostics serves the part of a debug bundle that one node contributes.
package diagnostics

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/frontend/report"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// MaxDuration bounds the time for which a call observes the node.
const MaxDuration = time.Minute

// Service implements pb.DiagnosticsServer. Its profiles have only code locations and counts, and no value in memory.
type Service struct {
	pb.UnimplementedDiagnosticsServer
	Reporter *report.Reporter
	// Gatherer may be nil.
	Gatherer prometheus.Gatherer
}

// Collect implements pb.DiagnosticsServer.
func (s *Service) Collect(ctx context.Context, request *pb.CollectRequest) (*pb.CollectResponse, error) {
	duration := time.Duration(request.DurationMs) * time.Millisecond
	if duration == 0 || duration > MaxDuration {
		return nil, status.Errorf(codes.InvalidArgument, "duration_ms is %d, expected 1 to %d",
			request.DurationMs, MaxDuration.Milliseconds())
	}
	sample, startTime := startTrafficSample(s.Reporter), time.Now()
	if sample == nil {
		return nil, status.Error(codes.Aborted, "another debug bundle is being collected on this node")
	}
	response := &pb.CollectResponse{Files: map[string][]byte{}}
	addFile := func(name string, writeContent func(io.Writer) error) {
		var content bytes.Buffer
		if err := writeContent(&content); err != nil {
			response.Errors = append(response.Errors, fmt.Sprintf("%s: %v", name, err))
		} else {
			response.Files[name] = content.Bytes()
		}
	}
	addFile("metrics-before.txt", s.writeMetrics)
	addFile("cpu.pprof", func(output io.Writer) error {
		err := pprof.StartCPUProfile(output) // It fails while /debug/pprof/profile is served.
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
		if err == nil {
			pprof.StopCPUProfile()
		}
		return err
	})
	s.Reporter.RemoveObserver()
	response.Sessions, response.Tokens = sample.listBusiest(time.Since(startTime))
	addFile("metrics.txt", s.writeMetrics)
	addFile("heap.pprof", func(output io.Writer) error { return pprof.Lookup("heap").WriteTo(output, 0) })
	// Level 2 would print the arguments of calls, and stop the process for longer.
	addFile("goroutines.txt", func(output io.Writer) error { return pprof.Lookup("goroutine").WriteTo(output, 1) })
	response.Files["log.jsonl"] = ProcessLog.getRecords()
	return response, nil
}

func (s *Service) writeMetrics(output io.Writer) error {
	if s.Gatherer == nil {
		return nil
	}
	families, err := s.Gatherer.Gather()
	for index := 0; index < len(families) && err == nil; index++ {
		_, err = expfmt.MetricFamilyToText(output, families[index])
	}
	return err
}
