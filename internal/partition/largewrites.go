package partition

import (
	"cmp"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// delayPerByte orders the waiting large writes: one of 16 MiB lets smaller ones go first for 1 s.
const delayPerByte = 60 * time.Nanosecond

// largeWrite is a write whose payload exceeds the fragment size.
type largeWrite struct {
	queuedWrite
	// successors holds the later writes to its session, which must be evaluated after it.
	successors []queuedWrite
	// fragments describes the proposed prefix of the payload.
	fragments logentry.FragmentList
}

// largeWrites proposes one large write at a time, as paced fragments between the entries of other
// sessions and then as a record. A small commit therefore waits for one window of fragments at most.
// See journal/isolation.md.
type largeWrites struct {
	// sessions holds current and the elements of waiting.
	sessions map[session.Key]*largeWrite
	waiting  []*largeWrite
	// current is nil or admitted. No seal is proposed before its record.
	current *largeWrite
	window  fragmentWindow
}

func (l *largeWrites) hasSession(key session.Key) bool { return l.sessions[key] != nil }

// addWrite requires that the session of write has no large write.
func (l *largeWrites) addWrite(write queuedWrite) {
	if l.sessions == nil {
		l.sessions = map[session.Key]*largeWrite{}
	}
	l.sessions[write.Key] = &largeWrite{queuedWrite: write}
	l.waiting = append(l.waiting, l.sessions[write.Key])
}

func (l *largeWrites) addSuccessor(write queuedWrite) {
	large := l.sessions[write.Key]
	large.successors = append(large.successors, write)
}

func (l *largeWrites) takeNext() *largeWrite {
	getTurn := func(write *largeWrite) time.Duration {
		return write.arrivedAt + time.Duration(len(write.Payload))*delayPerByte
	}
	next := slices.MinFunc(l.waiting, func(a, b *largeWrite) int { return cmp.Compare(getTurn(a), getTurn(b)) })
	l.waiting = slices.DeleteFunc(l.waiting, func(other *largeWrite) bool { return other == next })
	return next
}

// takeAll removes and returns the waiting writes and then the current one.
func (l *largeWrites) takeAll() []*largeWrite {
	writes := l.waiting
	if l.current != nil {
		writes = append(writes, l.current)
	}
	*l = largeWrites{window: l.window}
	return writes
}

// deferWrite takes over write and returns true if it is large or follows a deferred one to its session.
func (w *writer) deferWrite(write queuedWrite) bool {
	switch {
	case write.IsFragmented:
		return false
	case w.largeWrites.hasSession(write.Key):
		w.largeWrites.addSuccessor(write)
	case w.pageLoads.hasSession(write.Key):
		w.pageLoads.addSuccessor(write)
	case len(write.Payload) > w.node.FragmentSize:
		w.largeWrites.addWrite(write)
	default:
		return false
	}
	return true
}

// processWrites gives the large writes the first turn, so that a full queue cannot starve their records.
func (p *partition) processWrites() {
	if p.writer != nil {
		p.writer.pageLoads.refuseExpiredLoads(p.shard.host.Now(), errPageLoadTimeout)
	}
	p.advanceLargeWrites()
	p.processQueue()
	for p.advanceLargeWrites() {
		p.processQueue()
	}
}

// advanceLargeWrites returns true if it has ended a write, whose successors are then in the queue.
func (p *partition) advanceLargeWrites() bool {
	w := p.writer
	if w == nil || len(w.largeWrites.sessions) == 0 {
		return false
	}
	l := &w.largeWrites
	switch {
	case !p.mayAcceptWrites() || p.state.Group.GetVoterCount() == 1:
		w.refuseLargeWrites(p.newUnreadyError())
		return false
	case w.isStalled():
		w.refuseLargeWrites(p.newStalledError())
		return false
	case !w.hasSpaceForFragments():
		// Fragments that cannot commit would block the entries that release space.
		w.refuseLargeWrites(w.newBufferFullError(timeouts.BufferFullRetryDelay))
		return false
	case !p.state.Group.CanPropose() || l.current == nil && p.flushes.NeedsSeal():
		return false
	}
	if l.current == nil {
		next := l.takeNext()
		isAdmitted := w.admitLargeWrite(next)
		if !isAdmitted {
			w.endLargeWrite(next)
			return true
		}
		l.current = next
	}
	current := l.current
	if w.pageLoads.hasSession(current.Key) || !w.proposeFragments(current) || !w.hasCapacity() {
		return false
	}
	final := current.queuedWrite
	final.Write = new(*current.Write)
	final.Payload = current.fragments.Encode()
	final.IsFragmented = true
	w.proposeEntry([]queuedWrite{final})
	if w.pageLoads.hasSession(current.Key) {
		return false
	}
	w.endLargeWrite(current)
	return true
}

// admitLargeWrite returns true or answers write. It runs before the first fragment, so that a duplicate, a
// conflict or a refusal adds nothing to the log. The evaluation that counts is that of the record.
func (w *writer) admitLargeWrite(write *largeWrite) bool {
	if w.shard.host.Now()-write.arrivedAt > timeouts.LargeWrite {
		w.refuse(write.queuedWrite, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"partition %016x has replicated other large commits for %s", w.state.Group.ID(), timeouts.LargeWrite))
		return false
	}
	now := w.state.Group.GetCommitTime().UnixMicro()
	return w.acceptWrite(write.queuedWrite, now, w.state.Group.LimitCommitTime(now), w.state.Group.GetQuorumLevel(),
		&session.Record{})
}

// proposeFragments fills the window, and returns true once the whole payload is proposed.
func (w *writer) proposeFragments(write *largeWrite) bool {
	window := &w.largeWrites.window
	for list := &write.fragments; list.PayloadSize < len(write.Payload); {
		if !window.hasCapacity() {
			return false
		}
		fragment := write.Payload[list.PayloadSize:min(len(write.Payload), list.PayloadSize+w.node.FragmentSize)]
		w.shard.entryBuffer = append(append(w.shard.entryBuffer[:0], logentry.FragmentVersion, byte(logentry.Fragment)),
			fragment...)
		index := w.state.Propose(w.shard.entryBuffer)
		window.addFragment(index, w.shard.host.Now())
		list.PayloadSize, list.Indexes = list.PayloadSize+len(fragment), append(list.Indexes, index)
		w.metrics.fragments.Inc()
	}
	return true
}

func (w *writer) endLargeWrite(write *largeWrite) {
	w.largeWrites.current = nil
	delete(w.largeWrites.sessions, write.Key)
	w.partition.queue = slices.Insert(w.partition.queue, 0, write.successors...)
}

// refuseLargeWrites answers the deferred writes. None has a record, so none takes effect.
func (w *writer) refuseLargeWrites(err *pb.Error) {
	if current := w.largeWrites.current; current != nil {
		w.pageLoads.endLoad(current.Key)
	}
	for _, write := range w.largeWrites.takeAll() {
		w.refuse(write.queuedWrite, err)
		for _, successor := range write.successors {
			w.refuse(successor, err)
		}
	}
}
