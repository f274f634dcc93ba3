package portshare

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
)

func TestListenerGrowsDescriptorTableWithoutConnections(t *testing.T) {
	source, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	NewListener(source).Run(ctx, 'x', nil, slog.New(slog.DiscardHandler))

	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	_, field, _ := strings.Cut(string(status), "FDSize:")
	var tableLength int
	if _, err := fmt.Sscan(field, &tableLength); err != nil {
		t.Fatal(err)
	}
	if expected := min(initialTableLength, getDescriptorLimit()); tableLength < expected {
		t.Fatalf("the descriptor table has %d elements, expected at least %d", tableLength, expected)
	}
}
