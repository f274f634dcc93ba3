package devcluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"
)

// Node is one `qcommit node` process.
type Node struct {
	Process
	NodeAddresses
	DataDirectory string
}

// Faults is the set of faults of a node that runs with --test-faults.
type Faults struct {
	// BlockedAddresses are the peers to which the node sends nothing.
	BlockedAddresses        []string `json:"blocked_addresses"`
	SyncDelayMilliseconds   int64    `json:"sync_delay_ms"`
	ClockOffsetMilliseconds int64    `json:"clock_offset_ms"`
	// HidesCPUUsage makes the node's utilization that of its event loops, whatever else runs on its processors.
	HidesCPUUsage bool `json:"hides_cpu_usage,omitempty"`
}

// SetFaults replaces all faults of the node.
func (n *Node) SetFaults(ctx context.Context, faults Faults) error {
	return n.access.callHTTP(ctx, http.MethodPost, n.access.formatURL(n.HTTPAddress, "/debug/faults"), faults)
}

// WaitUntilReady waits until /readyz succeeds.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return n.waitForURL(ctx, n.access.formatURL(n.HTTPAddress, "/readyz"))
}

// RemoveData kills the node and removes its data directory.
func (n *Node) RemoveData() error {
	n.Kill()
	return os.RemoveAll(n.DataDirectory)
}

// waitForURL polls url until it returns success, the process exits or ctx ends.
func (p *Process) waitForURL(ctx context.Context, url string) error {
	for interval := 10 * time.Millisecond; ; interval = min(interval*5/4, 250*time.Millisecond) {
		err := p.access.callHTTP(ctx, http.MethodGet, url, nil)
		if exitError := p.GetExitError(); exitError != nil || err == nil {
			return exitError
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for %s (log %s): %w; last attempt: %w", p.name, p.logPath, context.Cause(ctx), err)
		case <-time.After(interval):
		}
	}
}
