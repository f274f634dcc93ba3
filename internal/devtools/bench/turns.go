package bench

import (
	"time"

	"github.com/qcommit/qcommit/client"
)

// turn is the state of a slot's current turn. The slot's mutex guards it.
type turn struct {
	hasStarted                        bool
	clientIndex, remainingCommitCount int
	// sender and generation are those of the last request.
	sender     *client.Client
	generation int64
}

// continueTurn sends the next commit of a slot's turn, or else the read that starts the next turn.
func (g *generator) continueTurn(scheduledTime time.Duration, slotIndex int) {
	slot := &g.run.table.slots[g.run.table.getOwnSlotIndex(slotIndex)]
	slot.mutex.Lock()
	generation := g.run.table.getGeneration(g.run.table.getOwnSlotIndex(slotIndex), scheduledTime)
	isInterrupted := slot.turn.generation != generation || slot.turn.sender != g.run.clients.getClient(slot.turn.clientIndex)
	if g.run.workload.hasWholeTurns && isInterrupted {
		slot.turn = turn{hasStarted: true}
	}
	isCommit := g.advanceTurn(&slot.turn)
	sender := g.run.clients.getClient(slot.turn.clientIndex)
	slot.turn.sender, slot.turn.generation = sender, generation
	slot.mutex.Unlock()
	if isCommit {
		g.sendCommit(scheduledTime, slotIndex, sender, false)
		return
	}
	session := g.lockSession(slotIndex, scheduledTime)
	session.mutex.Unlock()
	g.run.startRead(tailRead, sender, session, scheduledTime)
}

// advanceTurn accounts for one request, and reports whether it is a commit.
func (g *generator) advanceTurn(current *turn) (isCommit bool) {
	if !current.hasStarted {
		*current = turn{true, g.drawClientIndex(), g.drawRemainingCommitCount(), nil, 0}
	}
	if current.remainingCommitCount == 0 {
		*current = turn{true, g.drawClientIndex(), g.drawTurnLength(), nil, 0}
		return false
	}
	current.remainingCommitCount--
	return true
}

func (g *generator) drawTurnLength() int { return 1 + g.random.IntN(g.run.workload.maxTurnLength) }

// drawRemainingCommitCount returns what is left of a turn at a random request, by rejection sampling.
// If all slots started with a whole turn, a run would start with nothing but reads.
func (g *generator) drawRemainingCommitCount() int {
	for {
		count := g.random.IntN(g.run.workload.maxTurnLength + 1)
		if count <= g.drawTurnLength() {
			return count
		}
	}
}
