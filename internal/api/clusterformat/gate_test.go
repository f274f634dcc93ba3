package clusterformat

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestPeerBelowActiveVersionIsRefusedWithTheRemedy(t *testing.T) {
	for _, test := range []struct {
		active, announced Version
		expected          string
	}{
		{0, 0, "upgrade every node to 0.4.0 first"},
		{3, 3, "upgrade every node to 0.4.0 first"},
		{Oldest, Oldest, "<nil>"},
		{Newest, Oldest, "supports format version 4 and the cluster is finalized at version 5"},
		{Newest, Newest, "<nil>"},
		{Newest, Newest + 1, "<nil>"},
	} {
		gate := NewGate(Newest, func() time.Duration { return 0 }, slog.New(slog.DiscardHandler))
		gate.RaiseVersions(0, test.active)
		gate.RaiseVersions(0, 0)
		if actual := fmt.Sprint(gate.AdmitPeer("a:1", test.announced)); !strings.Contains(actual, test.expected) {
			t.Errorf("%+v: the result is %q", test, actual)
		}
	}
}

func TestRefusalsAreBoundedLoggedOnceAndExpire(t *testing.T) {
	var now time.Duration
	var output strings.Builder
	gate := NewGate(Newest, func() time.Duration { return now }, slog.New(slog.NewTextHandler(&output, nil)))
	for index := range 1000 {
		_ = gate.AdmitPeer(fmt.Sprint("node", index%100), 3)
	}
	refusalCount, lineCount := len(gate.ListRefusals()), strings.Count(output.String(), "\n")
	if refusalCount != maxRefusalCount || lineCount != maxRefusalCount {
		t.Errorf("%d refusals and %d log lines, expected %d of each", refusalCount, lineCount, maxRefusalCount)
	}
	now = timeouts.PeerRefusalExpiry
	if refusals := gate.ListRefusals(); len(refusals) != 0 {
		t.Errorf("%d refusals remain after their expiry", len(refusals))
	}
}
