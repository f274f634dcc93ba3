package router

import (
	"cmp"
	"slices"
)

// slotBits is the number of low bits of a request ID that hold the slot of its call.
const slotBits = 24

// callTable holds the incomplete calls. Because a request ID names its slot, matching a response
// touches one cache line and no other call, which keeps the client's critical sections short.
type callTable struct {
	slots         []*call
	freeSlots     []uint32
	lastSequence  uint64
	lastAttemptID uint64
}

func (t *callTable) getCount() int { return len(t.slots) - len(t.freeSlots) }

func (t *callTable) isEmpty() bool { return t.getCount() == 0 }

func (t *callTable) add(call *call) {
	t.lastSequence++
	call.sequence = t.lastSequence
	if last := len(t.freeSlots) - 1; last >= 0 {
		call.slot, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
		t.slots[call.slot] = call
	} else {
		call.slot, t.slots = uint32(len(t.slots)), append(t.slots, call)
	}
}

func (t *callTable) remove(call *call) {
	t.slots[call.slot], t.freeSlots = nil, append(t.freeSlots, call.slot)
}

// newAttemptID returns a request ID for call. An ID can repeat only after 2^40 attempts.
func (t *callTable) newAttemptID(call *call) uint64 {
	t.lastAttemptID += 1 << slotBits
	return t.lastAttemptID | uint64(call.slot)
}

// findAttempt returns the call whose attempt in flight has id, or nil.
func (t *callTable) findAttempt(id uint64) *call {
	if slot := int(id % (1 << slotBits)); slot < len(t.slots) {
		if call := t.slots[slot]; call != nil && call.state == callInFlight && call.attempt.id == id {
			return call
		}
	}
	return nil
}

// filter returns the matching calls in submission order. The table may change while they are processed.
func (t *callTable) filter(isMatch func(*call) bool) (matches []*call) {
	for _, call := range t.slots {
		if call != nil && isMatch(call) {
			matches = append(matches, call)
		}
	}
	slices.SortFunc(matches, func(a, b *call) int { return cmp.Compare(a.sequence, b.sequence) })
	return matches
}
