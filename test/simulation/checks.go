package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/history"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const replicaCount = 3

// checkRecovery stops the workload, and requires that the cluster repairs itself, serves every
// session, drains its buffers and erases removed messages.
func (sim *simulatedCluster) checkRecovery() {
	sim.isWorkloadRunning, sim.isCheckingRecovery = false, true
	sim.logger.Info("checking the recovery")
	c := sim.newClient()
	c.timeout = 3 * time.Second
	c.readAllSessions()
	_ = sim.workload.Wait() // the tasks return no errors
	c.waitForExpirations()
	sim.isCheckingRecovery = false
	sim.waitUntil("a flush", func() error { return c.flushSessions("", 1) })
	sim.recordExport()
	for _, checked := range sim.sessions {
		sim.waitUntil("a commit to "+checked.id, func() error {
			_, err := c.writeSession(c.newAppend(checked.id), 1)
			return err
		})
	}
	sim.waitUntil("the repair of all groups", sim.checkReplication)
	sim.sleep(3 * time.Second) // Until the next reports, the status does not include these commits.
	sim.waitUntil("a healthy status without a backlog", sim.checkStatus)
	sim.waitUntil("the readiness of all nodes", sim.checkReadiness)
	sim.waitUntil("a list", func() error { return c.listSessions("", "", len(sim.sessions)+1, 1) })
	sim.waitUntil("a flush", func() error { return c.flushSessions("", 1) })
	liveMarkers := sim.recordExport()
	if sim.settings.EraseDeadline < timeLimit {
		sim.checkFinalErasure(liveMarkers)
		sim.recordExport()
	}
}

func (c *client) readAllSessions() {
	for _, checked := range c.sessions {
		c.waitUntil("a read of "+checked.id, func() error {
			_, err := c.readSession(&pb.ReadRequest{SessionId: checked.id}, 1)
			if isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
				return nil
			}
			return err
		})
	}
}

func isErrorCode(err error, code pb.ErrorCode) bool {
	protocolError, _ := errors.AsType[*pb.Error](err)
	return protocolError.GetCode() == code
}

func (sim *simulatedCluster) newAppend(sessionID string) writeRequest {
	return writeRequest{
		commit: &pb.CommitRequest{
			SessionId: sessionID, CommitId: sim.generateCommitID(), Messages: sim.drawMessages(2),
		},
	}
}

// recordExport adds the bucket's content at this instant to the history, and returns its markers.
func (sim *simulatedCluster) recordExport() map[marker]bool {
	call := history.Call{CallTime: int64(sim.scheduler.Elapsed())}
	var commits []history.ExportedCommit
	markers := map[marker]bool{}
	isSkipped := map[string]bool{}
	options := bucket.ExportOptions{OnSkip: func(sessionID string, damage error) {
		isSkipped[sessionID] = true
		sim.checkDamageReport(sessionID, damage)
	}}
	err := bucket.Export(context.Background(), sim.main, sim.store.content,
		options, func(id string, commit format.Commit) error {
			exported, err := history.NewExportedCommit(id, commit)
			commits = append(commits, exported)
			messages, _ := commit.DecodeMessages() // err has its error.
			for value := range findMarkers(append(slices.Concat(messages...), commit.Metadata...)) {
				markers[value] = true
			}
			return err
		})
	call.ReturnTime = int64(sim.scheduler.Elapsed())
	if errors.Is(err, bucket.ErrDamageSkipped) {
		sim.recordPartialExport(call, commits, isSkipped)
		sim.waitForIntactExport()
		return sim.recordExport()
	} else if err != nil {
		sim.fail("%s: export: %w", history.PropertyBucketContent, err)
		return nil
	}
	sim.operations = append(sim.operations, history.NewExport(call, "", commits))
	return markers
}

func (sim *simulatedCluster) checkStatus() error {
	m := drawElement(sim.random, sim.getMembers()...)
	status, err := sim.getStatus(m)
	if err == nil && (!status.GetIsHealthy() || status.Total.GetBufferedBytes() > 0) {
		return fmt.Errorf("problems %v, %d buffered bytes", status.Problems, status.Total.GetBufferedBytes())
	}
	return err
}

// groupView is what all running nodes together know about one group.
type groupView struct {
	id uint64
	// membership is the newest applied one.
	membership *rpb.Membership
	replicas   map[uint64]replicaView // by replica ID
}

type replicaView struct {
	*replication.Group
	machine *machine
}

// inspectGroups reads the nodes' state directly, which is safe while their event loops are blocked.
func (sim *simulatedCluster) inspectGroups() []*groupView {
	views := map[uint64]*groupView{}
	for _, m := range sim.machines {
		if m.node == nil {
			continue
		}
		for _, group := range m.node.Host().Groups() {
			if views[group.ID()] == nil {
				views[group.ID()] = &groupView{
					id: group.ID(), membership: group.Membership(), replicas: map[uint64]replicaView{},
				}
			}
			view := views[group.ID()]
			view.replicas[group.ReplicaID()] = replicaView{group, m}
			if group.Membership().Index > view.membership.Index {
				view.membership = group.Membership()
			}
		}
	}
	return slices.SortedFunc(maps.Values(views), func(a, b *groupView) int { return cmp.Compare(a.id, b.id) })
}

// findLeader returns the zero value if no replica leads.
func (v *groupView) findLeader() (leader replicaView) {
	for _, member := range v.membership.Members {
		replica, exists := v.replicas[member.ReplicaId]
		if exists && replica.IsLeading() && (leader.Group == nil || replica.Term() > leader.Term()) {
			leader = replica
		}
	}
	return leader
}

// checkMachines returns an error unless every machine that is not removed runs a node of the cluster.
func (sim *simulatedCluster) checkMachines() error {
	for _, m := range sim.machines {
		if !m.isRemoved && (m.node == nil || m.node.Agent().HasFormerIdentity()) {
			return fmt.Errorf("%s is down, has not joined or has not replaced its former identity", m.address)
		}
	}
	return nil
}

// checkReplication returns an error unless every group has a leader and three current voters.
func (sim *simulatedCluster) checkReplication() error {
	for _, view := range sim.inspectGroups() {
		leader := view.findLeader()
		switch {
		case leader.Group == nil:
			return fmt.Errorf("group %016x has no leader", view.id)
		case len(view.membership.Members) != replicaCount || leader.GetVoterCount() != replicaCount:
			return fmt.Errorf("group %016x has the members %v", view.id, view.membership.Members)
		case len(leader.GetStatus().LaggingNodeIDs) > 0:
			return fmt.Errorf("group %016x has a lagging replica", view.id)
		}
		for _, member := range view.membership.Members {
			if replica, exists := view.replicas[member.ReplicaId]; !exists || replica.Leader() == nil {
				return fmt.Errorf("the replica of group %016x on %s does not exist or knows no leader",
					view.id, member.Address)
			}
		}
	}
	return sim.checkMachines()
}

func (sim *simulatedCluster) describeReplicas() string {
	var description strings.Builder
	for _, view := range sim.inspectGroups() {
		fmt.Fprintf(&description, "group %016x: %v\n", view.id, view.membership)
		for _, replicaID := range slices.Sorted(maps.Keys(view.replicas)) {
			replica := view.replicas[replicaID]
			fmt.Fprintf(&description, "  %s: replica %d, membership index %d, leading %t, %+v\n",
				replica.machine.address, replicaID, replica.Membership().Index, replica.IsLeading(),
				replica.GetStatus())
		}
	}
	return description.String()
}
