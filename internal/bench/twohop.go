package bench

import (
	"time"

	"github.com/qcommit/qcommit/client"
)

// primeSessions commits once to each slot of this generator, at 5,000 commits/s.
func (g *generator) primeSessions() {
	options := &g.run.options
	sentCount := 0
	for index := options.ProcessIndex + g.index*options.ProcessCount; index < g.run.table.slotCount; index += options.ProcessCount * g.count {
		g.sendCommit(-options.Warmup, index, false)
		if sentCount++; sentCount%50 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// GetTwoHopCounts returns the counts of each client, including priming and warmup.
func (r *Run) GetTwoHopCounts() (counts []client.TwoHopCounts) {
	for _, connection := range r.clients {
		counts = append(counts, connection.GetTwoHopCounts())
	}
	return counts
}
