package simulation

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// describeCallKind returns the method and the kind of key of call, such as "put objects.data".
func describeCallKind(call storeCall) string {
	directory, _, _ := strings.Cut(call.key, "/")
	if strings.HasPrefix(call.key, format.ObjectPrefix) && call.method != "list" {
		directory += path.Ext(call.key)
	}
	return call.method + " " + directory
}

// A large cluster at a light load has this ratio of partitions to nodes, and its partitions flush by age. The counted
// time includes merges, collections and the expiry of deduplication sections.
func TestLightLoadHasFewStoreCallsPerPartition(t *testing.T) {
	const partitionCount, countedTime, maxCallsPerSecond = 6, 10 * time.Minute, 250.0 / 400
	t.Parallel()
	_, err := runScriptWithin(time.Hour, *firstSeed, getLogOutput(), func(sim *simulatedCluster) {
		drawn, defaults := &sim.settings, node.GetDefaultSettings()
		drawn.Settings, drawn.largeMessageProbability, drawn.oldBinaryProbability = defaults, 0, 0
		drawn.SegmentSize, drawn.DiskCacheSize = 1<<20, 16<<20
		drawn.nodeCount, drawn.partitionCount, drawn.sessionCount = replicaCount, partitionCount, 24
		sim.startCluster()
		s := &scenario{client: sim.newClient()}
		s.waitForInitialSplits()
		sessionIDs := map[uint64]string{}
		for _, session := range s.sessions {
			firstHash, _ := s.findSessionGroup(session.id)
			sessionIDs[firstHash] = session.id
		}
		runLoad := func(duration time.Duration) {
			for endTime := s.main.Elapsed() + duration; s.main.Elapsed() < endTime; s.sleep(2 * time.Second) {
				for _, firstHash := range slices.Sorted(maps.Keys(sessionIDs)) {
					s.requireWrite(s.newAppend(sessionIDs[firstHash]))
				}
			}
		}
		runLoad(6 * time.Minute)
		counts := map[string]int{}
		s.store.intercept = func(call storeCall) storeOutcome {
			counts[describeCallKind(call)]++
			return storeOutcome{}
		}
		runLoad(countedTime)
		// These are the polls of the controller leader, whatever the size of the cluster.
		counts["get cluster.json"] -= counts["get init"]
		for _, kind := range []string{"get init", "list settings", "get settings", "list latest"} {
			delete(counts, kind)
		}
		flushCount, callCount, report := float64(counts["put manifests"]), 0, ""
		for _, kind := range slices.Sorted(maps.Keys(counts)) {
			callCount += counts[kind]
			report += fmt.Sprintf("\n%6.2f %s", float64(counts[kind])/flushCount, kind)
		}
		rate := float64(callCount) / countedTime.Seconds() / float64(len(sessionIDs))
		t.Logf("%d partitions, %.0f publications, %.3f calls/s per partition; per publication:%s",
			len(sessionIDs), flushCount, rate, report)
		if rate > maxCallsPerSecond {
			s.fail("a partition made %.3f store calls per second, expected at most %.3f", rate, maxCallsPerSecond)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
