package treetest

import (
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// Partition replaces a Raft group: it applies each edit at once. It implements compaction.Partition.
type Partition struct {
	cluster *Cluster

	// applied is ahead of published after a failed publication.
	applied   *format.Manifest
	published *tree.Tree
	keys      *tree.KeyAllocator
	term      uint64
}

func (c *Cluster) newPartition(manifest *format.Manifest) *Partition {
	opened, err := c.Trees.Open(context.Background(), manifest)
	c.Check(err)
	p := &Partition{cluster: c, applied: manifest, published: opened}
	p.StartTerm()
	return p
}

// StartTerm gives the partition the key allocator of a new leader.
func (p *Partition) StartTerm() {
	p.term++
	p.keys = tree.NewKeyAllocator(p.applied, p.term)
}

// GetConfirmedTime returns the time of the only clock.
func (p *Partition) GetConfirmedTime() time.Time { return p.cluster.Runtime.Now() }

// GetKeyAllocator returns the allocator of the current term.
func (p *Partition) GetKeyAllocator() *tree.KeyAllocator {
	return p.keys
}

// GetManifest returns the manifest with all applied edits.
func (p *Partition) GetManifest() *format.Manifest {
	return p.applied
}

// AcquireTree returns the published tree.
func (p *Partition) AcquireTree(context.Context) (*tree.Tree, error) {
	p.published.Retain()
	return p.published, nil
}

// CommitEdit applies and publishes edit. If the publication fails, the edit stays applied.
func (p *Partition) CommitEdit(ctx context.Context, edit *formatpb.Edit) error {
	manifest, err := format.ApplyEdit(p.applied, edit, p.applied.LogIndex+1)
	if err != nil {
		return err
	}
	p.applied = manifest
	return p.publishManifest(ctx)
}

// ConfirmPublication fails unless the bucket has the published manifest or a later one.
func (p *Partition) ConfirmPublication(ctx context.Context) error {
	stored, err := bucket.LoadManifestsSince(ctx, p.cluster.Store, p.published.Manifest())
	if err == nil && len(stored) == 0 {
		return errors.New("the published manifest is not in the bucket")
	}
	return err
}

// Publish stores the applied manifest.
func (p *Partition) Publish() error {
	return p.publishManifest(context.Background())
}

func (p *Partition) publishManifest(ctx context.Context) error {
	manifest := p.applied
	if err := bucket.PublishManifest(ctx, p.cluster.Store, manifest); err != nil {
		return err
	}
	if p.cluster.WritesManifestCopies {
		if err := bucket.WriteManifestCopy(ctx, p.cluster.Store, manifest); err != nil {
			return err
		}
	}
	opened, err := p.cluster.Trees.Open(ctx, manifest)
	if err != nil {
		return err
	}
	// Another task may have published a newer manifest while Open was blocked.
	if manifest.LogIndex >= p.published.Manifest().LogIndex {
		p.published, opened = opened, p.published
	}
	opened.Release()
	return nil
}
