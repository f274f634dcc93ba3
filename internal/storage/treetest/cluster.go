// Package treetest runs the storage layer without Raft, beside a model of the sessions, for the tests
// of packages tree, compaction, bucket and exporter.
package treetest

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/cache"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// T is the common part of testing.TB and rapid.T.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// Message is a live message and the commit that wrote it.
type Message struct {
	Data    []byte
	Version uint64
}

// Session is the model of one session.
type Session struct {
	Head format.Head
	// Messages starts at Head.FirstIndex.
	Messages []Message
	// flushedIndex is the end of the messages that are unchanged since the last flush.
	flushedIndex uint64
	removalTime  int64
}

// Cluster is one node that leads every partition. Only the tasks of a simulation may share it.
type Cluster struct {
	T
	Runtime    sched.Runtime
	Store      *Store
	Disk       *memdisk.Disk
	Cache      *cache.Cache
	Trees      *tree.IndexStore
	Partitions []*Partition
	Sessions   map[string]*Session
	// RemovedMessages holds the messages that were deleted, trimmed or truncated.
	RemovedMessages [][]byte
	// Dedup is added to the next flush of the first partition.
	Dedup []format.DedupRecord
	// AdjustInput, if set, can change the input of each flush.
	AdjustInput func(*tree.FlushInput)
	// AdjustRun, if set, can change each flushed run before it is committed.
	AdjustRun func(*formatpb.Run)
	// Layout applies from the next Restart on.
	Layout tree.Layout
	// ForgetsSegments saves memory, but hides the encrypted bytes from FindBytes.
	ForgetsSegments bool
	// WritesExtensions makes each write change one of three extensions of its session.
	WritesExtensions bool
	// WritesPlainExtents keeps flushes and merges from packing, as before a cluster is finalized.
	WritesPlainExtents bool
	// WritesManifestCopies makes partitions publish as a node does. Otherwise they write no copy, like release 0.3.
	WritesManifestCopies bool

	isUnflushed           map[string]bool
	version, flushedIndex uint64
	random                *rand.ChaCha8
	segments              []segment
}

// NewCluster returns a cluster with one empty, published partition. The caller closes it.
func NewCluster(t T, runtime sched.Runtime) *Cluster {
	c := &Cluster{
		T: t, Runtime: runtime, Store: &Store{Store: memstore.New()}, Disk: memdisk.New(memdisk.Options{}),
		Sessions: map[string]*Session{}, isUnflushed: map[string]bool{}, random: rand.NewChaCha8([32]byte{}),
	}
	c.Check(bucket.WriteClusterMarker(context.Background(), c.Store, bucket.ClusterMarker{ClusterID: 1, Generation: 1}))
	c.start([]*format.Manifest{format.NewManifest(1, 0, keyspace.AllHashes.Last)})
	c.Check(c.Partitions[0].Publish())
	return c
}

func (c *Cluster) start(manifests []*format.Manifest) {
	logger := slog.New(slog.DiscardHandler)
	var err error
	c.Cache, err = cache.New(cache.Options{Runtime: c.Runtime, Store: c.Store, MemorySize: 8 << 20})
	c.Check(err)
	c.Trees, err = tree.NewIndexStore(tree.Options{
		Runtime: c.Runtime, FS: c.Disk, Store: c.Store, Cache: c.Cache, IndexCacheSize: 256 << 10, Logger: logger,
		FilterCacheSize: 64 << 10, Layout: c.Layout, GenerateKey: c.generateKey,
		MayPackExtents: func() bool { return !c.WritesPlainExtents },
	})
	c.Check(err)
	c.Partitions = nil
	for _, manifest := range manifests {
		c.Partitions = append(c.Partitions, c.newPartition(manifest))
	}
}

// Close stops the node.
func (c *Cluster) Close() {
	c.Trees.Close()
	c.Cache.Close()
}

// AdvanceTime returns after duration, when the work that was due by then is finished.
func (c *Cluster) AdvanceTime(duration time.Duration) {
	c.Check(sched.Sleep(context.Background(), c.Runtime, duration+time.Nanosecond))
}

// Check fails the test if err is not nil.
func (c *Cluster) Check(err error) {
	c.Helper()
	if err != nil {
		c.Fatalf("unexpected error: %v", err)
	}
}

// Restart cuts the node's power, and starts it in a new term with empty caches.
func (c *Cluster) Restart() {
	c.Close()
	c.Disk.Crash()
	previous, manifests := c.Partitions, []*format.Manifest{}
	for _, p := range previous {
		manifests = append(manifests, p.GetManifest())
	}
	c.start(manifests)
	for index, p := range c.Partitions {
		p.term = previous[index].term
		p.StartTerm()
		if previous[index].applied != previous[index].published.Manifest() {
			c.Check(p.Publish())
		}
	}
}

// Restore starts the next generation from the bucket, on an empty disk. Everything must be published.
// It returns, for each partition, the description of what damaged index files have cost.
func (c *Cluster) Restore() (losses []string) { return c.restoreGeneration(false) }

// RestoreAllowingLostManifests is like Restore, but a partition without a readable manifest does not fail the test.
func (c *Cluster) RestoreAllowingLostManifests() (losses []string) { return c.restoreGeneration(true) }

func (c *Cluster) restoreGeneration(allowsLostManifests bool) (losses []string) {
	c.Close()
	ctx, generation := context.Background(), c.Partitions[0].GetManifest().Generation+1
	c.Check(bucket.WriteOriginID(ctx, c.Store, 1))
	c.Check(bucket.WriteClusterMarker(ctx, c.Store, bucket.ClusterMarker{
		ClusterID: generation, Generation: generation,
	}))
	check := bucket.NewIndexCheck(c.Runtime, c.Store)
	check.AllowsLostManifests = allowsLostManifests
	published, err := check.LoadManifests(ctx)
	c.Check(err)
	published, _, err = check.AdoptFlushes(ctx, published)
	c.Check(err)
	manifests, err := bucket.BuildRestoredManifests(published, generation, 0)
	c.Check(err)
	for _, manifest := range manifests {
		loss, err := check.RepairManifest(ctx, manifest)
		c.Check(err)
		losses = append(losses, loss)
		c.version = max(c.version, manifest.HistoryVersion)
		c.Check(bucket.PublishManifest(ctx, c.Store, manifest))
	}
	c.Disk = memdisk.New(memdisk.Options{})
	c.start(manifests)
	return losses
}

// Split replaces a partition with its halves, which have not published yet.
func (c *Cluster) Split(partitionIndex int) {
	parent := c.Partitions[partitionIndex]
	left, right := format.SplitManifest(parent.GetManifest(), parent.GetManifest().LogIndex+1)
	c.Partitions = slices.Replace(c.Partitions, partitionIndex, partitionIndex+1, c.newPartition(left),
		c.newPartition(right))
	parent.published.Release()
}

// NewMessages returns distinct incompressible messages, which appear unchanged in data objects.
func (c *Cluster) NewMessages(count, size int) [][]byte {
	messages := make([][]byte, count)
	for index := range messages {
		messages[index] = make([]byte, size)
		_, _ = c.random.Read(messages[index]) // It never fails.
	}
	return messages
}

// NewDeltas returns distinct small messages, which a packed extent compresses.
func (c *Cluster) NewDeltas(count int) [][]byte {
	messages := c.NewMessages(count, 8)
	for index, message := range messages {
		messages[index] = fmt.Appendf(nil, `{"type":"text-delta","delta":"%x"}`, message)
	}
	return messages
}

func (c *Cluster) updateSession(id string) *Session {
	session := c.Sessions[id]
	if session == nil {
		session = &Session{}
		c.Sessions[id] = session
	}
	c.version++
	session.Head.Version = c.version
	session.Head.UpdateTime = c.Runtime.Now().UnixMicro()
	session.Head.IsDeleted = false
	if c.WritesExtensions {
		tag := format.ExtensionTag(200 + c.version%3)
		session.Head.Extensions = session.Head.Extensions.WithValue(tag, fmt.Sprint(c.version))
	}
	c.isUnflushed[id] = true
	return session
}

func (c *Cluster) recordRemoval(session *Session, messages []Message) {
	for _, message := range messages {
		c.RemovedMessages = append(c.RemovedMessages, message.Data)
	}
	session.removalTime = format.GetOlderTime(session.removalTime, session.Head.UpdateTime)
}

// Append commits messages to a session.
func (c *Cluster) Append(id string, messages ...[]byte) {
	session := c.updateSession(id)
	for _, data := range messages {
		session.Messages = append(session.Messages, Message{data, c.version})
	}
	session.Head.NextIndex += uint64(len(messages))
}

// Truncate removes the messages from index on, which is at most the session's next index.
func (c *Cluster) Truncate(id string, index uint64) {
	session := c.updateSession(id)
	head := &session.Head
	head.FirstIndex, head.NextIndex, head.RewriteVersion = min(head.FirstIndex, index), index, head.Version
	c.recordRemoval(session, session.Messages[index-head.FirstIndex:])
	session.Messages, session.flushedIndex = slices.Clone(session.Messages[:index-head.FirstIndex]), min(
		session.flushedIndex, index)
}

// Trim removes the messages before index, which is within the session.
func (c *Cluster) Trim(id string, index uint64) {
	session := c.updateSession(id)
	c.recordRemoval(session, session.Messages[:index-session.Head.FirstIndex])
	session.Messages, session.Head.FirstIndex = session.Messages[index-session.Head.FirstIndex:], index
}

// Delete replaces a session with a tombstone.
func (c *Cluster) Delete(id string) {
	c.Truncate(id, 0)
	c.Sessions[id].Head.IsDeleted = true
	c.Sessions[id].Head.Metadata, c.Sessions[id].Head.Extensions = "", ""
}

// FindPartition returns the partition of a session.
func (c *Cluster) FindPartition(id string) *Partition {
	hash := keyspace.HashSessionID(id)
	return c.Partitions[slices.IndexFunc(c.Partitions, func(p *Partition) bool {
		return keyspace.GetRange(p.GetManifest()).ContainsSession(hash)
	})]
}

// Flush publishes all changes.
func (c *Cluster) Flush() {
	c.Helper()
	c.Check(c.TryFlush())
}

// TryFlush is Flush that returns the first failure. The next call continues from there.
func (c *Cluster) TryFlush() error {
	unflushedIDs := slices.Sorted(maps.Keys(c.isUnflushed))
	for _, p := range c.Partitions {
		ids := slices.DeleteFunc(slices.Clone(unflushedIDs), func(id string) bool { return c.FindPartition(id) != p })
		if err := c.flushPartition(p, ids); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) flushPartition(p *Partition, ids []string) error {
	if len(ids) == 0 && len(c.Dedup) == 0 {
		if p.published.Manifest() == p.applied {
			return nil
		}
		return p.Publish()
	}
	c.flushedIndex++
	input := tree.FlushInput{FlushedIndex: c.flushedIndex, LastVersion: c.version, Dedup: c.Dedup}
	input.PreviousVersion, input.HasExtensions = p.GetManifest().LastVersion, c.WritesExtensions
	for _, record := range c.Dedup {
		input.MaxCommitIDTime, input.HasOpaqueCommitIDs = max(input.MaxCommitIDTime,
			record.CommitTime), input.HasOpaqueCommitIDs || record.CommitTime == 0
	}
	var changes []tree.SessionChange
	for _, id := range ids {
		session := c.Sessions[id]
		changes = append(changes, tree.SessionChange{
			ID: id, Head: session.Head, Commits: session.encodeCommits(session.flushedIndex),
		})
		input.OldestRemovalTime = format.GetOlderTime(input.OldestRemovalTime, session.removalTime)
	}
	input.Sessions = slices.Values(changes)
	if c.AdjustInput != nil {
		c.AdjustInput(&input)
	}
	job := p.GetKeyAllocator().BeginJob()
	defer job.End()
	edit, err := c.Trees.WriteRun(context.Background(), job, input)
	if err != nil {
		return err
	}
	if c.AdjustRun != nil {
		c.AdjustRun(edit.Flush.Run)
	}
	c.Dedup = nil
	for _, id := range ids {
		c.Sessions[id].flushedIndex, c.Sessions[id].removalTime = c.Sessions[id].Head.NextIndex, 0
		delete(c.isUnflushed, id)
	}
	return p.CommitEdit(context.Background(), edit)
}

// encodeCommits returns the live messages from index on.
func (s *Session) encodeCommits(index uint64) (commits []format.Commit) {
	for index = max(index, s.Head.FirstIndex); index < s.Head.NextIndex; {
		commit := format.Commit{Version: s.Messages[index-s.Head.FirstIndex].Version, FirstIndex: index}
		var messages [][]byte
		for ; index < s.Head.NextIndex && s.Messages[index-s.Head.FirstIndex].Version == commit.Version; index++ {
			messages = append(messages, s.Messages[index-s.Head.FirstIndex].Data)
		}
		commit.MessageCount = uint32(len(messages))
		commit.CommitTime = int64(commit.Version)
		commit.Payload = payload.Append(nil, messages)
		commits = append(commits, commit)
	}
	return commits
}
