package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/network/transport"
)

// This file lets a scenario decide the fate of single Raft messages.

// replicationDelay exceeds the delivery and the sync of an entry, and the delivery of the response.
const replicationDelay = 150 * time.Millisecond

// messageFilter may edit message, and returns false to lose it.
type messageFilter func(from, to *machine, message *rpb.RaftMessage) bool

func loseAllMessages(_, _ *machine, _ *rpb.RaftMessage) bool { return false }

// groupScenario is a scenario with one session, whose group's messages pass through a filter.
type groupScenario struct {
	*scenario
	groupID uint64
	// filter is nil to deliver every message.
	filter messageFilter
	// isLinkDown, unless nil, loses whole frames. Their recipient does not observe the sender's position.
	isLinkDown func(from, to *machine) bool
	// deliverFrame delivers the unfiltered frame that is being sent. A filter can keep it and call it later.
	deliverFrame func()
}

// selectGroup replaces the sessions by one that stays in groupID through all splits, commits to it, and
// assigns the roles when every replica has that commit.
func (s *scenario) selectGroup(groupID uint64) *groupScenario {
	s.sessions = s.sessions[:1]
	for number := 0; uint64(keyspace.HashSessionID(s.sessions[0].id))-groupID >= 1<<56; number++ {
		s.sessions[0].id = fmt.Sprint("a/", number)
	}
	s.commitToAllSessions()
	s.sleep(replicationDelay)
	s.assignRoles()
	g := &groupScenario{scenario: s, groupID: groupID}
	s.network.filterFrame = g.filterFrame
	return g
}

func (g *groupScenario) filterFrame(route link, frame *rpb.Frame) bool {
	from, to := g.findMachine(route.from), g.findMachine(route.to)
	data, err := frame.MarshalVT()
	if err != nil {
		g.fail("encode a frame: %w", err)
	}
	g.deliverFrame = func() {
		to.process.Go(func() { to.endpoint.handlers[transport.Replication].HandleMessage(data) })
	}
	frame.Messages = slices.DeleteFunc(frame.Messages, func(message *rpb.RaftMessage) bool {
		return message.GroupId == g.groupID && g.filter != nil && !g.filter(from, to, message)
	})
	return g.isLinkDown == nil || !g.isLinkDown(from, to)
}

// excludeMachines returns a filter that loses the messages from and to the excluded machines.
func excludeMachines(excluded ...*machine) messageFilter {
	return func(from, to *machine, _ *rpb.RaftMessage) bool {
		return !slices.Contains(excluded, from) && !slices.Contains(excluded, to)
	}
}

func hasType(message *rpb.RaftMessage, types ...raftpb.MessageType) bool {
	return slices.Contains(types, raftpb.MessageType(message.Type))
}

// truncateAppend removes the entries after lastIndex, as the size limit of a message could.
func truncateAppend(message *rpb.RaftMessage, lastIndex uint64) {
	count := lastIndex - min(lastIndex, message.Index)
	message.Entries = message.Entries[:min(len(message.Entries), int(count))]
}

// waitForState fails the scenario if it does not reach a state that its script depends on.
func (g *groupScenario) waitForState(description string, isReached func() bool) {
	g.waitUntil(description, func() error {
		if !isReached() {
			return errors.New("the script depends on this state")
		}
		return nil
	})
}

// waitForElection returns the candidate that wins an election.
func (g *groupScenario) waitForElection(candidates ...*machine) (winner *machine) {
	g.waitForState("an election", func() bool {
		return slices.ContainsFunc(candidates, func(m *machine) bool {
			winner = m
			return m.getReplica(g.groupID) != nil && m.getReplica(g.groupID).IsElected()
		})
	})
	return winner
}

func (g *groupScenario) getLastIndex(m *machine) uint64 {
	return m.getReplica(g.groupID).GetStatus().LastIndex
}

// waitForEntry returns when m has synced index and has had the time to acknowledge it.
func (g *groupScenario) waitForEntry(m *machine, index uint64) {
	description := fmt.Sprintf("the append of index %d on %s", index, m.address)
	g.waitForState(description, func() bool { return g.getLastIndex(m) >= index })
	g.sleep(replicationDelay)
}

// proposeCommit sends one commit to A, and returns when A has synced it at index.
func (g *groupScenario) proposeCommit() (proposed *attempt, index uint64) {
	writer := g.newClient()
	previousIndex := g.getLastIndex(g.a)
	proposed = writer.submitWrites(g.a, time.Millisecond, g.newAppend(g.sessions[0].id))[0]
	g.waitForEntry(g.a, previousIndex+1)
	return proposed, g.getLastIndex(g.a)
}

// useUnfragmentedCommits makes every commit one log entry.
func useUnfragmentedCommits(s *settings) { s.FragmentSize = 128 << 10 }
