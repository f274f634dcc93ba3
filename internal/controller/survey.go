package controller

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// surveyTimeout is how long a node of a previous cluster gets to answer one probe.
	surveyTimeout = 2 * time.Second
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

// survey holds the addresses of a cluster by their state.
type survey map[nodeState][]string

func (s survey) describeAddresses(state nodeState) string {
	addresses := s[state]
	if extraCount := len(addresses) - maxNamedAddressCount; extraCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(addresses[:maxNamedAddressCount], ", "), extraCount)
	}
	return strings.Join(addresses, ", ")
}

// surveyCluster probes all addresses of cluster. probeKey exists only in this node's store. Nodes of
// every release answer these probes.
func (a *Agent) surveyCluster(ctx context.Context, cluster *clusterRecord, probeKey string) survey {
	states := make([]nodeState, len(cluster.Addresses))
	_ = runConcurrently(a.options.Runtime, 0, len(states), func(index int) error {
		states[index] = a.surveyNode(ctx, cluster.Addresses[index], cluster.ClusterId, probeKey)
		return nil
	})
	result := survey{}
	for index, state := range states {
		result[state] = append(result[state], cluster.Addresses[index])
	}
	return result
}

// waitForRefusal finds the intervals between the starts of a fenced node that its supervisor restarts.
func (a *Agent) waitForRefusal(ctx context.Context, address string) bool {
	runtime := a.options.Runtime
	for deadline := runtime.Elapsed() + surveyTimeout; !a.options.RefusesConnection(ctx, address); {
		if runtime.Elapsed() > deadline || sched.Sleep(ctx, runtime, joinPollInterval) != nil {
			return false
		}
	}
	return true
}

func (a *Agent) surveyNode(ctx context.Context, address string, clusterID uint64, probeKey string) nodeState {
	if a.options.RefusesConnection(ctx, address) {
		return nodeStopped
	}
	_, storeError := a.endpoint.call(ctx, address, newProbe(0, probeKey), surveyTimeout)
	response, err := a.endpoint.call(ctx, address, newProbe(0, ""), surveyTimeout)
	switch {
	case err != nil && a.waitForRefusal(ctx, address):
		return nodeStopped
	case err != nil:
		return nodeSilent
	case response.ClusterId == 0 && errors.Is(storeError, sched.ErrTimeout):
		return nodeSilent // It may be joining the cluster.
	case response.ClusterId != clusterID:
		return nodeStopped
	case isProbeKeyMissing(storeError):
		return nodeOnOtherStore
	case storeError != nil && response.StoreLocation != a.options.Guard.options.StoreLocation:
		return nodeOnUnknownStore
	}
	return nodeRunning
}
