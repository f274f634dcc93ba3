package exporter

import (
	"errors"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestFollowingFeedReportsManifestThatIsLostLater(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		feed, err := OpenFeed(c.Runtime, c.Store, consumer.options)
		c.Check(err)
		defer feed.Close()
		c.Check(feed.ExportChanges(t.Context()))
		c.Check(feed.CheckPublication(t.Context()))
		appendAndFlush(c, "a")
		deleteNewestManifestAndData(c, "a")
		c.AdvanceTime(time.Minute)
		if err := feed.ExportChanges(t.Context()); !errors.Is(err, ErrOutdated) {
			t.Errorf("the error is %v, expected %v", err, ErrOutdated)
		}
	})
}

func TestFeedDeliversUploadedFlushBeforeItsManifest(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "a")
		appendAndFlush(c, "b")
		deleteNewestManifest(c)
		feed, err := OpenFeed(c.Runtime, c.Store, consumer.options)
		c.Check(err)
		c.Check(errors.Join(feed.CheckPublication(t.Context()), feed.ExportChanges(t.Context()), feed.Close()))
		if consumer.sessions["b"] == nil {
			t.Error("the feed has not delivered the unpublished flush")
		}
		c.Check(consumer.runFeed(t.Context())) // The cursor is ahead of the manifest.
		appendAndFlush(c, "b")
		consumer.requireConvergence()
		deleteNewestManifest(c)
		if err := consumer.runFeed(t.Context()); !errors.Is(err, bucket.ErrHistoryReplaced) {
			t.Errorf("after the loss of a published manifest the error is %v, expected ErrHistoryReplaced", err)
		}
	})
}

func TestFeedUsesOnlyCurrentCopyOfDamagedManifest(t *testing.T) {
	for _, damage := range treetest.Damages {
		runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
			appendAndFlush(c, "a", "b")
			consumer.requireConvergence()
			c.Delete("a")
			appendAndFlush(c, "b", "c")
			c.Check(bucket.RefreshManifestCopy(t.Context(), c.Store, c.Partitions[0].GetManifest()))
			for _, object := range c.ListObjects(format.ManifestPrefix) {
				c.DamageObject(object.Key, damage)
			}
			consumer.requireConvergence()
			appendAndFlush(c, "d")
			deleteNewestManifestAndData(c, "d")
			consumer.requireError("manifests/")
		})
	}
}

// deleteNewestManifestAndData leaves a flush that cannot be adopted.
func deleteNewestManifestAndData(c *treetest.Cluster, sessionID string) {
	c.DamageObject(c.FindObjectOf(sessionID), treetest.Deletion)
	deleteNewestManifest(c)
}
