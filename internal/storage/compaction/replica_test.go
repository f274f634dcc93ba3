package compaction

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// replicatedCall is a PUT, or a DELETE if data is nil.
type replicatedCall struct {
	arrivalTime time.Time
	key         string
	data        []byte
}

// bucketReplica receives each call after its own random delay of up to maxLag.
type bucketReplica struct {
	cluster *historyCluster
	calls   []replicatedCall
}

func startReplication(c *historyCluster, random *rand.Rand, maxLag time.Duration, copiesDeletes bool) *bucketReplica {
	r := &bucketReplica{cluster: c}
	for _, object := range c.ListObjects("") {
		data, err := c.Store.Get(context.Background(), object.Key, 0, object.Size)
		c.Check(err)
		r.calls = append(r.calls, replicatedCall{key: object.Key, data: data})
	}
	addCall := func(key string, data []byte) {
		lag := time.Duration(random.Int64N(int64(maxLag)))
		r.calls = append(r.calls, replicatedCall{c.Runtime.Now().Add(lag), key, data})
	}
	c.Store.ObservePut = func(key string, data []byte) { addCall(key, append([]byte{}, data...)) }
	if copiesDeletes {
		c.Store.ObserveDelete = func(key string) { addCall(key, nil) }
	}
	return r
}

// copyStore returns the calls that have arrived.
func (r *bucketReplica) copyStore() *memstore.Store {
	store := memstore.New()
	slices.SortStableFunc(r.calls, func(a, b replicatedCall) int { return a.arrivalTime.Compare(b.arrivalTime) })
	for _, call := range r.calls {
		switch {
		case call.arrivalTime.After(r.cluster.Runtime.Now()):
		case call.data == nil:
			r.cluster.Check(store.Delete(context.Background(), []string{call.key}))
		default:
			r.cluster.Check(store.Put(context.Background(), call.key, call.data))
		}
	}
	return store
}

// checkLastCompleteState requires for each partition a state that the model had, and no older one than maxLag ago.
func (r *bucketReplica) checkLastCompleteState(maxLag time.Duration) {
	c, store := r.cluster, r.copyStore()
	states, err := bucket.LoadLastCompleteStates(context.Background(), c.Runtime, store, false)
	c.Check(err)
	exported, err := c.ExportStates(store, states)
	c.Check(err)
	firstIndex := len(c.snapshots) - 1
	for firstIndex > 0 && c.Runtime.Now().Sub(c.snapshots[firstIndex].time) < maxLag {
		firstIndex--
	}
	for _, state := range states {
		isRestored := func(s snapshot) bool {
			for id := range c.Sessions {
				if keyspace.GetSessionRange(state.Manifest).ContainsID(id) &&
					!treetest.IsExportOf(exported[id], s.sessions[id]) {
					return false
				}
			}
			return true
		}
		if !slices.ContainsFunc(c.snapshots[firstIndex:], isRestored) {
			c.Fatalf("%s is no state of the last %v", state.SourceID.GetKey(), maxLag)
		}
	}
}

func TestLastCompleteStateOfLaggingReplicaLosesAtMostTheLag(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		runHistoryTest(t, seed, 4*time.Minute, func(c *historyCluster) {
			c.setLayout(drawLayout(t))
			c.drawFlushes(t)
			c.AdvanceTime(c.historyWindow / 2)
			maxLag := c.historyWindow / time.Duration(rapid.SampledFrom([]int{3, 3, 6, 60}).Draw(t, "lag divisor"))
			replica := startReplication(c, rand.New(rand.NewPCG(seed, 0)), maxLag,
				rapid.Bool().Draw(t, "copies deletes"))
			for range rapid.IntRange(5, 20).Draw(t, "action count") {
				switch rapid.SampledFrom([]string{"flush", "flush", "flush", "split", "sleep"}).Draw(t, "action") {
				case "flush":
					c.drawFlushes(t)
				case "sleep":
					c.AdvanceTime(c.historyWindow)
				case "split":
					partitionIndex := rapid.IntRange(0, len(c.Partitions)-1).Draw(t, "partition")
					c.runWithoutMaintainers(func() { c.Split(partitionIndex) })
					c.publishPartitions()
				}
				c.AdvanceTime(time.Duration(rapid.IntRange(0, 20).Draw(t, "seconds")) * time.Second)
				replica.checkLastCompleteState(maxLag)
			}
		})
	})
}

// The history of an idle partition has expired. Of the next flush and collection, only the DELETEs and the copy arrive.
func TestLastCompleteStateSurvivesDeleteThatOvertakesItsRecord(t *testing.T) {
	runHistoryTest(t, 1, 4*time.Minute, func(c *historyCluster) {
		c.Append("a", c.NewMessages(1, 100)...)
		c.flushChanges()
		c.AdvanceTime(c.eraseDeadline)
		replica := startReplication(c, rand.New(rand.NewPCG(1, 0)), time.Microsecond, true)
		c.Append("b", c.NewMessages(1, 100)...)
		c.flushChanges()
		c.AdvanceTime(c.historyWindow / 3)
		replica.calls = slices.DeleteFunc(replica.calls, func(call replicatedCall) bool {
			return !call.arrivalTime.IsZero() && call.data != nil &&
				!strings.HasPrefix(call.key, bucket.ManifestCopyPrefix)
		})
		replica.checkLastCompleteState(c.historyWindow)
	})
}

// A replica that receives no deletes has every old state. One lost object must not select an erased one.
func TestLastCompleteStateHasNoErasedData(t *testing.T) {
	runHistoryTest(t, 1, defaultEraseDeadline, func(c *historyCluster) {
		replica := startReplication(c, rand.New(rand.NewPCG(1, 0)), time.Second, false)
		c.cancel()
		c.Append("erased", c.NewMessages(1, 100)...)
		c.flushChanges()
		knownObjects := c.ListObjects(format.ObjectPrefix)
		c.Delete("erased")
		c.Append("a", c.NewMessages(1, 100)...)
		c.flushChanges()
		c.AdvanceTime(defaultEraseDeadline + time.Minute)
		c.Append("b", c.NewMessages(1, 100)...)
		c.flushChanges()
		c.AdvanceTime(time.Second)
		store := replica.copyStore()
		for _, object := range c.ListObjects(format.ObjectPrefix) {
			if strings.HasSuffix(object.Key, ".data") && !slices.Contains(knownObjects, object) {
				c.Check(store.Delete(context.Background(), []string{object.Key}))
			}
		}
		_, err := bucket.LoadLastCompleteStates(context.Background(), c.Runtime, store, false)
		if !errors.Is(err, bucket.ErrNoState) {
			c.Fatalf("the selection has error %v, expected bucket.ErrNoState", err)
		}
		states, err := bucket.LoadLastCompleteStates(context.Background(), c.Runtime, store, true)
		if c.Check(err); states[0].SourceID != format.GetManifestID(c.Partitions[0].GetManifest()) {
			c.Fatalf("with missing data the selection is %s, expected the newest manifest", states[0].SourceID.GetKey())
		}
	})
}

// The DELETE of a partition's initial manifest has overtaken its history record and the first index file.
func TestLastCompleteStateAllowsMissingIndexFileOfOnlyManifest(t *testing.T) {
	runHistoryTest(t, 1, defaultEraseDeadline, func(c *historyCluster) {
		c.cancel()
		ctx, initialKey := context.Background(), format.GetManifestID(c.Partitions[0].GetManifest()).GetKey()
		c.Append("a", c.NewMessages(1, 100)...)
		c.flushChanges()
		newest := c.Partitions[0].GetManifest()
		c.Check(bucket.WriteManifestCopy(ctx, c.Store, newest))
		c.Check(c.Store.Delete(ctx, []string{initialKey, format.GetFileID(newest.Runs[0].File).GetIndexKey(0)}))
		if _, err := bucket.LoadLastCompleteStates(ctx, c.Runtime, c.Store, false); !errors.Is(err, bucket.ErrNoState) {
			c.Fatalf("the selection has error %v, expected bucket.ErrNoState", err)
		}
		states, err := bucket.LoadLastCompleteStates(ctx, c.Runtime, c.Store, true)
		if c.Check(err); states[0].SourceID != format.GetManifestID(newest) {
			c.Fatalf("with missing data the selection is %s, expected the newest manifest", states[0].SourceID.GetKey())
		}
	})
}
