package bucket_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func deleteNewestManifest(c *treetest.Cluster, p *treetest.Partition) {
	c.DamageObject(format.GetManifestID(p.GetManifest()).GetKey(), treetest.Deletion)
}

func requireOutdatedSessions(c *treetest.Cluster, store objstore.Store, expected ...string) {
	c.Helper()
	report, err := bucket.Verify(context.Background(), c.Runtime, store, nil)
	slices.Sort(expected)
	if err != nil || !slices.Equal(report.OutdatedSessionIDs, expected) ||
		len(report.Problems) != min(1, len(expected)) {
		c.Fatalf("verify = %+v, %v; expected the outdated sessions %q", report, err, expected)
	}
}

func TestVerifyNamesExactlyTheSessionsOfALostManifest(t *testing.T) {
	for name, prepare := range map[string]func(*treetest.Cluster){
		"same term": func(*treetest.Cluster) {},
		"term with more digits": func(c *treetest.Cluster) {
			for range 9 {
				flushSessions(c)
				c.Restart()
			}
		},
		"first flush of a half":    func(c *treetest.Cluster) { c.Split(0) },
		"first flush of a restore": func(c *treetest.Cluster) { c.Restore(); deleteNewestManifest(c, c.Partitions[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			treetest.Run(t, 1, func(c *treetest.Cluster) {
				flushSessions(c)
				prepare(c)
				// The file has interior blocks, and request blocks between those of the sessions.
				ids := []string{"0/0"}
				c.Delete(ids[0])
				for index := range 5000 {
					ids = append(ids, fmt.Sprint("new/", index))
					c.Append(ids[index+1], []byte("a"))
				}
				c.AdjustInput = func(input *tree.FlushInput) { input.Requests = drawRequests(c, 5000) }
				c.Flush()
				requireOutdatedSessions(c, c.Store)
				lost := c.FindPartition(ids[0])
				deleteNewestManifest(c, lost)
				isIntact := func(id string) bool { return c.FindPartition(id) != lost }
				requireOutdatedSessions(c, c.Store, slices.DeleteFunc(ids, isIntact)...)
				c.Restore()
				requireOutdatedSessions(c, c.Store)
			})
		})
	}
}

func drawRequests(c *treetest.Cluster, sessionCount uint64) (sessions []format.SessionRequests) {
	for hash := range sessionCount {
		request := format.Request{Digest: binary.BigEndian.Uint64(c.NewMessages(1, 8)[0]), RemovalTime: 1}
		sessions = append(sessions, format.SessionRequests{SessionHash: keyspace.SessionHash(hash),
			Requests: []format.Request{request}})
	}
	return sessions
}

func TestLostManifestOfAParentAffectsOnlyItsUnpublishedHalf(t *testing.T) {
	for _, id := range []string{"0/0", "1/1", "0/2", "1/3"} {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			flushSessions(c)
			c.Delete(id)
			c.Flush()
			deleteNewestManifest(c, c.Partitions[0])
			c.Split(0)
			unpublishedIndex := slices.Index(c.Partitions, c.FindPartition(id))
			c.Check(c.Partitions[1-unpublishedIndex].Publish())
			requireOutdatedSessions(c, c.Store, id)
			c.Check(c.Partitions[unpublishedIndex].Publish())
			requireOutdatedSessions(c, c.Store)
		})
	}
}

func TestVerifyWaitsForTheManifestOfARunningFlush(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Append("a", []byte("a"))
		c.Store.DelayPuts(func(key string) bool { return strings.HasPrefix(key, format.ManifestPrefix) })
		if c.TryFlush() == nil {
			t.Fatal("the flush has succeeded without its manifest")
		}
		requireOutdatedSessions(c, c.Store, "a")
		c.Runtime.Go(func() {
			c.AdvanceTime(20 * time.Second)
			c.Store.ApplyDelayedPuts()
		})
		requireOutdatedSessions(c, c.Store)
	})
}

type listCountingStore struct {
	objstore.Store
	objectListCount int
}

func (s *listCountingStore) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	if strings.HasPrefix(prefix, format.ObjectPrefix) {
		s.objectListCount++
	}
	return s.Store.List(ctx, prefix, startAfter)
}

func TestSearchForLostManifestsSkipsOldKeys(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for range 2 {
			c.Restart()
			c.Partitions[0].GetKeyAllocator().StartAt(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
			flushSessions(c)
		}
		for _, run := range c.Partitions[0].GetManifest().Runs {
			id := format.GetFileID(run.File)
			id.Sequence -= 30_000
			for range 30_000 {
				c.Check(c.Store.Put(context.Background(), id.GetDataKey(), nil))
				id.Sequence++
			}
		}
		c.Delete("0/0")
		c.Flush()
		deleteNewestManifest(c, c.Partitions[0])
		store := &listCountingStore{Store: c.Store}
		requireOutdatedSessions(c, store, "0/0")
		if store.objectListCount > 12 {
			t.Fatalf("the search made %d LISTs of 60,000 objects; expected at most 12", store.objectListCount)
		}
	})
}
