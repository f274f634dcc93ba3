package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// countPartitionsByShard returns the number of partitions on each shard of m.
func (m *machine) countPartitionsByShard() (counts []int) {
	for index, loop := range m.node.Host().Loops() {
		counts = append(counts, len(loop.Groups()))
		if index == 0 {
			counts[0]-- // All three nodes have a replica of the controller.
		}
	}
	return counts
}

func TestPartitionsSpreadOverTheShardsAtSplitsAndRestarts(t *testing.T) {
	runScenario(t, func(s *settings) { s.ShardCount = 2 }, func(s *scenario) {
		s.waitForInitialSplits()
		s.splitPartition(s.a)
		s.waitUntil("the repair of all groups", s.checkReplication)
		for _, expected := range [][]int{nil, {1, 1, 1, 1}, {4}, {2, 1, 1}} {
			s.commitToAllSessions()
			if expected != nil {
				s.settings.ShardCount = len(expected)
				s.crashMachines(true, s.a)
				s.waitUntil("the repair of all groups", s.checkReplication)
			}
			counts := s.a.countPartitionsByShard()
			if slices.Min(counts) == 0 || expected != nil && !slices.Equal(counts, expected) {
				s.fail("the shards have %v partitions, expected %v and none empty", counts, expected)
			}
		}
	})
}

// The frames of the node's other loops can keep it live, and the leader's own silence must then reveal the stall.
func TestPartitionsOfAStalledShardElectOtherLeaders(t *testing.T) {
	runScenario(t, func(s *settings) { s.ShardCount = 3 }, func(s *scenario) {
		s.waitForInitialSplits()
		s.selectGroup(1 << 63)
		s.a.stallLoop(s.a.node.Host().FindLoop(1<<63), time.Minute)
		startTime := s.scheduler.Elapsed()
		s.commitToAllSessions()
		if duration := s.scheduler.Elapsed() - startTime; duration > 10*time.Second {
			s.fail("a commit beside the stalled shard took %v, expected at most 10 s", duration)
		}
		s.sleep(time.Minute)
	})
}

func TestSpilledTablesFollowTheirReplicasToOtherShards(t *testing.T) {
	configure := func(s *settings) { useBacklog(s); s.partitionCount, s.ShardCount = 4, 1 }
	runScenario(t, configure, func(s *scenario) {
		listTables := func() (locations []string) {
			s.requireSuccess(s.c.visitFiles(func(location string, _ []byte) error {
				if strings.Contains(location, "backlog/") {
					locations = append(locations, location)
				}
				return nil
			}))
			return locations
		}
		s.store.outageCount++
		s.spillEarlierWrites()
		s.spillEarlierWrites()
		s.sleep(10 * time.Second)
		previous := listTables()
		s.settings.ShardCount = 4
		s.crashMachines(false, s.c)
		s.sleep(10 * time.Second)
		// A merge may replace a few.
		isNew := func(location string) bool { return !slices.Contains(previous, location) }
		kept := slices.DeleteFunc(listTables(), isNew)
		if 2*len(kept) <= len(previous) {
			s.fail("%d of %d tables remain after the restart, expected most", len(kept), len(previous))
		}
		s.store.outageCount--
	})
}
