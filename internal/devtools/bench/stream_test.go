package bench

import (
	"bufio"
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
)

// corruptingService changes what the watchers of another service receive.
type corruptingService struct {
	StreamService
	corruptPage func(firstIndex uint64, deltas [][]byte, deliver DeltaVisitor)
}

func (s corruptingService) WatchTurn(ctx context.Context, clientIndex int, id string, deliver DeltaVisitor) error {
	return s.StreamService.WatchTurn(ctx, clientIndex, id, func(firstIndex uint64, deltas [][]byte) {
		s.corruptPage(firstIndex, deltas, deliver)
	})
}

func runStreams(t *testing.T, corruptPage func(uint64, [][]byte, DeltaVisitor)) *Report {
	options := Options{Workload: "streams", Rate: 2000, SessionCount: 4, ClientCount: 2, Duration: time.Second / 2}
	options.Client.Endpoints = fakecluster.Start(t, 2).Addresses
	run, err := New(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer run.Close()
	if corruptPage != nil {
		run.streams.service = corruptingService{run.streams.service, corruptPage}
		run.options.Client.Timeout = time.Second
	}
	if err := errors.Join(run.Generate(t.Context()), run.VerifyReads(t.Context(), 1)); err != nil {
		t.Fatal(err)
	}
	return run.GetReport()
}

func TestStreamsPassOnCorrectCluster(t *testing.T) {
	t.Parallel()
	report := runStreams(t, nil)
	requireClean(t, report, "small_commit", "delivery", "open_turn", "close_turn")
	deltaCount, deliveryCount := report.AcknowledgedCount, report.Latencies["delivery"].Count
	if report.ReadVerification.MessageCount != deltaCount ||
		deliveryCount < deltaCount || deliveryCount > 3*deltaCount {
		t.Errorf("%d deltas had %d deliveries, and %+v were read", deltaCount, deliveryCount, report.ReadVerification)
	}
	if report.CommitsPerSecond == 0 || report.CommitsPerSecond > report.DeltasPerSecond {
		t.Errorf("%v deltas/s were in %v commits/s", report.DeltasPerSecond, report.CommitsPerSecond)
	}
}

func TestStreamsDetectWrongDeliveries(t *testing.T) {
	t.Parallel()
	for name, corruptPage := range map[string]func(uint64, [][]byte, DeltaVisitor){
		"gap": func(firstIndex uint64, deltas [][]byte, deliver DeltaVisitor) {
			if firstIndex > 0 {
				deliver(firstIndex, deltas)
			}
		},
		"duplicate": func(firstIndex uint64, deltas [][]byte, deliver DeltaVisitor) {
			deliver(firstIndex, deltas)
			deliver(firstIndex, deltas)
		},
		"content": func(firstIndex uint64, _ [][]byte, deliver DeltaVisitor) {
			deliver(firstIndex, [][]byte{[]byte(`"other"`)})
		},
		"silence": func(uint64, [][]byte, DeltaVisitor) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if report := runStreams(t, corruptPage); report.ViolationCount+report.ErrorCounts["not_delivered"] == 0 {
				t.Errorf("findings = %+v; expected a violation", report.Findings)
			}
		})
	}
}

func TestBrowserResumesAfterLastWholeEvent(t *testing.T) {
	const events = ":\nid: first\ndata: {\"messages\":[\"a\",\"b\"],\"first_index\":3}\n\nid: second\ndata: {\"mess"
	var cursor, received string
	err := readEvents(bufio.NewReader(strings.NewReader(events)), &cursor, func(firstIndex uint64, deltas [][]byte) {
		if firstIndex == 3 {
			received += string(deltas[0]) + string(deltas[1])
		}
	})
	if !errors.Is(err, io.EOF) || cursor != "first" || received != `"a""b"` {
		t.Errorf("error = %v, cursor = %q, received = %q", err, cursor, received)
	}
}
