package replication

import (
	"slices"
	"testing"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

type frameSizeRecorder struct {
	transport.Network
	sizes []int
}

func (r *frameSizeRecorder) Send(_ transport.Channel, _ string, message transport.Message) {
	r.sizes = append(r.sizes, message.SizeVT())
}

type emptyApplication struct{ Application }

func (emptyApplication) GetBufferUsage() buffer.Usage { return buffer.Usage{} }

func TestLargestSnapshotsOfSeveralGroupsFitTheTransport(t *testing.T) {
	runtime, network := sched.NewSystemRuntime(), &frameSizeRecorder{}
	log, err := logstore.Open(logstore.Options{FS: memdisk.New(memdisk.Options{}).Mount(), Runtime: runtime})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	h := &Host{options: Options{Runtime: runtime, Log: log, Network: network}, application: emptyApplication{}}
	h.options.Formats = newFrameRecipient().options.Formats
	recipient, data := &peer{}, make([]byte, MaxStateSize)
	for range 10 {
		h.enqueueMessage(recipient, &rpb.RaftMessage{Entries: []*rpb.Entry{{Data: data[:frameEntryLimit-1]}}}, true)
		h.enqueueMessage(recipient, &rpb.RaftMessage{Snapshot: data}, true)
		h.enqueueMessage(recipient, &rpb.RaftMessage{Snapshot: data}, true)
	}
	h.sendFrames()
	if size := slices.Max(network.sizes); size > transport.MaxMessageSize {
		t.Fatalf("a frame has %d bytes, expected at most %d", size, transport.MaxMessageSize)
	}
}
