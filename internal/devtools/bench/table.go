package bench

import (
	"fmt"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// In a workload with removals, one in deletedSlotDivisor slots deletes its sessions when they
	// end, and one in trimmedSessionDivisor sessions trims itself.
	deletedSlotDivisor    = 5
	trimmedSessionDivisor = 10
	// shortSessionSlotCount is the number of live sessions of a workload with stored sessions.
	shortSessionSlotCount = 1000
)

// slot holds one live session after another. Which one is a function of the scheduled time, so the
// processes of a run agree on it without communication.
type slot struct {
	mutex      sync.Mutex
	generation int64
	current    *session
	turn       turn
}

// sessionTable holds the sessions of a run.
type sessionTable struct {
	options  *Options
	workload *workload
	prefix   string
	slots    []slot
	// slotCount is the number of slots to draw from. Those from firstPrivateSlot on belong to one
	// process each, because deletes and history replacements need a single writer.
	slotCount, firstPrivateSlot int
	// The slots from firstDeletedSlot on delete their sessions, if the workload has removals.
	firstDeletedSlot int

	mutex sync.Mutex // guards the fields below
	// sessions holds the sessions for the final verifications, including the ended ones.
	sessions       []*session
	storedSessions map[int]*session
	storedCursor   uint64
}

func newSessionTable(options *Options, workload *workload) *sessionTable {
	table := &sessionTable{
		options: options, workload: workload, prefix: "bench/" + options.RunID + "/", slotCount: options.SessionCount,
		storedSessions: map[int]*session{},
		storedCursor:   xxhash.Sum64String(options.RunID) % uint64(options.SessionCount),
	}
	if workload.storedCommitShare > 0 {
		table.slotCount = shortSessionSlotCount
	}
	table.firstDeletedSlot = table.slotCount
	if workload.hasRemovals {
		table.firstDeletedSlot -= table.slotCount / deletedSlotDivisor
	}
	if !workload.isSerial {
		table.firstPrivateSlot = table.firstDeletedSlot
	}
	table.slots = make([]slot, table.slotCount+options.ProcessCount)
	return table
}

// getGeneration returns the number of sessions that have ended in a slot by offset.
func (t *sessionTable) getGeneration(slotIndex int, offset time.Duration) int64 {
	mean := t.workload.meanLifetime
	if mean == 0 || t.slotCount == 1 {
		return 0
	}
	hash := mixHash(t.options.Seed, uint64(slotIndex))
	lifetime := mean/2 + time.Duration(hash%uint64(mean))
	return int64((offset + t.options.Warmup + time.Duration(mixHash(hash, 0)%uint64(lifetime))) / lifetime)
}

// getOwnSlotIndex replaces the private slot of another process by a neighboring one of this process.
func (t *sessionTable) getOwnSlotIndex(slotIndex int) int {
	if slotIndex < t.firstPrivateSlot {
		return slotIndex
	}
	return slotIndex + t.options.ProcessIndex - (slotIndex-t.firstPrivateSlot)%t.options.ProcessCount
}

// lockSession returns the session of a slot at offset, with its mutex locked. deletable is the slot's
// previous session if this call ended it and it is to be deleted now.
func (t *sessionTable) lockSession(slotIndex int, offset time.Duration) (current, deletable *session) {
	isPrivate := slotIndex >= t.firstPrivateSlot
	slotIndex = t.getOwnSlotIndex(slotIndex)
	slot, generation := &t.slots[slotIndex], t.getGeneration(slotIndex, offset)
	slot.mutex.Lock()
	if slot.current != nil && generation <= slot.generation {
		return slot.current, nil
	}
	if previous := slot.current; previous != nil {
		previous.hasEnded = true
		if previous.isDeletableLocked() {
			deletable = previous
		}
	}
	current = newSession(fmt.Sprintf("%s%07d-%d", t.prefix, slotIndex, generation), &slot.mutex)
	current.isShared = !isPrivate && t.options.ProcessCount > 1
	current.isTrimmed = t.workload.hasRemovals &&
		mixHash(uint64(slotIndex), uint64(generation)+1)%trimmedSessionDivisor == 0
	current.isDeletedAtEnd = t.workload.hasRemovals && slotIndex >= t.firstDeletedSlot
	slot.current, slot.generation = current, generation
	if isInSample(current.hash, 1-t.options.UnverifiedShare) {
		t.mutex.Lock()
		t.sessions = append(t.sessions, current)
		t.mutex.Unlock()
	}
	return current, deletable
}

// isInSample selects share (0 to 1) of the sessions. A larger share includes every smaller one.
func isInSample(sessionHash uint64, share float64) bool {
	return float64(sessionHash>>11)/(1<<53) < share
}

func newSession(id string, mutex *sync.Mutex) *session {
	return &session{id: id, hash: xxhash.Sum64String(id), mutex: mutex}
}

// isDeletableLocked requires that no commit can recreate the session after its delete.
func (s *session) isDeletableLocked() bool {
	return s.isDeletedAtEnd && s.hasEnded && s.incompleteCount == 0 && len(s.unknownKeys) == 0 && s.version != 0
}

// getNextStoredSession visits the stored sessions in a scattered order, and repeats none before it
// has visited all.
func (t *sessionTable) getNextStoredSession() *session {
	const stride = 2654435761 // a prime above maxSessionCount
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := uint64(t.options.SessionCount)
	t.storedCursor = (t.storedCursor + uint64(t.options.ProcessCount)) % count
	index := int((t.storedCursor + uint64(t.options.ProcessIndex)) * stride % count)
	stored := t.storedSessions[index]
	if stored == nil {
		stored = newSession(t.options.formatStoredID(index), new(sync.Mutex))
		stored.storedLength = uint64(t.options.StoredCommitCount) * storedMessageCount
		stored.isShared, stored.nextIndex = true, stored.storedLength
		t.storedSessions[index], t.sessions = stored, append(t.sessions, stored)
	}
	return stored
}
