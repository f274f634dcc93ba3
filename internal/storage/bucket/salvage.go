package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// salvageChunkCount is the number of chunks that a salvageReader keeps.
const salvageChunkCount = 8

// errCollected means that a running cluster has replaced the objects of the manifest in use.
var errCollected = errors.New("a compaction has replaced the objects that were being read")

// lossChecker distinguishes the missing objects of one manifest from collected ones.
type lossChecker struct {
	store    objstore.Store
	manifest *format.Manifest
	// prefersNewest makes any newer manifest a reason to start again, because it may not need the object.
	// A repeated attempt lacks it, so that the flushes of a busy partition cannot prevent a result.
	prefersNewest bool
	isLost        map[string]bool
}

// confirmLoss follows a GET of key that returned objstore.ErrNotFound. It returns errCollected unless
// the newest manifests still reference key.
func (c *lossChecker) confirmLoss(ctx context.Context, key string) error {
	if c.isLost[key] {
		return nil
	}
	manifests, err := LoadManifests(ctx, c.store, keyspace.GetRange(c.manifest))
	if err != nil && !tree.IsDamage(err) { // c.manifest may be a copy.
		return err
	}
	for _, newest := range manifests {
		if !format.ContainsRuns(newest, c.manifest) || c.prefersNewest && newest.LogIndex != c.manifest.LogIndex {
			return errCollected
		}
	}
	c.isLost[key] = true
	return nil
}

// salvageReader fetches an index file in chunks, but serves single pages, so that damage hides no others.
type salvageReader struct {
	losses *lossChecker
	file   *formatpb.IndexFile
	// chunks is most recently used first.
	chunks []*salvageChunk
}

type salvageChunk struct {
	partIndex int
	offset    int64
	data      []byte
	// damage says why data is short.
	damage error
}

func (r *salvageReader) readPage(ctx context.Context, partIndex int, offset, length int64) ([]byte, error) {
	chunk := &salvageChunk{partIndex: partIndex, offset: offset / remoteChunkSize * remoteChunkSize}
	index := slices.IndexFunc(r.chunks, func(cached *salvageChunk) bool {
		return cached.partIndex == partIndex && cached.offset == chunk.offset
	})
	if index >= 0 {
		chunk = r.chunks[index]
		r.chunks = slices.Delete(r.chunks, index, index+1)
	} else if err := r.fetchChunk(ctx, chunk); err != nil {
		return nil, err
	}
	r.chunks = slices.Insert(r.chunks[:min(len(r.chunks), salvageChunkCount-1)], 0, chunk)
	if offset+length > chunk.offset+int64(len(chunk.data)) {
		return nil, chunk.damage
	}
	return chunk.data[offset-chunk.offset:][:length], nil
}

func (r *salvageReader) fetchChunk(ctx context.Context, chunk *salvageChunk) (err error) {
	store, key := r.losses.store, format.GetFileID(r.file).GetIndexKey(chunk.partIndex)
	length := min(remoteChunkSize, format.GetPartSize(r.file, chunk.partIndex)-chunk.offset)
	chunk.data, err = store.Get(ctx, key, chunk.offset, length)
	if err == nil {
		return nil
	}
	chunk.damage = fmt.Errorf("fetch %s: %w", key, err)
	if errors.Is(err, objstore.ErrInvalidRange) {
		chunk.data, err = store.Get(ctx, key, chunk.offset, objstore.WholeObject)
	}
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		return r.losses.confirmLoss(ctx, key)
	case errors.Is(err, objstore.ErrInvalidRange):
		return nil
	}
	return err
}

// openDamagedRuns returns readers whose reads fail only in damaged pages.
func openDamagedRuns(ctx context.Context, losses *lossChecker) (runs []tree.RunReader) {
	for _, run := range losses.manifest.Runs {
		reader := &salvageReader{losses: losses, file: run.File}
		readPage := func(partIndex int, offset, length int64, _ []byte) ([]byte, error) {
			return reader.readPage(ctx, partIndex, offset, length)
		}
		runs = append(runs, tree.RunReader{Run: run, Content: format.NewChunkReader(run.File, 1, readPage)})
	}
	return runs
}

// divideRange cuts hashRange at the bounds of all manifests, so that a corrupt one affects only its parts. Where no
// manifest exists, the bounds are those of the copies.
func divideRange(ctx context.Context, store objstore.Store, hashRange keyspace.Range) ([]keyspace.Range, error) {
	ids, err := ListManifests(ctx, store, "")
	if err != nil {
		return nil, err
	}
	var parts []keyspace.Range
	for _, part := range cutRange(hashRange, ids) {
		var copiedIDs []format.ManifestID
		if !slices.ContainsFunc(ids, func(id format.ManifestID) bool { return id.Range.OverlapsRange(part) }) {
			err := visitManifestCopies(ctx, store, part, func(_ string, copied *format.Manifest) {
				copiedIDs = append(copiedIDs, format.GetManifestID(copied))
			})
			if err != nil {
				return nil, err
			}
		}
		parts = append(parts, cutRange(part, copiedIDs)...)
	}
	return parts, nil
}

// cutRange cuts hashRange at the bounds of ids.
func cutRange(hashRange keyspace.Range, ids []format.ManifestID) []keyspace.Range {
	lastHashes := []uint64{hashRange.Last}
	for _, id := range ids {
		lastHashes = append(lastHashes, id.Range.First-1, id.Range.Last)
	}
	slices.Sort(lastHashes)
	var parts []keyspace.Range
	firstHash := hashRange.First
	for _, lastHash := range slices.Compact(lastHashes) {
		if hashRange.ContainsHash(lastHash) {
			parts = append(parts, keyspace.Range{First: firstHash, Last: lastHash})
			firstHash = lastHash + 1
		}
	}
	return parts
}
