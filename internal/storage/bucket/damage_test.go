package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// exportDamagedBucket requires that each exported session is complete and current, and that the export
// fails exactly if it skips something.
func exportDamagedBucket(c *treetest.Cluster) (exportedCount int, skippedIDs []string) {
	c.Helper()
	messageCounts, versions := map[string]int{}, map[string]uint64{}
	options := bucket.ExportOptions{OnSkip: func(id string, _ error) { skippedIDs = append(skippedIDs, id) }}
	ctx := context.Background()
	err := bucket.Export(ctx, c.Runtime, c.Store, options, func(id string, commit format.Commit) error {
		messageCounts[id] += int(commit.MessageCount)
		versions[id] = commit.Version
		return nil
	})
	if errors.Is(err, bucket.ErrDamageSkipped) != (len(skippedIDs) > 0) || err != nil && len(skippedIDs) == 0 {
		c.Fatalf("the export skipped %q and returned %v", skippedIDs, err)
	}
	for id, session := range c.Sessions {
		version, isExported := versions[id]
		isCurrent := version == session.Head.Version && messageCounts[id] == len(session.Messages)
		isSkipped := slices.Contains(skippedIDs, id) || slices.Contains(skippedIDs, "")
		if isExported && !isCurrent || !isExported && !session.Head.IsDeleted && !isSkipped {
			c.Fatalf("session %q is exported with version %d, expected %+v", id, version, session.Head)
		}
	}
	return len(versions), skippedIDs
}

func TestExportAndVerifyNameTheSessionsOfADamagedObject(t *testing.T) {
	for _, damage := range treetest.Damages {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			for _, ids := range [][]string{{"b", "d"}, {"a", "c", "d", "e"}} {
				for _, id := range ids {
					c.Append(id, c.NewMessages(2, 20)...)
				}
				c.Flush()
			}
			c.DamageObject(c.FindObjectOf("d"), damage)
			expected := []string{"d"}
			if damage == treetest.Deletion {
				expected = []string{"b", "d"}
			}
			if _, skippedIDs := exportDamagedBucket(c); !slices.Equal(skippedIDs, expected) {
				t.Fatalf("%s: the export skipped %q, expected %q", damage, skippedIDs, expected)
			}
			report, err := bucket.Verify(context.Background(), c.Runtime, c.Store, nil)
			hasID := func(session bucket.DamagedSession, id string) bool { return session.SessionID == id }
			if err != nil || !slices.EqualFunc(report.DamagedSessions, expected, hasID) || report.SessionCount != 5 {
				t.Fatalf("%s: Verify reports %+v and the error %v, expected %q", damage, report, err, expected)
			}
		})
	}
}

func TestDamagedIndexPageHidesFewSessionsAndUndoesNoDelete(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		const sessionCount = 3000
		getID := func(index int) string { return fmt.Sprintf("tenant/session-%04d", index) }
		for _, stride := range []int{1, 2, 5} {
			for index := 0; index < sessionCount; index += stride {
				c.Append(getID(index), c.NewMessages(1, 8)...)
				if stride == 2 && index%3 == 0 {
					c.Delete(getID(index))
				}
			}
			c.Flush()
		}
		liveCount, _ := exportDamagedBucket(c)
		pageCount, widespreadCount := 0, 0
		for _, run := range c.Partitions[0].GetManifest().Runs {
			key := format.GetFileID(run.File).GetIndexKey(0)
			original := c.DamageObject(key, treetest.Deletion)
			exportDamagedBucket(c)
			c.Check(c.Store.Put(context.Background(), key, original[:len(original)-100]))
			exportDamagedBucket(c)
			for offset := 0; offset < len(original); offset += format.PageSize {
				damaged := slices.Clone(original)
				damaged[offset] ^= 1
				c.Check(c.Store.Put(context.Background(), key, damaged))
				pageCount++
				if exportedCount, _ := exportDamagedBucket(c); exportedCount < liveCount-200 {
					widespreadCount++
				}
			}
			c.Check(c.Store.Put(context.Background(), key, original))
		}
		// Only the pages with interior blocks or an object table affect more than their own entries.
		if widespreadCount > pageCount/5 {
			t.Fatalf("%d of %d pages hide more than 200 sessions", widespreadCount, pageCount)
		}
	})
}

func TestCorruptManifestHidesOnlyItsPartition(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Split(0)
		flushSessions(c)
		c.DamageObject(format.GetManifestID(c.Partitions[0].GetManifest()).GetKey(), treetest.FlippedBit)
		expectedCount := 0
		for id := range c.Sessions {
			if c.FindPartition(id) == c.Partitions[1] {
				expectedCount++
			}
		}
		if exportedCount, _ := exportDamagedBucket(c); exportedCount != expectedCount || expectedCount == 0 {
			t.Fatalf("the export has %d sessions, expected %d", exportedCount, expectedCount)
		}
		report, err := bucket.Verify(context.Background(), c.Runtime, c.Store, nil)
		if err != nil || len(report.Problems) != 1 || report.SessionCount != int64(expectedCount) {
			t.Fatalf("Verify reports %+v and the error %v", report, err)
		}
	})
}

// outageStore fails every GET before endsAt.
type outageStore struct {
	objstore.Store
	runtime sched.Runtime
	endsAt  time.Duration
}

func (s outageStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if s.runtime.Elapsed() < s.endsAt {
		return nil, treetest.ErrInjected
	}
	return s.Store.Get(ctx, key, offset, length)
}

func TestRetryingStoreOutlastsAnOutageOnlyAfterASuccess(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		ctx, outageCount := context.Background(), 0
		store := &bucket.RetryingStore{
			Store: outageStore{c.Store, c.Runtime, 15 * time.Minute}, Runtime: c.Runtime, Timeout: 10 * time.Minute,
			OnOutage: func(error) { outageCount++ },
		}
		checkGet := func(expectedError error, expectedTime time.Duration) {
			t.Helper()
			_, err := store.Get(ctx, "cluster.json", 0, objstore.WholeObject)
			if now := c.Runtime.Elapsed().Truncate(time.Minute); !errors.Is(err, expectedError) || now != expectedTime {
				t.Fatalf("Get returned %v at %v, expected %v at %v", err, now, expectedError, expectedTime)
			}
		}
		checkGet(treetest.ErrInjected, 0)
		_, _, err := store.List(ctx, "", "")
		c.Check(err)
		checkGet(treetest.ErrInjected, 10*time.Minute)
		checkGet(nil, 15*time.Minute)
		if outageCount != 1 {
			t.Fatalf("OnOutage was called %d times, expected once", outageCount)
		}
	})
}
