package exporter

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compactiontest"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

var errConsumerCrash = errors.New("the consumer has crashed")

type feedRecord struct {
	Batch      int64           `json:"batch"`
	Type       string          `json:"type"`
	IsLast     bool            `json:"is_last"`
	TrimBefore uint64          `json:"trim_before"`
	SessionID  string          `json:"session_id"`
	Version    uint64          `json:"version"`
	FirstIndex uint64          `json:"first_index"`
	Messages   [][]byte        `json:"messages"`
	Metadata   json.RawMessage `json:"metadata"`
}

type consumedSession struct {
	version  uint64
	metadata string
	messages map[uint64][]byte
}

// consumer applies a feed by the rules of docs/change-feed.md.
type consumer struct {
	cluster   *treetest.Cluster
	options   FeedOptions
	sessions  map[string]*consumedSession
	lastBatch int64
	// records and partialLine belong to the last run.
	records     []feedRecord
	partialLine []byte
	// crashRecordCount, unless 0, is the number of records after which a run fails.
	crashRecordCount int
}

func newConsumer(t *testing.T, c *treetest.Cluster) *consumer {
	result := &consumer{cluster: c, sessions: map[string]*consumedSession{}}
	result.options = FeedOptions{
		Options: Options{ForcesBase64: true, Progress: &Progress{}}, Stream: result,
		CursorPath: filepath.Join(t.TempDir(), "cursor"), LastBatch: &result.lastBatch,
	}
	return result
}

func (c *consumer) Write(data []byte) (int, error) {
	lines := bytes.Split(append(c.partialLine, data...), []byte("\n"))
	c.partialLine = slices.Clone(lines[len(lines)-1])
	for _, line := range lines[:len(lines)-1] {
		var record feedRecord
		if err := json.Unmarshal(line, &record); err != nil {
			return 0, err
		}
		c.applyRecord(record)
		if len(c.records) == c.crashRecordCount {
			return 0, errConsumerCrash
		}
	}
	return len(data), nil
}

func (c *consumer) applyRecord(record feedRecord) {
	c.records, c.lastBatch = append(c.records, record), record.Batch
	if record.Type == "delete" {
		delete(c.sessions, record.SessionID)
		return
	}
	if c.sessions[record.SessionID] == nil {
		c.sessions[record.SessionID] = &consumedSession{messages: map[uint64][]byte{}}
	}
	session := c.sessions[record.SessionID]
	for index := range session.messages {
		if index >= record.FirstIndex || index < record.TrimBefore {
			delete(session.messages, index)
		}
	}
	for offset, message := range record.Messages {
		session.messages[record.FirstIndex+uint64(offset)] = message
	}
	if record.IsLast {
		session.version, session.metadata = record.Version, string(record.Metadata)
	}
}

// runFeed is one run of the command.
func (c *consumer) runFeed(ctx context.Context) error {
	c.records, c.partialLine = nil, nil
	feed, err := OpenFeed(c.cluster.Runtime, c.cluster.Store, c.options)
	if err != nil {
		return err
	}
	return errors.Join(feed.ExportChanges(ctx), feed.Close())
}

// requireConvergence runs the feed, and compares the result with the cluster, which must be flushed.
func (c *consumer) requireConvergence() {
	c.cluster.Helper()
	c.cluster.Check(c.runFeed(context.Background()))
	expectedCount := 0
	for id, expected := range c.cluster.Sessions {
		if expected.Head.IsDeleted || !strings.HasPrefix(id, c.options.Prefix) || !c.options.Shard.ContainsSession(id) {
			continue
		}
		expectedCount++
		actual := c.sessions[id]
		if actual == nil || actual.version != expected.Head.Version || len(actual.messages) != len(expected.Messages) ||
			actual.metadata != expected.Head.Metadata {
			c.cluster.Fatalf("session %.20q is missing or differs from its head %+v", id, expected.Head)
		}
		for offset, message := range expected.Messages {
			if index := expected.Head.FirstIndex + uint64(offset); !bytes.Equal(actual.messages[index], message.Data) {
				c.cluster.Fatalf("message %d of session %.20q differs", index, id)
			}
		}
	}
	if len(c.sessions) != expectedCount {
		c.cluster.Fatalf("the consumer has %d sessions, expected %d", len(c.sessions), expectedCount)
	}
}

// checkRecords requires that the last run has no removed message, and only ascending versions above receivedVersions.
func (c *consumer) checkRecords(receivedVersions map[string]uint64) {
	isRemoved := map[string]bool{}
	for _, message := range c.cluster.RemovedMessages {
		isRemoved[string(message)] = true
	}
	for _, record := range c.records {
		if previous := receivedVersions[record.SessionID]; record.Version <= previous {
			c.cluster.Fatalf("session %.20q has version %d after %d", record.SessionID, record.Version, previous)
		}
		receivedVersions[record.SessionID] = record.Version
		if slices.ContainsFunc(record.Messages, func(message []byte) bool { return isRemoved[string(message)] }) {
			c.cluster.Fatalf("version %d of session %.20q has a removed message", record.Version, record.SessionID)
		}
	}
}

// setMetadata commits metadata without messages.
func setMetadata(c *treetest.Cluster, id, metadata string) {
	c.AdjustInput = func(input *tree.FlushInput) { input.HasMetadata = true }
	c.Append(id)
	c.Sessions[id].Head.Metadata = metadata
}

// runMaintainers finishes all merges and erasures. The short deadline saves the polls of an hour.
func runMaintainers(c *treetest.Cluster) {
	compactiontest.RunMaintainersWithDeadline(c, 1, 2*time.Minute)
}

func drawChanges(t *rapid.T, c *treetest.Cluster) {
	for range rapid.IntRange(1, 12).Draw(t, "change count") {
		c.DrawChange(t, 12)
	}
	if rapid.Bool().Draw(t, "sets metadata") {
		metadata := rapid.SampledFrom([]string{"", "1", `{"title":"a"}`}).Draw(t, "metadata")
		setMetadata(c, treetest.GetSessionID(rapid.IntRange(0, 3).Draw(t, "session")), metadata)
	}
	id := treetest.GetSessionID(rapid.IntRange(0, 24).Draw(t, "deleted session"))
	if session := c.Sessions[id]; session != nil && !session.Head.IsDeleted && rapid.Bool().Draw(t, "deletes") {
		c.Delete(id)
	}
}

func drawClusterAction(t *rapid.T, c *treetest.Cluster) {
	switch rapid.SampledFrom([]string{"flush", "flush", "maintenance", "split", "old flush"}).Draw(t, "action") {
	case "flush":
		for range rapid.IntRange(1, 4).Draw(t, "flush count") {
			drawChanges(t, c)
			c.Flush()
		}
	case "maintenance":
		runMaintainers(c)
	case "split":
		if len(c.Partitions) < 4 {
			c.Split(rapid.IntRange(0, len(c.Partitions)-1).Draw(t, "partition"))
		}
	case "old flush":
		c.AdjustRun = func(run *formatpb.Run) { run.CompleteAfterVersion, run.LastVersion = 0, 0 }
		drawChanges(t, c)
		c.Flush()
		c.AdjustRun = nil
	}
}

// runFeedWithHook calls hook before the GET with getIndex, and accepts the errors of a crash and an interruption.
func (c *consumer) runFeedWithHook(ctx context.Context, getIndex int, hook func()) {
	store := c.cluster.Store
	store.SetGetHook(func(string) {
		getIndex--
		if getIndex == -1 {
			hook()
		}
	})
	err := c.runFeed(ctx)
	store.SetGetHook(nil)
	if !errors.Is(err, errConsumerCrash) && !errors.Is(err, context.Canceled) {
		c.cluster.Check(err)
	}
}

func (c *consumer) drawFaultyRun(t *rapid.T) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	getIndex := rapid.IntRange(2, 12).Draw(t, "GET index")
	switch rapid.SampledFrom([]string{"crash", "interruption", "concurrent merge"}).Draw(t, "fault") {
	case "crash":
		c.crashRecordCount = rapid.IntRange(1, 12).Draw(t, "record count")
		c.runFeedWithHook(ctx, 0, func() {})
		c.crashRecordCount = 0
	case "interruption":
		c.runFeedWithHook(ctx, getIndex, cancel)
	case "concurrent merge":
		drawChanges(t, c.cluster)
		c.runFeedWithHook(ctx, getIndex, func() {
			c.cluster.Split(0)
			c.cluster.Flush()
			runMaintainers(c.cluster)
		})
		c.cluster.Flush()
	}
}

func TestConsumerOfFeedEqualsTheCluster(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(random *rapid.T) {
		treetest.Run(random, rapid.Uint64().Draw(random, "seed"), func(c *treetest.Cluster) {
			c.Layout = tree.Layout{
				ExtentSize:    rapid.SampledFrom([]int64{100, 0}).Draw(random, "extent size"),
				FullRunWeight: rapid.SampledFrom([]int64{0, 8 << 10}).Draw(random, "full run weight"),
			}
			c.Restart()
			consumer := newConsumer(t, c)
			consumer.options.BatchSize = rapid.SampledFrom([]int{0, 1000}).Draw(random, "batch size")
			consumer.options.Prefix = rapid.SampledFrom([]string{"", "", "", "1"}).Draw(random, "prefix")
			shards := []bucket.Shard{{}, {}, {}, {Index: 1, Count: 3}}
			consumer.options.Shard = rapid.SampledFrom(shards).Draw(random, "shard")
			receivedVersions := map[string]uint64{}
			for range rapid.IntRange(2, 6).Draw(random, "run count") {
				for range rapid.IntRange(1, 4).Draw(random, "action count") {
					drawClusterAction(random, c)
				}
				if rapid.Bool().Draw(random, "has fault") {
					consumer.drawFaultyRun(random)
					continue
				}
				consumer.requireConvergence()
				consumer.checkRecords(receivedVersions)
			}
			consumer.requireConvergence()
			consumer.checkRecords(receivedVersions)
		})
	})
}

// snapshotCursor returns a function that rolls the cursor files back, and keeps their inodes.
func (c *consumer) snapshotCursor() (rollBack func()) {
	contents := map[string][]byte{}
	for _, path := range []string{c.options.CursorPath, c.options.CursorPath + sessionSetSuffix} {
		var err error
		contents[path], err = os.ReadFile(path)
		c.cluster.Check(err)
	}
	return func() {
		for path, content := range contents {
			c.cluster.Check(os.WriteFile(path, content, 0o600))
		}
	}
}

// The first run after the rollback has no LastBatch. Once it has written a batch, no later run can detect the rollback.
func TestRolledBackFeedFailsOrConverges(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(random *rapid.T) {
		treetest.Run(random, rapid.Uint64().Draw(random, "seed"), func(c *treetest.Cluster) {
			consumer := newConsumer(t, c)
			consumer.options.BatchSize = rapid.SampledFrom([]int{0, 1000}).Draw(random, "batch size")
			drawRun := func() error {
				for range rapid.IntRange(0, 2).Draw(random, "action count") {
					drawClusterAction(random, c)
				}
				consumer.crashRecordCount = rapid.IntRange(0, 12).Draw(random, "record count")
				err := consumer.runFeed(t.Context())
				consumer.crashRecordCount = 0
				if errors.Is(err, errConsumerCrash) {
					return nil
				}
				return err
			}
			c.Check(drawRun())
			rollBack := consumer.snapshotCursor()
			c.Check(drawRun())
			rollBack()
			consumer.options.LastBatch = nil
			err := drawRun()
			if len(consumer.records) == 0 && (err == nil || errors.Is(err, ErrLastBatchRequired)) {
				return
			}
			c.Check(err)
			for _, id := range slices.Sorted(maps.Keys(c.Sessions)) {
				if !c.Sessions[id].Head.IsDeleted {
					c.Delete(id)
				}
			}
			c.Flush()
			runMaintainers(c)
			consumer.options.LastBatch = &consumer.lastBatch
			consumer.requireConvergence()
		})
	})
}
