package replication

import (
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// ErrForkPending is returned by Group.PrepareFork. StateMachine.Apply returns it before it changes any
// state, and later receives the same entry again.
var ErrForkPending = errors.New("the entries of a fork are being read")

// logLoads holds raft's messages whose entries have left memory, while other tasks read them. The event
// loop therefore never waits for the disk. See journal/event-loop-reads.md.
type logLoads struct {
	applies messageQueue
	// appends holds the nonempty queues, by the replica ID of the recipient.
	appends map[uint64]*messageQueue
	// forkEntries passes the entries from PrepareFork to Fork.
	forkEntries []*raftpb.Entry
}

// messageQueue keeps messages in order while the first one waits for a read.
type messageQueue struct {
	messages  []*raftpb.Message
	isLoading bool
}

func (q *messageQueue) addMessage(message *raftpb.Message) { q.messages = append(q.messages, message) }

func (q *messageQueue) removeFirstMessage() { q.messages = slices.Delete(q.messages, 0, 1) }

func (g *Group) canApplyEntries() bool {
	if queue := &g.logLoads.applies; len(queue.messages) == 0 || queue.isLoading {
		return false
	}
	machine, canBuffer := g.machine.(BufferingStateMachine)
	return !canBuffer || machine.MayApply()
}

// startLoad pauses queue until it passes the result of logstore.Group.StartLoad to callback.
func (g *Group) startLoad(queue *messageQueue, entries []*raftpb.Entry, callback func(loaded []*raftpb.Entry)) {
	queue.isLoading = true
	// raft hands out a message before the append of its newest entries to the log.
	g.host.Post(func() {
		g.log.StartLoad(entries, func(loaded []*raftpb.Entry) {
			g.host.Post(func() {
				queue.isLoading = false
				if !g.isClosed && g.check(g.host.options.Log.GetFailure()) {
					callback(loaded)
					g.Wake()
				}
			})
		})
	})
}

// applyLoadedEntries runs after a Ready, so that a snapshot that raft has accepted is already restored.
func (g *Group) applyLoadedEntries() {
	queue := &g.logLoads.applies
	for g.canApplyEntries() && !g.isClosed && g.host.err == nil {
		message := queue.messages[0]
		isOvertaken := message.Entries[len(message.Entries)-1].GetIndex() <= g.appliedIndex
		if !isOvertaken && logstore.NeedsLoad(message.Entries) {
			g.startLoad(queue, message.Entries, func(loaded []*raftpb.Entry) {
				if loaded != nil {
					message.Entries = loaded
				}
			})
		} else if g.applyEntries(message) {
			queue.removeFirstMessage()
		}
	}
}

// deferAppend takes over message and returns true if it, or an earlier append to its recipient, needs
// a read. To raft this is a slow network, and its limit on bytes in flight bounds the queue.
func (g *Group) deferAppend(message *raftpb.Message) bool {
	if queue := g.logLoads.appends[message.GetTo()]; queue != nil {
		// raft repeats probes and empty appends on each heartbeat.
		last := queue.messages[len(queue.messages)-1]
		isRepeated := last.GetIndex() == message.GetIndex() && last.GetTerm() == message.GetTerm()
		if len(message.Entries) > 0 && !isRepeated {
			queue.addMessage(message)
		}
		return true
	}
	if !logstore.NeedsLoad(message.Entries) {
		return false
	}
	if g.logLoads.appends == nil {
		g.logLoads.appends = map[uint64]*messageQueue{}
	}
	g.logLoads.appends[message.GetTo()] = &messageQueue{messages: []*raftpb.Message{message}}
	g.sendLoadedAppends(message.GetTo())
	return true
}

// sendLoadedAppends drops an append whose term has ended or whose entries were discarded.
func (g *Group) sendLoadedAppends(replicaID uint64) {
	queue := g.logLoads.appends[replicaID]
	for ; len(queue.messages) > 0; queue.removeFirstMessage() {
		message := queue.messages[0]
		switch {
		case message.GetTerm() != g.term:
		case !logstore.NeedsLoad(message.Entries):
			g.sendLoaded(message)
		default:
			g.startLoad(queue, message.Entries, func(loaded []*raftpb.Entry) {
				if message.Entries = loaded; loaded == nil {
					queue.removeFirstMessage()
				}
				g.sendLoadedAppends(replicaID)
			})
			return
		}
	}
	delete(g.logLoads.appends, replicaID)
}

// PrepareFork returns nil once the entries for a Fork with these indexes are in memory, and
// ErrForkPending until then.
func (g *Group) PrepareFork(startIndex, index uint64) error {
	prepared := g.logLoads.forkEntries
	if index <= g.metadata.ForkIndex || len(prepared) > 0 && prepared[len(prepared)-1].GetIndex() == index {
		return nil
	}
	entries, err := logstore.MemoryStorage{Group: g.log}.Entries(startIndex+1, index+1, math.MaxUint64)
	if err != nil || !logstore.NeedsLoad(entries) {
		g.logLoads.forkEntries = entries
		return err
	}
	g.startLoad(&g.logLoads.applies, entries, func(loaded []*raftpb.Entry) { g.logLoads.forkEntries = loaded })
	return ErrForkPending
}
