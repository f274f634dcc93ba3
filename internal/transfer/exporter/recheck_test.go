package exporter

import (
	"errors"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestFollowingFeedDoesNotWaitForCompleteFlush(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		feed, err := OpenFeed(c.Runtime, c.Store, consumer.options)
		c.Check(err)
		defer feed.Close()
		c.Check(errors.Join(feed.CheckPublication(t.Context()), feed.ExportChanges(t.Context())))
		appendAndFlush(c, "published")
		appendAndFlush(c, "uploaded")
		deleteNewestManifest(c)
		// The check that follows the find has half of the interval.
		for round, delay := range []time.Duration{time.Minute, 30 * time.Second, time.Minute} {
			c.AdvanceTime(delay)
			startTime := c.Runtime.Elapsed()
			c.Check(feed.ExportChanges(t.Context()))
			if duration := c.Runtime.Elapsed() - startTime; duration >= time.Second {
				t.Errorf("round %d took %v of simulated time, expected no wait", round, duration)
			}
			if consumer.sessions["published"] == nil || (consumer.sessions["uploaded"] != nil) != (round > 0) {
				t.Errorf("after round %d the consumer has %v; expected the upload from round 1 on",
					round, consumer.sessions)
			}
		}
	})
}

func TestFollowingFeedOutlastsAHalfWithoutManifest(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "published")
		feed, err := OpenFeed(c.Runtime, c.Store, consumer.options)
		c.Check(err)
		defer feed.Close()
		c.Check(errors.Join(feed.CheckPublication(t.Context()), feed.ExportChanges(t.Context())))
		c.Split(0)
		appendAndFlush(c, "uploaded")
		for _, half := range c.Partitions {
			c.Check(c.Store.Delete(t.Context(), []string{format.GetManifestID(half.GetManifest()).GetKey()}))
		}
		for range 3 {
			c.AdvanceTime(time.Minute)
			c.Check(feed.ExportChanges(t.Context()))
		}
		if consumer.sessions["uploaded"] != nil {
			t.Fatal("the feed has delivered the flush of a half without a manifest")
		}
		for _, half := range c.Partitions {
			c.Check(bucket.PublishManifest(t.Context(), c.Store, half.GetManifest()))
		}
		if c.Check(feed.ExportChanges(t.Context())); consumer.sessions["uploaded"] == nil {
			t.Error("the feed has not delivered the published flush")
		}
	})
}
