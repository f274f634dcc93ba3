package bench

import (
	"testing"
	"time"
)

func TestTurnHasOneClientAndUpTo20Commits(t *testing.T) {
	options := Options{Workload: "turns", Rate: 1000, Duration: time.Second}
	options.applyDefaults()
	generator := newGenerator(newRun(options), 0, 1)
	turns, commitCounts, longestTurn := make([]turn, 20_000), make([]int, 20_000), 0
	for range 40 {
		readCount := 0
		for index := range turns {
			previous := turns[index]
			if !generator.advanceTurn(&turns[index]) {
				readCount++
				commitCounts[index] = 0
				continue
			}
			commitCounts[index]++
			longestTurn = max(longestTurn, commitCounts[index])
			if previous.hasStarted && turns[index].clientIndex != previous.clientIndex {
				t.Fatalf("turn %+v continued as %+v; expected the same client", previous, turns[index])
			}
		}
		requireNear(t, "share of reads", float64(readCount)/float64(len(turns)), 1/11.5, 0.1)
	}
	if longestTurn != 20 {
		t.Errorf("longest turn = %d commits; expected 20", longestTurn)
	}
}
