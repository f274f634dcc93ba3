package poller

import "time"

// pausedConnections holds the connections that have left the selector after Conn.PauseInput. The poller reads each at
// the end of its pause, so one that pauses again costs neither a timer nor a change of the selector.
type pausedConnections struct {
	entries []pausedConnection
	// nextEndTime is the earliest endTime in entries.
	nextEndTime time.Time
}

type pausedConnection struct {
	connection *Conn
	endTime    time.Time
}

func (p *pausedConnections) addConnection(c *Conn, endTime time.Time) {
	if len(p.entries) == 0 || endTime.Before(p.nextEndTime) {
		p.nextEndTime = endTime
	}
	p.entries = append(p.entries, pausedConnection{c, endTime})
}

// limitSleepTime shortens sleepTime to the end of the next pause.
func (p *pausedConnections) limitSleepTime(now time.Time, sleepTime time.Duration) time.Duration {
	if len(p.entries) == 0 {
		return sleepTime
	}
	return min(sleepTime, max(0, p.nextEndTime.Sub(now)))
}

func (p *pausedConnections) hasDueConnection() bool {
	return len(p.entries) > 0 && time.Until(p.nextEndTime) <= 0
}

// moveDueConnections appends to ready the connections whose pause has ended by now.
func (p *pausedConnections) moveDueConnections(now time.Time, ready []*Conn) []*Conn {
	if now.Before(p.nextEndTime) {
		return ready
	}
	entries := p.entries
	p.entries = entries[:0]
	for _, entry := range entries {
		if entry.endTime.After(now) {
			p.addConnection(entry.connection, entry.endTime)
		} else {
			ready = append(ready, entry.connection)
		}
	}
	clear(entries[len(p.entries):])
	return ready
}
