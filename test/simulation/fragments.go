package simulation

import (
	"bytes"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// fragmentHeader starts a log entry that holds a fragment, and fragmentedWritesHeader one that refers to fragments.
var fragmentHeader, fragmentedWritesHeader = []byte{2, 6}, []byte{2, 1}

// findUncutMarkers returns the markers that stay contiguous in the WAL if payload is stored in fragments.
func findUncutMarkers(markers []marker, payload []byte, fragmentSize int) (uncut []marker) {
	for fragment := range slices.Chunk(payload, fragmentSize) {
		for value := range findMarkers(fragment) {
			if slices.Contains(markers, value) {
				uncut = append(uncut, value)
			}
		}
	}
	return uncut
}

// emulateEntryVersion makes the starting process behave like a binary that has only version 1 of the
// log entries, if the machine is not upgraded. It also checks and counts the entries that it sends.
func (m *machine) emulateEntryVersion(config *node.Config) {
	sim := m.sim
	if m.hasOldBinary && (sim.random.drawChance(sim.settings.upgradeProbability) || m.hasSentJointEntry) {
		m.hasOldBinary = false
	}
	if m.hasOldBinary {
		config.FragmentSize, config.MaxBucketFormatVersion = math.MaxInt, 1
	}
	config.Network = &versionedNetwork{config.Network, m, m.hasOldBinary}
}

type versionedNetwork struct {
	transport.Network
	machine *machine
	isOld   bool
}

// Send implements transport.Network.
func (n *versionedNetwork) Send(channel transport.Channel, address string, message transport.Message) {
	frame, isFrame := message.(*rpb.Frame)
	if n.isOld && isFrame && slices.ContainsFunc(frame.Messages, hasJointEntry) {
		n.machine.hasSentJointEntry = true
	}
	if n.isOld && (len(n.machine.sim.segments) > 0 || n.machine.hasSentJointEntry) {
		// All members were upgraded at some time, after which an older binary cannot serve. Or this process, which
		// runs the current code, has proposed a joint configuration, as no older binary does.
		n.isOld = false
	}
	if isFrame {
		if n.isOld {
			frame.MaxEntryVersion = 0
		}
		n.inspectEntries(address, frame)
	}
	n.Network.Send(channel, address, message)
}

func hasJointEntry(message *rpb.RaftMessage) bool {
	for _, entry := range message.Entries {
		if raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2 && entry.Term == message.Term {
			return true
		}
	}
	return false
}

func (n *versionedNetwork) inspectEntries(address string, frame *rpb.Frame) {
	sim := n.machine.sim
	requireUpgradedRecipient := func(content string) {
		// A process discards the content of a frame without one of its own tokens.
		if recipient := sim.findMachine(address); recipient != nil && recipient.oldTokens[frame.EchoedToken] {
			sim.fail("%s sent %s to %s, which cannot decode it", n.machine.address, content, address)
		}
	}
	for _, message := range frame.Messages {
		for offset, entry := range message.Entries {
			switch {
			case raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2:
				// A new learner skips the membership changes before its own, which are committed.
				if message.Index+1+uint64(offset) > message.Commit {
					requireUpgradedRecipient("an uncommitted joint entry")
				}
			case bytes.HasPrefix(entry.Data, fragmentedWritesHeader):
				sim.countEvent("replication of a fragmented commit")
				requireUpgradedRecipient("a fragmented commit")
			case bytes.HasPrefix(entry.Data, fragmentHeader):
				requireUpgradedRecipient("a fragment")
			}
		}
	}
	// Each peer has its own token, so the check continues for the peers to which no frame has announced an upgrade.
	n.machine.oldTokens[frame.Token] = n.isOld
}

// isOnlyOutdated reports whether the only problem in status is node_outdated, and names only older binaries.
func (sim *simulatedCluster) isOnlyOutdated(status *pb.ClusterStatus) bool {
	isWronglyNamed := func(node *pb.NodeStatus) bool {
		return len(node.ProblemCodes) > 0 && !slices.ContainsFunc(sim.machines, func(m *machine) bool {
			return m.address == node.Address && m.hasOldBinary
		})
	}
	return len(status.GetProblems()) == 1 && status.Problems[0].Code == "node_outdated" &&
		!slices.ContainsFunc(status.Nodes, isWronglyNamed)
}
