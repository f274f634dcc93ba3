package treetest

import (
	"fmt"
	"strings"

	"pgregory.net/rapid"
)

// GetSessionID returns the ID of a session of DrawChange. From number 9 on, IDs are near the length limit.
func GetSessionID(number int) string {
	return fmt.Sprint(number) + strings.Repeat("x", min(1, number/9)*1000)
}

// DrawChange applies a random append, truncation, trim or delete to one of sessionCount sessions.
func (c *Cluster) DrawChange(t *rapid.T, sessionCount int) {
	id := GetSessionID(rapid.IntRange(0, sessionCount-1).Draw(t, "session"))
	session, operation := c.Sessions[id], rapid.IntRange(0, 9).Draw(t, "operation")
	switch {
	case operation == 0:
		for _, delta := range c.NewDeltas(rapid.IntRange(1, 12).Draw(t, "delta count")) {
			c.Append(id, delta)
		}
	case session == nil || session.Head.IsDeleted || operation < 6:
		c.Append(id, c.NewMessages(rapid.IntRange(0, 4).Draw(t, "message count"),
			rapid.SampledFrom([]int{16, 16, 40, 20_000}).Draw(t, "size"))...)
	case operation == 6:
		c.Delete(id)
	case operation == 7:
		c.Trim(id, rapid.Uint64Range(session.Head.FirstIndex, session.Head.NextIndex).Draw(t, "trim index"))
	default:
		c.Truncate(id, session.Head.NextIndex-rapid.Uint64Range(0, session.Head.NextIndex).Draw(t, "truncated count"))
	}
}
