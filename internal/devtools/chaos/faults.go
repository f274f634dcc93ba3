package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
)

// fault injects a fault, holds it for a while and removes it.
type fault func(*test, context.Context) error

const (
	minFaultDuration = time.Second
	maxFaultDuration = 4 * time.Second
	// The cluster grows by at most maxAddedNodeCount nodes, and splits up to maxPartitionsPerNode.
	maxAddedNodeCount    = 2
	maxPartitionsPerNode = 6
	// permanentNodeCount nodes are never decommissioned, so that an empty node always finds a seed.
	permanentNodeCount = 2
)

var faults = map[string]fault{
	"kill-one":          (*test).killNode,
	"kill-two":          (*test).killTwoNodes,
	"kill-all":          (*test).killAllNodes,
	"restart":           (*test).restartNode,
	"pause":             (*test).pauseNode,
	"partition":         func(t *test, ctx context.Context) error { return t.partitionNode(ctx, true, true) },
	"partition-one-way": (*test).partitionNodeOneWay,
	"slow-disk": func(t *test, ctx context.Context) error {
		return t.delaySyncs(ctx, 5+t.random.Int64N(100))
	},
	"stalled-disk": func(t *test, ctx context.Context) error {
		return t.delaySyncs(ctx, recoveryTimeout.Milliseconds())
	},
	"clock-jump":            (*test).jumpClock,
	"empty-disk":            (*test).emptyDisk,
	"rolled-back-disk":      (*test).rollBackDisk,
	"store-down":            withStoreFaults(setStoreDown, (*test).holdFault),
	"store-errors":          withStoreFaults(setStoreErrors, (*test).holdFault),
	"store-down-and-node":   withStoreFaults(setStoreDown, (*test).injectNodeFaults),
	"store-errors-and-node": withStoreFaults(setStoreErrors, (*test).injectNodeFaults),
	"split":                 (*test).splitPartition,
	"add-node":              (*test).addNode,
	"decommission":          (*test).decommissionNode,
}

// GetFaultNames returns the names of all faults.
func GetFaultNames() []string { return slices.Sorted(maps.Keys(faults)) }

func (t *test) drawNode() *devcluster.Node {
	node := t.nodes[t.random.IntN(len(t.nodes))]
	fmt.Fprintf(t.options.Log, "%22s%s (%s)\n", "", node.GRPCAddress, node.LogPath())
	return node
}

func (t *test) holdFault(ctx context.Context) error {
	return sleepFor(ctx, minFaultDuration+time.Duration(t.random.Int64N(int64(maxFaultDuration-minFaultDuration))))
}

// waitForRepair logs the reason of a long wait, which need not be a rebuild: a node that was slow twice, for example,
// stays in the status for a minute.
func (t *test) waitForRepair(ctx context.Context) error {
	const logInterval = 10 * time.Second
	done := make(chan error, 1)
	go func() { done <- devcluster.WaitUntilRepaired(ctx, t.nodes) }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(logInterval):
			if err := devcluster.CheckRepaired(ctx, t.nodes); err != nil {
				fmt.Fprintf(t.options.Log, "%22swaiting: %q\n", "", err)
			}
		}
	}
}

func (t *test) killNode(ctx context.Context) error {
	node := t.drawNode()
	node.Kill()
	return errors.Join(t.holdFault(ctx), node.Start())
}

// killTwoNodes takes the quorum from the partitions that the two share.
func (t *test) killTwoNodes(ctx context.Context) error {
	order := t.random.Perm(len(t.nodes))
	first, second := t.nodes[order[0]], t.nodes[order[1]]
	first.Kill()
	second.Kill()
	return errors.Join(t.holdFault(ctx), first.Start(), sleepFor(ctx, minFaultDuration), second.Start())
}

func (t *test) killAllNodes(context.Context) (err error) {
	t.cluster.KillNodes()
	for _, node := range t.nodes {
		err = errors.Join(err, node.Start())
	}
	return err
}

func (t *test) restartNode(context.Context) error {
	node := t.drawNode()
	return errors.Join(node.Stop(), node.Start())
}

func (t *test) pauseNode(ctx context.Context) error {
	node := t.drawNode()
	node.Pause()
	defer node.Resume()
	return t.holdFault(ctx)
}

// holdNodeFaults applies faults, holds them and clears them.
func (t *test) holdNodeFaults(ctx context.Context, faults map[*devcluster.Node]devcluster.Faults) (err error) {
	for node, nodeFaults := range faults {
		err = errors.Join(err, node.SetFaults(ctx, nodeFaults))
	}
	err = errors.Join(err, t.holdFault(ctx))
	for node := range faults {
		err = errors.Join(err, node.SetFaults(ctx, devcluster.Faults{}))
	}
	return err
}

// partitionNode blocks peer traffic of one node. Clients still reach it.
func (t *test) partitionNode(ctx context.Context, blocksOutgoing, blocksIncoming bool) error {
	isolated, faults := t.drawNode(), map[*devcluster.Node]devcluster.Faults{}
	for _, peer := range t.nodes {
		if peer != isolated && blocksOutgoing {
			faults[isolated] = devcluster.Faults{
				BlockedAddresses: append(faults[isolated].BlockedAddresses, peer.GRPCAddress),
			}
		}
		if peer != isolated && blocksIncoming {
			faults[peer] = devcluster.Faults{BlockedAddresses: []string{isolated.GRPCAddress}}
		}
	}
	return t.holdNodeFaults(ctx, faults)
}

func (t *test) partitionNodeOneWay(ctx context.Context) error {
	blocksOutgoing := t.random.IntN(2) == 0
	return t.partitionNode(ctx, blocksOutgoing, !blocksOutgoing)
}

func (t *test) delaySyncs(ctx context.Context, milliseconds int64) error {
	return t.holdNodeFaults(ctx, map[*devcluster.Node]devcluster.Faults{
		t.drawNode(): {SyncDelayMilliseconds: milliseconds},
	})
}

func (t *test) jumpClock(ctx context.Context) error {
	offsets := []time.Duration{10 * time.Second, time.Hour, 48 * time.Hour}
	offset := offsets[t.random.IntN(len(offsets))] * time.Duration(2*t.random.IntN(2)-1)
	return t.holdNodeFaults(ctx, map[*devcluster.Node]devcluster.Faults{
		t.drawNode(): {ClockOffsetMilliseconds: offset.Milliseconds()},
	})
}

// emptyDisk and rollBackDisk start from a repaired cluster and end with one, because the promises
// cover the loss of only one disk at a time.
func (t *test) emptyDisk(ctx context.Context) error {
	if err := t.waitForRepair(ctx); err != nil {
		return err
	}
	node := t.drawNode()
	if err := errors.Join(node.RemoveData(), node.Start()); err != nil {
		return err
	}
	return t.waitForRepair(ctx)
}

func (t *test) rollBackDisk(ctx context.Context) error {
	if err := t.waitForRepair(ctx); err != nil {
		return err
	}
	node := t.drawNode()
	copyDirectory := node.DataDirectory + ".old"
	if err := copyWhilePaused(node, copyDirectory); err != nil {
		return err
	}
	if err := errors.Join(t.holdFault(ctx), node.RemoveData(), os.Rename(copyDirectory, node.DataDirectory),
		node.Start()); err != nil {
		return err
	}
	return t.waitForRepair(ctx)
}

// copyWhilePaused starts again if a file disappears, because SIGSTOP takes effect after Pause returns.
func copyWhilePaused(node *devcluster.Node, destination string) (err error) {
	node.Pause()
	defer node.Resume()
	for range 10 {
		err = errors.Join(os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(node.DataDirectory)))
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// withStoreFaults returns a fault that runs inner while the store has the faults of update.
func withStoreFaults(update func(*fakestore.Faults), inner fault) fault {
	return func(t *test, ctx context.Context) error {
		store := t.cluster.Store
		return errors.Join(store.UpdateFaults(ctx, update), inner(t, ctx),
			store.UpdateFaults(ctx, func(faults *fakestore.Faults) { *faults = fakestore.DefaultFaults() }))
	}
}

func setStoreDown(faults *fakestore.Faults) { faults.Down = true }

func setStoreErrors(faults *fakestore.Faults) {
	faults.FailureRate, faults.HangRate, faults.LostResponseRate = 0.2, 0.03, 0.1
	faults.LatePutRate, faults.TruncatedGetRate, faults.DeleteKeyFailureRate = 0.2, 0.1, 0.3
}

// injectNodeFaults changes leaders in the middle of a store fault, while their uploads are incomplete.
func (t *test) injectNodeFaults(ctx context.Context) error {
	choices := []fault{(*test).killNode, (*test).killAllNodes, (*test).pauseNode, (*test).partitionNodeOneWay}
	return errors.Join(sleepFor(ctx, minFaultDuration), choices[t.random.IntN(len(choices))](t, ctx),
		sleepFor(ctx, minFaultDuration))
}

// runAdminCommand runs a subcommand against the nodes that are never decommissioned.
func (t *test) runAdminCommand(ctx context.Context, arguments ...string) error {
	_, err := t.cluster.RunCommand(ctx,
		append(arguments, "--endpoints", t.nodes[t.random.IntN(permanentNodeCount)].GRPCAddress)...)
	return err
}

func (t *test) splitPartition(ctx context.Context) error {
	status, err := t.nodes[0].GetStatus(ctx)
	if err != nil || len(status.Partitions) >= maxPartitionsPerNode*len(t.nodes) {
		return err
	}
	return t.runAdminCommand(ctx, "split", "--session", t.contended.drawSessionID(t.random))
}

// addNode does not wait for the rebalancing, so that it races with the next faults.
func (t *test) addNode(ctx context.Context) error {
	if len(t.nodes) >= t.options.NodeCount+maxAddedNodeCount {
		return t.decommissionNode(ctx)
	}
	node, err := t.cluster.AddNode(ctx)
	if err == nil {
		t.nodes = append(t.nodes, node)
	}
	return err
}

func (t *test) decommissionNode(ctx context.Context) error {
	if len(t.nodes) == devcluster.MinNodeCount {
		if err := t.addNode(ctx); err != nil {
			return err
		}
	}
	index := permanentNodeCount + t.random.IntN(len(t.nodes)-permanentNodeCount)
	node := t.nodes[index]
	if err := t.runAdminCommand(ctx, "decommission", node.GRPCAddress); err != nil {
		return err
	}
	t.nodes = slices.Delete(t.nodes, index, index+1)
	return node.RemoveData()
}
