package treetest

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// CopySessions returns the current state of the model.
func (c *Cluster) CopySessions() map[string]*Session {
	sessions := maps.Clone(c.Sessions)
	for id, session := range sessions {
		sessions[id] = &Session{
			Head: session.Head, Messages: slices.Clone(session.Messages), flushedIndex: session.flushedIndex,
		}
	}
	return sessions
}

// ExportAsOf is Export for an earlier time.
func (c *Cluster) ExportAsOf(asOf time.Time) (map[string]*Session, error) {
	states, err := bucket.LoadStatesAsOf(context.Background(), c.Runtime, c.Store, asOf)
	if err != nil {
		return nil, err
	}
	view, cutoff, err := bucket.OpenStatesForExport(context.Background(), c.Store, states, asOf)
	if err != nil {
		return nil, err
	}
	return c.exportStore(view, bucket.ExportOptions{Cutoff: cutoff})
}

// ExportStates is Export for the states of store that a restore would use.
func (c *Cluster) ExportStates(store objstore.Store, states []bucket.PartitionState) (map[string]*Session, error) {
	view, err := bucket.OpenStates(context.Background(), store, states)
	if err != nil {
		return nil, err
	}
	return c.exportStore(view, bucket.ExportOptions{})
}

// IsExportOf reports whether exported has the messages and the version of expected. Each is nil for a missing session.
func IsExportOf(exported, expected *Session) bool {
	if exported == nil || expected == nil || expected.Head.IsDeleted {
		return exported == nil && (expected == nil || expected.Head.IsDeleted)
	}
	return exported.Head.Version == expected.Head.Version && exported.Head.NextIndex == expected.Head.NextIndex &&
		areMessagesEqual(exported.Messages, expected.Messages)
}

// RestoreAsOf is Restore for an earlier time, at which the flushed model was sessions. The messages that it discards
// count as removed.
func (c *Cluster) RestoreAsOf(asOf time.Time, sessions map[string]*Session) {
	c.Close()
	ctx, generation := context.Background(), c.Partitions[0].GetManifest().Generation+1
	marker := bucket.ClusterMarker{ClusterID: generation, Generation: generation}
	c.Check(bucket.WriteClusterMarker(ctx, c.Store, marker))
	states, err := bucket.LoadStatesAsOf(ctx, c.Runtime, c.Store, asOf)
	c.Check(err)
	manifests, err := bucket.BuildRewoundManifests(states, generation, 0, c.Runtime.Now())
	c.Check(err)
	var firstNewVersion uint64
	for _, manifest := range manifests {
		firstNewVersion = max(firstNewVersion, manifest.HistoryVersion)
		for id, session := range c.Sessions {
			if manifest.HistoryVersion <= session.Head.Version && keyspace.GetSessionRange(manifest).ContainsID(id) {
				c.Fatalf("the history starts at version %d, but session %q has had version %d",
					manifest.HistoryVersion, id, session.Head.Version)
			}
		}
		c.Check(bucket.PublishManifest(ctx, c.Store, manifest))
	}
	for _, session := range c.Sessions {
		c.recordRemoval(session, session.Messages)
	}
	c.Sessions, c.version = sessions, max(c.version, firstNewVersion)
	c.Sessions = c.CopySessions()
	for _, session := range c.Sessions {
		c.RemovedMessages = slices.DeleteFunc(c.RemovedMessages, func(removed []byte) bool {
			isRemoved := func(live Message) bool { return bytes.Equal(live.Data, removed) }
			return slices.ContainsFunc(session.Messages, isRemoved)
		})
	}
	c.Disk = memdisk.New(memdisk.Options{})
	c.start(manifests)
}
