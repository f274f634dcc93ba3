package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const operatorInterval = 2 * time.Second

// startOperator follows the advice of status when a replica waits for a log that no machine has any more.
func (sim *simulatedCluster) startOperator() {
	sim.main.Go(func() {
		healthyNodes := map[*machine]*node.Node{}
		for {
			sim.sleep(operatorInterval)
			isHealthy := sim.checkReplication() == nil
			for _, m := range sim.machines {
				m.removeKeptLog()
				if !isHealthy {
					delete(healthyNodes, m)
					continue
				}
				m.hasRestarted = m.hasRestarted && healthyNodes[m] != m.node
				healthyNodes[m] = m.node
			}
			for _, view := range sim.inspectGroups() {
				for _, member := range view.membership.Members {
					sim.declareLostIfAwaited(view, member.NodeId)
				}
			}
		}
	})
}

// declareLostIfAwaited does nothing for a machine that has kept running, because that must need no operator.
func (sim *simulatedCluster) declareLostIfAwaited(view *groupView, nodeID uint64) {
	if slices.ContainsFunc(sim.machines, func(m *machine) bool { return !m.isRemoved && m.lastNodeID == nodeID }) {
		return
	}
	for _, m := range sim.machines {
		if m.node == nil || !m.hasRestarted && !m.mayRetire {
			continue
		}
		replica := m.node.Host().GetGroup(view.id)
		if replica == nil || !slices.Contains(replica.GetStatus().AwaitedNodeIDs, nodeID) {
			continue
		}
		if sim.declareLost(m, nodeID) == nil {
			sim.countEvent("awaited node declared lost")
		}
		return
	}
}

// declareLost runs recover through caller, unless a group needs the node for its quorum. Forcing that group
// could hide a bug.
func (sim *simulatedCluster) declareLost(caller *machine, nodeID uint64) error {
	for _, view := range sim.inspectGroups() {
		voterIDs := clustermap.GetVoterNodeIDs(view.membership)
		if len(voterIDs) < replicaCount && slices.Contains(voterIDs, nodeID) {
			return fmt.Errorf("group %016x has no quorum without node %016x", view.id, nodeID)
		}
	}
	for _, m := range sim.machines {
		m.isDeclaredLost = m.isDeclaredLost || m.isRemoved && m.lastNodeID == nodeID
	}
	request := &pb.RecoverRequest{LostNodes: []string{clustermap.FormatID(nodeID)}, Force: true}
	recovery := history.NewRecovery(history.Call{CallTime: int64(sim.scheduler.Elapsed())})
	index := len(sim.operations)
	sim.operations = append(sim.operations, recovery)
	generation := sim.readHighestGeneration()
	sim.noteLogsOfLostNode(nodeID)
	response, err := sim.callRecover(caller, request)
	hasNoGroups := err == nil && len(response.WaitingGroups) == 0 && len(response.Groups) == 0
	if hasNoGroups || sim.readHighestGeneration() == generation {
		// The command has started no history, so it must not have ended a writer epoch. Deleting its operation would
		// invalidate the operationIndex of each later attempt.
		if index < len(sim.operations) && sim.operations[index].Call == recovery.Call {
			sim.operations[index].Error = "no_effect"
		}
	}
	if len(response.GetGroups()) > 0 && !sim.isRecovering {
		sim.fail("the loss of node %016x alone made recover force the groups %v", nodeID, response.Groups)
	}
	return err
}

// noteLogsOfLostNode permits the machine that has had nodeID to keep its retired log. If that is newer than the
// survivor's, no node can know that its last entries were not acknowledged.
func (sim *simulatedCluster) noteLogsOfLostNode(nodeID uint64) {
	for _, m := range sim.machines {
		for _, name := range m.disk.ListFiles() {
			directory, _, _ := strings.Cut(name, "/")
			suffix, isRetired := strings.CutPrefix(directory, "retired-wal-")
			if isRetired && m.formerNodeID == nodeID {
				m.permittedLogName = "diverged-wal-" + suffix
			}
		}
	}
}

// removeKeptLog follows the runbook for a log that noteLogsOfLostNode has permitted.
func (m *machine) removeKeptLog() {
	isKept := func(name string) bool { return strings.HasPrefix(name, m.permittedLogName+"/") }
	if m.permittedLogName != "" && slices.ContainsFunc(m.disk.ListFiles(), isKept) {
		_ = m.disk.Remove(m.permittedLogName) // The next call repeats it.
		m.sim.countEvent("log of a lost node kept")
	}
}

func (sim *simulatedCluster) readHighestGeneration() uint64 {
	ownership, err := bucket.ReadOwnership(context.Background(), sim.store.content)
	if err != nil {
		sim.fail("read the ownership of the store: %w", err)
	}
	return ownership.GetHighestGeneration(nil)
}
