package exporter

import (
	"errors"
	"testing"
	"time"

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
		deleteNewestManifest(c)
		c.AdvanceTime(time.Minute)
		if err := feed.ExportChanges(t.Context()); !errors.Is(err, ErrOutdated) {
			t.Errorf("the error is %v, expected %v", err, ErrOutdated)
		}
	})
}
