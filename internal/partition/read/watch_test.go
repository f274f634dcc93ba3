package read

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

func newWatchedPartition() *Replica {
	node := &replica.Node{Options: replica.Options{Runtime: sched.NewSystemRuntime()}}
	return &Replica{State: &replica.State{Node: node}}
}

func TestRemovalOfManyWatchesTakesLinearTime(t *testing.T) {
	p, watches := newWatchedPartition(), make([]*watch, 300_000)
	for index := range watches {
		watches[index] = p.addWatch("a")
	}
	// Linear removal takes milliseconds, and quadratic removal a minute.
	deadline := time.Now().Add(10 * time.Second)
	for index, removed := range watches {
		p.removeWatch(removed)
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %d of %d removals", index, len(watches))
		}
	}
	if len(p.watches) != 0 {
		t.Errorf("%d sessions have watches, expected 0", len(p.watches))
	}
}

func TestLateRemovalKeepsNewerWatches(t *testing.T) {
	p := newWatchedPartition()
	expired := p.addWatch("a")
	p.wakeSession("a")
	newer := p.addWatch("a")
	p.removeWatch(expired)
	p.wakeSession("a")
	if !newer.change.IsSet() {
		t.Error("the newer watch missed a change")
	}
}
