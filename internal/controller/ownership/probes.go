package ownership

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// maxNamedAddressCount bounds the length of an error.
	maxNamedAddressCount = 5
)

// nodeState is what a takeover finds at the address of a previous cluster's node.
type nodeState int

const (
	// nodeSilent can be destroyed, paused, or running behind a network partition.
	nodeSilent nodeState = iota
	// nodeStopped means that the host refuses the connection, or that a node outside the cluster answers.
	nodeStopped
	nodeRunning
	// nodeOnOtherStore runs on the bucket of which this store is a copy.
	nodeOnOtherStore
	// nodeOnUnknownStore cannot read its store, whose location differs but may name the same bucket.
	nodeOnUnknownStore
)

// probeResults holds the addresses of a cluster by their state.
type probeResults map[nodeState][]string

func (s probeResults) describeAddresses(state nodeState) string {
	addresses := s[state]
	if extraCount := len(addresses) - maxNamedAddressCount; extraCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(addresses[:maxNamedAddressCount], ", "), extraCount)
	}
	return strings.Join(addresses, ", ")
}

// probeCluster probes all addresses of cluster. probeKey exists only in this node's store. Nodes of
// every release answer these probes.
func (m *Monitor) probeCluster(ctx context.Context, cluster *clusterRecord, probeKey string) probeResults {
	states := make([]nodeState, len(cluster.Addresses))
	_ = sched.RunConcurrently(m.runtime, 0, len(states), func(index int) error {
		states[index] = m.probeNodeState(ctx, cluster.Addresses[index], cluster.ClusterId, probeKey)
		return nil
	})
	result := probeResults{}
	for index, state := range states {
		result[state] = append(result[state], cluster.Addresses[index])
	}
	return result
}

// waitForRefusal finds the intervals between the starts of a fenced node that its supervisor restarts.
func (m *Monitor) waitForRefusal(ctx context.Context, address string) bool {
	runtime := m.runtime
	for deadline := runtime.Elapsed() + timeouts.TakeoverProbe; !m.options.RefusesConnection(ctx, address); {
		if runtime.Elapsed() > deadline || sched.Sleep(ctx, runtime, timeouts.RefusalPollInterval) != nil {
			return false
		}
	}
	return true
}

func (m *Monitor) probeNodeState(ctx context.Context, address string, clusterID uint64, probeKey string) nodeState {
	if m.options.RefusesConnection(ctx, address) {
		return nodeStopped
	}
	_, storeError := m.endpoint.Call(ctx, address, channel.NewProbe(0, probeKey), timeouts.TakeoverProbe)
	response, err := m.endpoint.Call(ctx, address, channel.NewProbe(0, ""), timeouts.TakeoverProbe)
	switch {
	case err != nil && m.waitForRefusal(ctx, address):
		return nodeStopped
	case err != nil:
		return nodeSilent
	case response.ClusterId == 0 && errors.Is(storeError, sched.ErrTimeout):
		return nodeSilent // It may be joining the cluster.
	case response.ClusterId != clusterID:
		return nodeStopped
	case isProbeKeyMissing(storeError):
		return nodeOnOtherStore
	case storeError != nil && response.StoreLocation != m.guard.options.StoreLocation:
		return nodeOnUnknownStore
	}
	return nodeRunning
}
