package tree

import (
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// peerChunkSize is the size of the pieces in which replicas exchange an index file.
const peerChunkSize = 64 * format.PageSize

// PeerReadFunc returns the result of IndexStore.ReadIndexPages on another replica.
type PeerReadFunc func(ctx context.Context, file *formatpb.IndexFile, offset int64) ([]byte, error)

// FetchBucketPart returns one verified part of an index file from the bucket.
func FetchBucketPart(
	ctx context.Context, store objstore.Store, file *formatpb.IndexFile, partIndex int,
) ([]byte, error) {
	id := format.GetFileID(file)
	part, err := store.Get(ctx, id.GetIndexKey(partIndex), 0, format.GetPartSize(file, partIndex))
	if err == nil {
		err = format.VerifyPages(id, int64(partIndex)*format.PartPageCount, part)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch %s: %w", id.GetIndexKey(partIndex), err)
	}
	return part, nil
}

// SetStoreImpaired lets other replicas supply every download while the node's store calls fail. A follower would
// otherwise never open the published tree, and so never release its buffer.
func (s *IndexStore) SetStoreImpaired(isImpaired bool) { s.isStoreImpaired.Store(isImpaired) }

// partSource supplies the parts of one download.
type partSource struct {
	store *IndexStore
	file  *formatpb.IndexFile
	// mayAvoidStore lets other replicas supply the parts while the store fails.
	mayAvoidStore bool
}

// fetchPart returns one verified part from the bucket or, if it is damaged there, from other replicas.
func (p *partSource) fetchPart(ctx context.Context, partIndex int) ([]byte, error) {
	s, readFromPeers := p.store, p.store.options.ReadFromPeers
	if p.mayAvoidStore && s.isStoreFailing.Load() {
		if part, err := assemblePart(ctx, readFromPeers, p.file, partIndex); err == nil {
			return part, nil
		}
	}
	part, err := FetchBucketPart(ctx, s.options.Store, p.file, partIndex)
	switch {
	case err == nil || readFromPeers == nil:
		s.isStoreFailing.Store(false)
		return part, err
	case IsDamage(err):
		s.suspectIndexKeys.addSuspect(format.GetFileID(p.file).GetIndexKey(partIndex))
	case p.mayAvoidStore && ctx.Err() == nil:
		s.isStoreFailing.Store(true)
	default:
		return nil, err
	}
	part, peerError := assemblePart(ctx, readFromPeers, p.file, partIndex)
	if peerError != nil {
		return nil, fmt.Errorf("%w; %w", err, peerError)
	}
	return part, nil
}

// ReadReplicatedPart returns one verified part from the local copy and the copies of other replicas.
func (s *IndexStore) ReadReplicatedPart(ctx context.Context, file *formatpb.IndexFile, partIndex int) ([]byte, error) {
	readChunk := func(ctx context.Context, file *formatpb.IndexFile, offset int64) ([]byte, error) {
		pages, err := s.readLocalChunk(file, offset)
		if err != nil && s.options.ReadFromPeers != nil {
			return s.options.ReadFromPeers(ctx, file, offset)
		}
		return pages, err
	}
	return assemblePart(ctx, readChunk, file, partIndex)
}

func assemblePart(ctx context.Context, read PeerReadFunc, file *formatpb.IndexFile, partIndex int) ([]byte, error) {
	size, start := format.GetPartSize(file, partIndex), int64(partIndex)*format.PartSize
	part := make([]byte, size)
	for offset := int64(0); offset < size; offset += peerChunkSize {
		pages, err := read(ctx, file, start+offset)
		if err != nil {
			return nil, fmt.Errorf("no replica supplies its pages at offset %d: %w", offset, err)
		}
		copy(part[offset:], pages)
	}
	return part, format.VerifyPages(format.GetFileID(file), start/format.PageSize, part)
}

// ReadIndexPages returns verified stored pages of a local index file, from offset, for a replica
// that could not download them.
func (s *IndexStore) ReadIndexPages(file *formatpb.IndexFile, offset int64) ([]byte, error) {
	pages, err := s.readLocalChunk(file, offset)
	if err == nil {
		s.suspectIndexKeys.addSuspect(format.GetFileID(file).GetIndexKey(int(offset / format.PartSize)))
	}
	return pages, err
}

func (s *IndexStore) readLocalChunk(description *formatpb.IndexFile, offset int64) ([]byte, error) {
	id := format.GetFileID(description)
	s.mutex.Lock()
	file := s.files[getFileName(id)]
	s.mutex.Unlock()
	if file == nil || description == nil {
		return nil, fmt.Errorf("the node has no copy of %s", id.GetIndexKey(0))
	}
	size := format.GetFileStoredSize(description)
	if offset < 0 || offset >= size || offset%peerChunkSize != 0 {
		return nil, fmt.Errorf("offset %d is not a multiple of %d below the file size %d", offset, peerChunkSize, size)
	}
	pages := make([]byte, min(peerChunkSize, size-offset))
	if err := file.readStored(pages, offset); err != nil {
		return nil, err
	}
	return pages, format.VerifyPages(id, offset/format.PageSize, pages)
}
