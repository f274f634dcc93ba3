package simulation

import (
	"bytes"
	"slices"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
)

// fragmentedWritesHeader starts a log entry that refers to fragments.
var fragmentedWritesHeader = []byte{2, 1}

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

// fragmentCounter counts the fragmented commits that a node sends.
type fragmentCounter struct {
	transport.Network
	sim *simulatedCluster
}

// Send implements transport.Network.
func (n fragmentCounter) Send(channel transport.Channel, address string, message transport.Message) {
	frame, _ := message.(*rpb.Frame)
	for _, raftMessage := range frame.GetMessages() {
		for _, entry := range raftMessage.Entries {
			if bytes.HasPrefix(entry.Data, fragmentedWritesHeader) {
				n.sim.countEvent("replication of a fragmented commit")
			}
		}
	}
	n.Network.Send(channel, address, message)
}
