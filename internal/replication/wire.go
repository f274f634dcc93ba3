package replication

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// formatVersion is the version of Checkpoint.
const formatVersion = 1

// encode marshals a message that this process built, which cannot fail.
func encode(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

func encodeRaftMessage(groupID uint64, message *raftpb.Message) *rpb.RaftMessage {
	wire := &rpb.RaftMessage{
		GroupId: groupID, Type: uint32(message.GetType()), To: message.GetTo(), From: message.GetFrom(),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.GetContext(),
	}
	for _, entry := range message.GetEntries() {
		wire.Entries = append(wire.Entries, &rpb.Entry{
			Term: entry.GetTerm(), Type: uint32(entry.GetType()), Data: entry.GetData(),
		})
	}
	if message.GetSnapshot() != nil {
		wire.Snapshot = encode(message.GetSnapshot())
	}
	return wire
}

// decodeRaftMessage returns a message whose fields point into wire.
func decodeRaftMessage(wire *rpb.RaftMessage) (*raftpb.Message, error) {
	messageType := raftpb.MessageType(wire.Type)
	message := &raftpb.Message{
		Type: &messageType, To: &wire.To, From: &wire.From, Term: &wire.Term, LogTerm: &wire.LogTerm,
		Index:  &wire.Index,
		Commit: &wire.Commit, Reject: &wire.Reject, RejectHint: &wire.RejectHint, Context: wire.Context,
	}
	switch messageType {
	case raftpb.MsgApp:
		message.Entries = make([]*raftpb.Entry, len(wire.Entries))
		for offset, entry := range wire.Entries {
			message.Entries[offset] = decodeEntry(entry, wire.Index+1+uint64(offset))
		}
	case raftpb.MsgSnap:
		message.Snapshot = &raftpb.Snapshot{}
		if err := proto.Unmarshal(wire.Snapshot, message.Snapshot); err != nil {
			return nil, fmt.Errorf("decode snapshot: %w", err)
		}
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow, raftpb.MsgForgetLeader:
	default:
		return nil, fmt.Errorf("peers do not send Raft message type %d", wire.Type)
	}
	return message, nil
}

// decodeEntry makes one allocation for the entry and the values that its fields point to.
func decodeEntry(wire *rpb.Entry, index uint64) *raftpb.Entry {
	decoded := &struct {
		entry       raftpb.Entry
		term, index uint64
		entryType   raftpb.EntryType
	}{term: wire.Term, index: index, entryType: raftpb.EntryType(wire.Type)}
	decoded.entry = raftpb.Entry{Term: &decoded.term, Index: &decoded.index, Type: &decoded.entryType, Data: wire.Data}
	return &decoded.entry
}

func buildSnapshot(index, term uint64, membership *rpb.Membership, state []byte) *raftpb.Snapshot {
	return encodeCheckpoint(index, term, &rpb.Checkpoint{Membership: membership, State: state})
}

func encodeCheckpoint(index, term uint64, checkpoint *rpb.Checkpoint) *raftpb.Snapshot {
	checkpoint.FormatVersion = formatVersion
	return &raftpb.Snapshot{
		Data: encode(checkpoint),
		Metadata: &raftpb.SnapshotMetadata{
			Index: &index, Term: &term, ConfState: buildConfState(checkpoint.Membership),
		},
	}
}

func decodeCheckpoint(data []byte) (*rpb.Checkpoint, error) {
	checkpoint := &rpb.Checkpoint{}
	if err := checkpoint.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode checkpoint: %w", err)
	}
	if checkpoint.FormatVersion != formatVersion {
		return nil, fmt.Errorf("checkpoint has format version %d, expected %d", checkpoint.FormatVersion, formatVersion)
	}
	if checkpoint.Membership == nil {
		return nil, fmt.Errorf("checkpoint of %d bytes has no membership", len(data))
	}
	return checkpoint, nil
}

// raftLogger adapts slog to raft.Logger. It omits raft's informational messages, because the group
// logs its own state changes.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (l raftLogger) Warning(values ...any) { l.logger.Warn(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, values ...any) {
	l.logger.Warn(fmt.Sprintf(format, values...))
}
func (l raftLogger) Error(values ...any) { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...))
}
func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
