package replication

import (
	"fmt"
	"log/slog"
	"math"

	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

const (
	// FrameEntryLimit is the size of entries and snapshots at which a frame is sent before the iteration ends.
	FrameEntryLimit = 1 << 20
	// MaxEntrySize bounds the data of a proposal. The largest one is an unfragmented commit of 16 MiB.
	MaxEntrySize = 17 << 20
	// MaxStateSize bounds the state of a checkpoint and any entry that a peer has ever received. A frame has
	// one such message after less than FrameEntryLimit bytes of others.
	MaxStateSize = 64 << 20
)

// This fails to compile unless the transport carries the largest frame with as much again for its other fields.
const _ = uint(transport.MaxMessageSize - MaxStateSize - 2*FrameEntryLimit)

// ClearUndeliverableEntries empties the uncommitted entries above MaxStateSize. A release without
// MaxEntrySize could propose such a manifest edit, after which its group committed nothing.
//
// No transport has carried such an entry, so no other log has one with its term and index, and it was never
// committed. Its data can therefore change without breaking Raft's log matching. Truncating the log instead
// would look like a lost write to the peers that have observed its end. A single voter commits by itself,
// so its entries stay.
func ClearUndeliverableEntries(store *logstore.Store, logger *slog.Logger) error {
	for _, log := range store.Groups() {
		hardState, configuration, err := log.InitialState()
		if err != nil {
			return err
		}
		lastIndex, _ := log.LastIndex() // It never fails.
		for index := hardState.GetCommit() + 1; index <= lastIndex; index++ {
			size := log.GetEntrySize(index)
			if size <= MaxStateSize || len(configuration.GetVoters()) < 2 {
				continue
			}
			entries, err := log.Entries(index, lastIndex+1, math.MaxUint64)
			if err != nil {
				return fmt.Errorf("group %016x: read the entries from index %d: %w", log.ID(), index, err)
			}
			entries[0].Data = nil
			log.Append(nil, entries)
			logger.Warn("emptied an uncommitted log entry that no peer can receive",
				"group", fmt.Sprintf("%016x", log.ID()), "index", index, "size", size)
		}
	}
	return nil
}
