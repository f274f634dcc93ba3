package tenants

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// nodeState is what the leader knows of a node's table, from its answers in this term.
type nodeState struct {
	address                                string
	version, storedVersion, minimumVersion uint64
	// replicas was listed with minimumVersion.
	replicas    []*controllerpb.ReplicaEvidence
	hasAnswered bool
	// isSilent is set from a missed answer to the next one. No round waits for such a node.
	isCalled, isSilent bool
}

// distributor brings the head to the nodes. Only the sequencer's task calls it.
type distributor struct {
	*Options
	tasks *sched.Group
	// answerSignal wakes callNodes, and stepSignal the sequencer.
	answerSignal, stepSignal sched.Signal

	// effectiveVersion is the highest version below which no node can serve.
	effectiveVersion uint64
	roundVersion     uint64
	roundTime        time.Duration

	mutex sync.Mutex // guards nodes and their states
	nodes map[uint64]*nodeState
}

func newDistributor(options *Options, tasks *sched.Group, stepSignal sched.Signal) *distributor {
	return &distributor{
		Options: options, tasks: tasks, answerSignal: options.Runtime.NewSignal(), stepSignal: stepSignal,
		nodes: map[uint64]*nodeState{},
	}
}

// listMembers returns the nodes that may serve. One that joins later learns the minimum version from its first peer.
func (d *distributor) listMembers() []*clustermap.Node {
	return slices.DeleteFunc(slices.Clone(d.Agent.GetMap().Nodes), clustermap.HasLeft)
}

func (d *distributor) getStateLocked(nodeID uint64) *nodeState {
	if d.nodes[nodeID] == nil {
		d.nodes[nodeID] = &nodeState{}
	}
	return d.nodes[nodeID]
}

// callNodes sends each member the result of getRequest, unless that is nil, and waits up to timeout for the answers.
func (d *distributor) callNodes(
	ctx context.Context, members []*clustermap.Node, timeout time.Duration, getRequest func(*nodeState) *request,
) {
	var awaited []*nodeState
	var calls []func() error
	d.mutex.Lock()
	for _, node := range members {
		state := d.getStateLocked(node.Id)
		if content := getRequest(state); content != nil && !state.isCalled {
			state.address, state.isCalled = node.Address, true
			calls = append(calls, func() error {
				answer, _ := d.callNode(ctx, node.Id, node.Address, content) // A nil answer is silence.
				d.recordAnswer(state, answer)
				return nil
			})
			if !state.isSilent {
				awaited = append(awaited, state)
			}
		}
	}
	d.mutex.Unlock()
	for _, call := range calls {
		d.tasks.Go(call)
	}
	for deadline := d.Runtime.Elapsed() + timeout; len(awaited) > 0; {
		isLate := !d.answerSignal.Wait(ctx, max(0, deadline-d.Runtime.Elapsed()))
		d.mutex.Lock()
		awaited = slices.DeleteFunc(awaited, func(state *nodeState) bool {
			state.isSilent = state.isSilent || isLate && state.isCalled
			return isLate || !state.isCalled
		})
		d.mutex.Unlock()
	}
}

func (d *distributor) recordAnswer(state *nodeState, answer *response) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state.isSilent && answer != nil {
		d.stepSignal.Notify()
	}
	state.isCalled, state.isSilent = false, answer == nil
	if answer != nil {
		state.hasAnswered, state.version, state.storedVersion = true, answer.Version, answer.StoredVersion
	}
	if answer.GetMinimumVersion() != 0 {
		state.minimumVersion, state.replicas = answer.MinimumVersion, answer.Replicas
	}
	d.answerSignal.Notify()
}

// findNewestTable also returns the highest version or minimum of any node, and whether all active nodes have answered.
func (d *distributor) findNewestTable(
	ctx context.Context, timeout time.Duration,
) (newest nodeState, highestVersion uint64, isComplete bool) {
	members := d.listMembers()
	d.callNodes(ctx, members, timeout, func(*nodeState) *request {
		return &request{Type: controllerpb.TenantRequest_REQUIRE}
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isComplete = true
	for _, node := range members {
		state := d.getStateLocked(node.Id)
		if state.version > newest.version {
			newest = *state
		}
		highestVersion = max(highestVersion, state.version, state.minimumVersion)
		isComplete = isComplete && (state.hasAnswered || node.State != controllerpb.NodeState_ACTIVE)
	}
	return newest, highestVersion, isComplete
}

// runRoundIfDue repeats a round for the same head only after interval. The minimum is raised after the installation,
// so that no node of a healthy cluster is ever stale.
func (d *distributor) runRoundIfDue(ctx context.Context, head tenanttable.Batch, interval time.Duration) {
	version, members := head.Version, d.listMembers()
	if version == d.roundVersion && d.Runtime.Elapsed() < d.roundTime+interval {
		return
	}
	d.roundVersion, d.roundTime = version, d.Runtime.Elapsed()
	d.callNodes(ctx, members, timeouts.TenantAnswer, func(state *nodeState) *request {
		if state.storedVersion >= version {
			return nil
		}
		return &request{Type: controllerpb.TenantRequest_INSTALL, Version: version, Batch: head.GetEncoding()}
	})
	if d.effectiveVersion >= version {
		return
	}
	isInstalled := d.checkMembers(members, func(state *nodeState) bool {
		return state.version >= version && !state.isSilent
	})
	d.callNodes(ctx, members, timeouts.TenantAnswer, func(state *nodeState) *request {
		if state.version < version {
			return nil
		}
		return &request{Type: controllerpb.TenantRequest_REQUIRE, Version: version, ListsReplicas: !isInstalled}
	})
	if d.checkMembers(members, func(state *nodeState) bool { return state.minimumVersion >= version }) ||
		d.isEveryPartitionInformed(version) {
		d.effectiveVersion = version
	}
}

func (d *distributor) checkMembers(members []*clustermap.Node, condition func(*nodeState) bool) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !slices.ContainsFunc(members, func(node *clustermap.Node) bool {
		return !condition(d.getStateLocked(node.Id))
	})
}

func (d *distributor) isStoredByMostVoters(version uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	balance := 0
	for _, member := range d.Agent.GetMap().GetGroup(clustermap.ControllerID).GetMembership().GetMembers() {
		if !member.IsLearner && d.getStateLocked(member.NodeId).storedVersion >= version {
			balance++
		} else if !member.IsLearner {
			balance--
		}
	}
	return balance > 0
}

// isEveryPartitionInformed reports whether no node can commit an entry or confirm a barrier without knowing that
// version is the minimum. For one partition, either of these proves it:
//
//   - Every voter has recorded the minimum.
//   - A majority has recorded it, has entries of one term, and follows a leader that knows it. A later leader needs the
//     vote of one of them, whose frame has the minimum. What an earlier leader still proposes is in no later log.
func (d *distributor) isEveryPartitionInformed(version uint64) bool {
	type configuration struct{ firstHash, lastHash, membershipIndex, term uint64 }
	counts := map[configuration]uint32{}
	var informed []configuration
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, state := range d.nodes {
		if state.minimumVersion < version {
			continue
		}
		for _, replica := range state.replicas {
			key := configuration{replica.FirstHash, replica.LastHash, replica.MembershipIndex, 0}
			if counts[key]++; counts[key] == replica.VoterCount {
				informed = append(informed, key)
			}
			leader := cmp.Or(d.nodes[replica.LeaderNodeId], &nodeState{})
			if key.term = replica.Term; key.term != 0 &&
				max(replica.LeaderMinimumVersion, leader.minimumVersion) >= version {
				if counts[key]++; counts[key] > replica.VoterCount/2 {
					informed = append(informed, key)
				}
			}
		}
	}
	slices.SortFunc(informed, func(a, b configuration) int { return cmp.Compare(a.firstHash, b.firstHash) })
	var nextHash uint64
	for _, key := range informed {
		if key.firstHash > nextHash || key.lastHash == math.MaxUint64 {
			return key.firstHash <= nextHash
		}
		nextHash = max(nextHash, key.lastHash+1)
	}
	return false
}
