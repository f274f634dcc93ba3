package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

func TestAppendSurvivesTheWire(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawNumber := func(label string) *uint64 { return new(rapid.Uint64Range(0, 1<<60).Draw(t, label)) }
		expected := &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), To: drawNumber("to"), From: drawNumber("from"), Term: drawNumber("term"),
			LogTerm: drawNumber("logTerm"),
			Index:   drawNumber("index"), Commit: drawNumber("commit"), Reject: new(false), RejectHint: new(uint64(0)),
		}
		for offset := range rapid.Uint64Range(0, 4).Draw(t, "entryCount") {
			expected.Entries = append(expected.Entries, &raftpb.Entry{
				Term: drawNumber("entryTerm"), Index: new(*expected.Index + 1 + offset),
				Type: raftpb.EntryNormal.Enum(),
				Data: rapid.SliceOfN(rapid.Byte(), 1, 20).Draw(t, "data"),
			})
		}
		wire := &rpb.RaftMessage{}
		if err := wire.UnmarshalVTUnsafe(encode(encodeRaftMessage(1, expected))); err != nil {
			t.Fatal(err)
		}
		if actual, err := decodeRaftMessage(wire); err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("decoded %v with error %v, expected %v", actual, err, expected)
		}
	})
}

func FuzzDecoders(f *testing.F) {
	snapshot := buildSnapshot(1, 1, &rpb.Membership{Members: []*rpb.Member{{ReplicaId: 1}}}, []byte("state"))
	f.Add(encode(&rpb.Frame{
		Messages: []*rpb.RaftMessage{
			encodeRaftMessage(1, &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Snapshot: snapshot}),
		},
	}))
	f.Add(snapshot.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if checkpoint, err := decodeCheckpoint(data); err == nil && checkpoint.Membership == nil {
			t.Fatal("accepted a checkpoint without a membership")
		}
		frame := &rpb.Frame{}
		if frame.UnmarshalVTUnsafe(data) != nil {
			return
		}
		for _, wire := range frame.Messages {
			if message, err := decodeRaftMessage(wire); err == nil && message.GetType() == raftpb.MsgProp {
				t.Fatal("accepted a proposal from a peer")
			}
		}
	})
}
