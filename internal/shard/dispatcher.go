package shard

import (
	"slices"
	"sync"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/replication"
)

// receivedFrame is one loop's part of an admitted frame.
type receivedFrame struct {
	// header is shared with the other loops, which may be changing its content.
	header *rpb.Frame
	// content has the messages for this loop's groups. It is nil if the frame is for other loops only. It has then not
	// woken this one, which may handle it long after arrivedAt.
	content   *rpb.Frame
	admission peers.Admission
	arrivedAt time.Duration
}

// dispatcher is the transport.Handler of all shards. It decodes and admits each frame once. Every loop then gets the
// header, which describes the sender's node, and the messages for its own groups. A sender therefore need not know the
// shards of its recipient.
type dispatcher struct {
	set *Set
	// mutex gives all loops the frames and the disconnects in the order in which the contacts have seen them.
	mutex sync.Mutex
}

// HandleMessage implements transport.Handler.
func (d *dispatcher) HandleMessage(data []byte) {
	frame := &rpb.Frame{}
	if err := frame.UnmarshalVTUnsafe(data); err != nil {
		d.set.options.Logger.Warn("dropped an undecodable frame", "error", err)
		return
	}
	if d.checkHeader(frame) {
		d.dispatchFrame(frame)
	}
}

// HandleDisconnect implements transport.Handler.
func (d *dispatcher) HandleDisconnect(address string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.set.contacts.RecordDisconnect(address)
	for _, l := range d.set.loops {
		l.disconnects.Push(address)
	}
}

// checkHeader reports whether frame is for this node, and comes from one that may take part in its cluster.
func (d *dispatcher) checkHeader(frame *rpb.Frame) bool {
	s := d.set
	if frame.ProtocolVersion != protocolVersion || frame.ClusterId != s.ClusterID() || frame.Position == nil ||
		s.NodeState().IsNodeRemoved(frame.FromNodeId) {
		return false
	}
	if frame.ToNodeId != s.NodeID() {
		if slices.Contains(s.options.RetiredNodeIDs, frame.ToNodeId) && frame.FromNodeId != s.NodeID() {
			// The sender may wait for that identity.
			c := &s.loops[0].connections
			c.loop.Post(func() { c.GetFrame(c.getPeer(frame.FromNodeId, frame.FromAddress), true) })
		}
		return false
	}
	// A refused sender never gets its nonce echoed, so it also ignores the content of this node's frames.
	return s.options.Formats.AdmitPeer(frame.FromAddress, getAnnouncedVersion(frame)) == nil
}

func (d *dispatcher) dispatchFrame(frame *rpb.Frame) {
	var contents frameContents
	contents.divideFrame(frame, d.set.table)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.set.options.Runtime.Elapsed()
	admission, isAdmitted := d.set.contacts.AdmitFrame(now, frame, d.set.IsIdle())
	if !isAdmitted {
		return
	}
	for index, l := range d.set.loops {
		received := receivedFrame{header: frame, content: contents[index], admission: admission, arrivedAt: now}
		if received.content != nil || admission.NeedsResponse {
			l.frames.Push(received)
		} else {
			l.frames.pushWithoutWakeup(received)
		}
	}
}

// frameContents has, by shard index, nil or a frame whose lists of messages are for that shard.
type frameContents [MaxCount]*rpb.Frame

// divideFrame allocates nothing if all of frame is for one shard. The first shard gets a frame without messages.
func (c *frameContents) divideFrame(frame *rpb.Frame, table *replication.ShardTable) {
	lowest, highest := MaxCount, 0
	addGroup := func(groupID uint64) {
		index := table.FindShardOfGroup(groupID)
		lowest, highest = min(lowest, index), max(highest, index)
	}
	visitGroupIDs(frame.ExclusionMessages, addGroup)
	visitGroupIDs(frame.Reports, addGroup)
	visitGroupIDs(frame.Messages, addGroup)
	visitGroupIDs(frame.Queries, addGroup)
	if lowest >= highest {
		c[highest] = frame
		return
	}
	getContent := func(groupID uint64) *rpb.Frame {
		index := table.FindShardOfGroup(groupID)
		if c[index] == nil {
			c[index] = &rpb.Frame{}
		}
		return c[index]
	}
	for _, message := range frame.ExclusionMessages {
		content := getContent(message.GroupId)
		content.ExclusionMessages = append(content.ExclusionMessages, message)
	}
	for _, report := range frame.Reports {
		content := getContent(report.GroupId)
		content.Reports = append(content.Reports, report)
	}
	for _, message := range frame.Messages {
		content := getContent(message.GroupId)
		content.Messages = append(content.Messages, message)
	}
	for _, query := range frame.Queries {
		content := getContent(query.GroupId)
		content.Queries = append(content.Queries, query)
	}
}

func visitGroupIDs[T interface{ GetGroupId() uint64 }](messages []T, visit func(groupID uint64)) {
	for _, message := range messages {
		visit(message.GetGroupId())
	}
}
