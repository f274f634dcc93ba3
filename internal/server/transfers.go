package server

import (
	"context"
	"time"
)

const (
	// contendedStallTimeout replaces Options.StallTimeout while other requests wait for a transfer's memory.
	contendedStallTimeout = 500 * time.Millisecond
	stallCheckInterval    = 100 * time.Millisecond
)

// transfer is reserved memory whose release depends on a client.
type transfer struct {
	connection *trackedConnection
	startTime  time.Time
}

// startTransfer records that a reservation of size waits for connection, until endTransfer is called.
func (b *budget) startTransfer(connection *trackedConnection, size int) (endTransfer func()) {
	class, _ := b.getClass(size)
	started := &transfer{connection, time.Now()}
	class.transfers.Store(started, nil)
	return func() { class.transfers.Delete(started) }
}

// startTransfers is budget.startTransfer for responses. It covers only the last budget of each, the
// node's, because a client that waits for its own memory delays nobody else.
func startTransfers(connection *trackedConnection, reservations ...*reservation) (endTransfers func()) {
	var endFunctions []func()
	for _, r := range reservations {
		if r.heldCount > 0 && r.size > maxInlineResponseSize/len(reservations) {
			endFunctions = append(endFunctions, r.budgets[len(r.budgets)-1].startTransfer(connection, r.size))
		}
	}
	return func() {
		for _, endTransfer := range endFunctions {
			endTransfer()
		}
	}
}

// closeStalledTransfers runs until ctx ends.
func (c *budgetClass) closeStalledTransfers(ctx context.Context) {
	ticker := time.NewTicker(stallCheckInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		c.stallChecks.Do(func() {
			for key := range c.transfers.Range {
				held := key.(*transfer)
				if min(time.Since(held.startTime), held.connection.getIdleTime()) >= contendedStallTimeout {
					c.transfers.Delete(held)
					held.connection.closeStalled()
				}
			}
		})
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}
