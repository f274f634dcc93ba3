package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// logLoader holds raft's messages whose entries have left memory, while other tasks read them. The event
// loop therefore never waits for the disk. See journal/event-loop-reads.md.
type logLoader struct {
	*replicaState
	group  loaderGroup
	buffer EntryBuffer
	host   nodeView
	log    *logstore.Group
	store  *logstore.Store

	applies messageQueue
	// appends holds the nonempty queues, by the replica ID of the recipient.
	appends map[uint64]*messageQueue
	// splitEntries passes the entries from PrepareSplit to Split.
	splitEntries []*raftpb.Entry
}

// loaderGroup is what a logLoader uses of its Group.
type loaderGroup interface {
	failOnError(err error)
	Wake()
	applyEntries(message *raftpb.Message) bool
	sendLoaded(message *raftpb.Message)
	isRunning() bool
}

// messageQueue keeps messages in order while the first one waits for a read.
type messageQueue struct {
	messages  []*raftpb.Message
	isLoading bool
}

func (q *messageQueue) addMessage(message *raftpb.Message) { q.messages = append(q.messages, message) }

func (q *messageQueue) removeFirstMessage() { q.messages = slices.Delete(q.messages, 0, 1) }

func (l *logLoader) canApplyEntries() bool {
	if queue := &l.applies; len(queue.messages) == 0 || queue.isLoading {
		return false
	}
	return l.buffer.MayApply()
}

// isApplyBlocked reports whether committed entries wait for a read, or for EntryBuffer.MayApply.
func (l *logLoader) isApplyBlocked() bool { return len(l.applies.messages) > 0 }

// applyLoadedEntries runs after a Ready, so that a snapshot that raft has accepted is already restored.
func (l *logLoader) applyLoadedEntries() {
	queue := &l.applies
	for l.canApplyEntries() && l.group.isRunning() {
		message := queue.messages[0]
		isOvertaken := message.Entries[len(message.Entries)-1].GetIndex() <= l.appliedIndex
		if !isOvertaken && logstore.NeedsLoad(message.Entries) {
			l.startLoad(queue, message.Entries, func(loaded []*raftpb.Entry) {
				if loaded != nil {
					message.Entries = loaded
				}
			})
		} else if l.group.applyEntries(message) {
			queue.removeFirstMessage()
		}
	}
}

// loadEntriesAndSend takes over message and returns true if it, or an earlier append to its recipient, needs
// a read. To raft this is a slow network, and its limit on bytes in flight bounds the queue.
func (l *logLoader) loadEntriesAndSend(message *raftpb.Message) bool {
	if queue := l.appends[message.GetTo()]; queue != nil {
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
	if l.appends == nil {
		l.appends = map[uint64]*messageQueue{}
	}
	l.appends[message.GetTo()] = &messageQueue{messages: []*raftpb.Message{message}}
	l.sendLoadedAppends(message.GetTo())
	return true
}

// sendLoadedAppends drops an append whose term has ended or whose entries were discarded.
func (l *logLoader) sendLoadedAppends(replicaID uint64) {
	queue := l.appends[replicaID]
	for ; len(queue.messages) > 0; queue.removeFirstMessage() {
		message := queue.messages[0]
		switch {
		case message.GetTerm() != l.term:
		case !logstore.NeedsLoad(message.Entries):
			l.group.sendLoaded(message)
		default:
			l.startLoad(queue, message.Entries, func(loaded []*raftpb.Entry) {
				message.Entries = loaded
				if loaded == nil {
					queue.removeFirstMessage()
				}
				l.sendLoadedAppends(replicaID)
			})
			return
		}
	}
	delete(l.appends, replicaID)
}

// startLoad pauses queue until it passes the result of logstore.Group.StartLoad to callback.
func (l *logLoader) startLoad(queue *messageQueue, entries []*raftpb.Entry, callback func(loaded []*raftpb.Entry)) {
	queue.isLoading = true
	// raft hands out a message before the append of its newest entries to the log.
	l.host.Post(func() {
		l.log.StartLoad(entries, func(loaded []*raftpb.Entry) {
			l.host.Post(func() {
				queue.isLoading = false
				if l.group.failOnError(l.store.GetFailure()); l.group.isRunning() {
					callback(loaded)
					l.group.Wake()
				}
			})
		})
	})
}
