package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/devtools/bench/summary"
)

type fault struct {
	name string
	// inject returns when it has undone the fault.
	inject func(b *benchmark, ctx context.Context, nodeIndex int) error
	// With affectsAllNodes or an addedNodeCount, inject ignores nodeIndex.
	affectsAllNodes, needsNetwork bool
	addedNodeCount                int
}

// allFaults is also the default schedule.
var allFaults = []fault{
	{name: "kill", inject: (*benchmark).killNode},
	{name: "power-loss", inject: (*benchmark).cutPower, needsNetwork: true},
	{name: "pause", inject: (*benchmark).pauseNode},
	{name: "partition", inject: (*benchmark).partitionNode, needsNetwork: true},
	{name: "half-cpu", inject: (*benchmark).competeForCPUs},
	{name: "lost-disk", inject: (*benchmark).removeData},
	{name: "rolling-restart", inject: (*benchmark).restartAllNodes, affectsAllNodes: true},
	{name: "join", inject: (*benchmark).addNode, addedNodeCount: 1},
}

func getFaultNames() (names []string) {
	for _, fault := range allFaults {
		names = append(names, fault.name)
	}
	return names
}

// runSchedule injects the faults into the nodes in rotation, and returns those that it started. A fault
// is delayed until all nodes are ready, because the cluster tolerates only one at a time.
func (b *benchmark) runSchedule(ctx context.Context) (records []summary.Fault, err error) {
	ctx, cancel := context.WithDeadlineCause(ctx, b.origin.Add(b.options.getDuration()), errors.New("the load ended"))
	defer cancel()
	for index, fault := range b.options.schedule {
		sleepFor(ctx, time.Until(b.origin.Add(b.options.getFaultOffset(index))))
		if ctx.Err() != nil {
			return records, context.Cause(ctx)
		}
		nodeIndex := index % b.options.nodeCount
		record := summary.Fault{Name: fault.name, StartUnixSeconds: getUnixSeconds()}
		for candidate := range b.cluster.Nodes {
			if fault.affectsAllNodes || (candidate == nodeIndex && fault.addedNodeCount == 0) {
				record.NodeIndexes = append(record.NodeIndexes, candidate)
			}
		}
		log.Printf("second %.0f: %s %v", time.Since(b.origin).Seconds(), fault.name, record.NodeIndexes)
		err := fault.inject(b, ctx, nodeIndex)
		record.EndUnixSeconds = getUnixSeconds()
		records = append(records, record)
		if err == nil {
			err = b.cluster.WaitUntilReady(ctx)
		}
		if err != nil {
			return records, fmt.Errorf("the schedule stopped at %s: %w", fault.name, err)
		}
		log.Printf("second %.0f: all nodes are ready", time.Since(b.origin).Seconds())
	}
	return records, nil
}

func getUnixSeconds() float64 { return float64(time.Now().UnixMilli()) / 1000 }

// sleepFor returns early if ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (b *benchmark) killNode(ctx context.Context, nodeIndex int) error {
	b.cluster.Nodes[nodeIndex].Kill()
	sleepFor(ctx, b.options.faultTime)
	return b.cluster.Nodes[nodeIndex].Start()
}

// cutPower kills a node without closing its connections. Its unsynced writes survive in the page cache.
func (b *benchmark) cutPower(ctx context.Context, nodeIndex int) error {
	if err := b.network.DisconnectNode(nodeIndex); err != nil {
		return err
	}
	b.cluster.Nodes[nodeIndex].Kill()
	sleepFor(ctx, b.options.faultTime)
	if err := b.network.ConnectNode(nodeIndex); err != nil {
		return err
	}
	return b.cluster.Nodes[nodeIndex].Start()
}

func (b *benchmark) pauseNode(ctx context.Context, nodeIndex int) error {
	b.cluster.Nodes[nodeIndex].Pause()
	sleepFor(ctx, b.options.faultTime)
	b.cluster.Nodes[nodeIndex].Resume()
	return nil
}

// partitionNode separates a node from its peers, the clients and the store.
func (b *benchmark) partitionNode(ctx context.Context, nodeIndex int) error {
	if err := b.network.DisconnectNode(nodeIndex); err != nil {
		return err
	}
	sleepFor(ctx, b.options.faultTime)
	return b.network.ConnectNode(nodeIndex)
}

// competeForCPUs runs a busy loop on each CPU of a node, with the priority of one of its threads.
func (b *benchmark) competeForCPUs(ctx context.Context, nodeIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, b.options.faultTime)
	defer cancel()
	var loops errgroup.Group
	for _, cpu := range b.options.cpus.nodes[nodeIndex] {
		loops.Go(func() error {
			err := newPinnedCommand(ctx, []int{cpu}, "sh", "-c", "while :; do :; done").Run()
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("busy loop on CPU %d: %w", cpu, err)
		})
	}
	return loops.Wait()
}

func (b *benchmark) removeData(ctx context.Context, nodeIndex int) error {
	if err := b.cluster.Nodes[nodeIndex].RemoveData(); err != nil {
		return err
	}
	sleepFor(ctx, b.options.faultTime)
	return b.cluster.Nodes[nodeIndex].Start()
}

// restartAllNodes stops each node gracefully as soon as the previous one is ready.
func (b *benchmark) restartAllNodes(ctx context.Context, _ int) error {
	for _, node := range b.cluster.Nodes {
		if err := node.Stop(); err != nil {
			return err
		}
		if err := node.Start(); err != nil {
			return err
		}
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// addNode is never undone. The fault lasts for the usual time, in which the new node receives its load.
func (b *benchmark) addNode(ctx context.Context, _ int) error {
	endTime := time.Now().Add(b.options.faultTime)
	if _, err := b.cluster.AddNode(ctx); err != nil {
		return err
	}
	sleepFor(ctx, time.Until(endTime))
	return nil
}
