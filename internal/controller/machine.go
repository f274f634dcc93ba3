package controller

import (
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/replication"
)

// checkpointInterval is the number of log entries between checkpoints.
const checkpointInterval = 64

// machineState is what the agent sees of the local controller replica.
type machineState struct {
	machine    *stateMachine
	clusterMap *clustermap.Map
	// leaderTerm is 0 unless the replica leads.
	leaderTerm uint64
}

// stateMachine is a replica of the cluster map. Each log entry is an update that the leader has
// computed, so applying one makes no decision. It runs on the event loop.
type stateMachine struct {
	replication.SmallState
	agent *Agent
	group *replication.Group

	clusterMap                     *clustermap.Map
	leaderTerm                     uint64
	checkpointIndex, proposedIndex uint64
}

// NewStateMachine returns the state machine of the group with ID GroupID.
func (a *Agent) NewStateMachine(group *replication.Group) replication.StateMachine {
	return &stateMachine{agent: a, group: group, clusterMap: &clustermap.Map{}}
}

func (m *stateMachine) Restore(index uint64, state []byte) error {
	m.clusterMap, m.checkpointIndex = &clustermap.Map{}, index
	return m.Apply(index, state)
}

func (m *stateMachine) Apply(index uint64, data []byte) error {
	next, err := m.clusterMap.ApplyEncodedUpdate(data)
	if err != nil {
		return err
	}
	m.clusterMap = next
	if index >= m.checkpointIndex+checkpointInterval {
		m.checkpointIndex = index
		m.group.Checkpoint(index, next.Encode())
	}
	m.publishState()
	return nil
}

func (m *stateMachine) SetLeading(isLeading bool) {
	m.leaderTerm, m.proposedIndex = 0, 0
	if isLeading {
		m.leaderTerm = m.group.Term()
	}
	m.publishState()
}

func (m *stateMachine) Process() {}

func (m *stateMachine) IsReady() bool { return m.clusterMap.Version != 0 }

func (m *stateMachine) Close() {}

func (m *stateMachine) publishState() {
	m.agent.machineState.Store(&machineState{machine: m, clusterMap: m.clusterMap, leaderTerm: m.leaderTerm})
	m.agent.signal.Notify()
	m.agent.settingsUploader.signal.Notify()
}

// proposeUpdate drops the update unless base is the newest map, applied or proposed. The leader
// derives every decision again in its next step, so a dropped one is not lost.
func (m *stateMachine) proposeUpdate(base *clustermap.Map, update []byte) {
	if m.clusterMap == base && m.proposedIndex <= m.group.AppliedIndex() {
		m.proposedIndex, _ = m.group.Propose(update)
	}
}
