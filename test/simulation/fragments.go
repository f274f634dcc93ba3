package simulation

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	sessionstate "github.com/qcommit/qcommit/internal/session"
)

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
			// The record of a fragmented commit has an entry of its own.
			reader, first := logentry.ReadRecords(&raftpb.Entry{Data: entry.Data}), sessionstate.Record{}
			if len(entry.Data) > 1 && entry.Data[1] == byte(logentry.Writes) && reader.ReadRecord(&first) &&
				first.Flags&sessionstate.IsFragmented != 0 {
				n.sim.countEvent("replication of a fragmented commit")
			}
		}
	}
	n.Network.Send(channel, address, message)
}
