package bucket

import (
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// remoteChunkPageCount is the number of index pages in one GET.
	remoteChunkPageCount = 128
	remoteChunkSize      = remoteChunkPageCount * format.PageSize
	// readAheadChunkCount is the number of those GETs that a sequential scan starts ahead.
	readAheadChunkCount = 6
	// prefetchBatchCount is the number of batches of extents that are fetched ahead of their use.
	prefetchBatchCount = 4
	// openRunCount is the number of runs that are opened at once.
	openRunCount = 16
)

// readAheadReader fetches the chunks of an index file, and the following ones during a sequential scan.
type readAheadReader struct {
	runtime sched.Runtime
	fetch   func(chunkIndex int64) ([]byte, error)
	// readIndexes holds the most recently read chunks. A scan can have several positions in a file.
	readIndexes [4]int64
	chunkCount  int64
	// pending is oldest first.
	pending []pendingChunk
}

type pendingChunk struct {
	index int64
	data  *sched.Future[[]byte]
}

func fetchIndexRange(
	ctx context.Context, store objstore.Store, file *formatpb.IndexFile, partIndex int, offset, length int64,
) ([]byte, error) {
	key := format.GetFileID(file).GetIndexKey(partIndex)
	data, err := store.Get(ctx, key, offset, length)
	if err != nil {
		return nil, fmt.Errorf("fetch %s: %w", key, err)
	}
	return data, nil
}

func newRemoteReader(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, file *formatpb.IndexFile,
) format.ContentReader {
	const chunkSize, partChunkCount = remoteChunkSize, format.PartPageCount / remoteChunkPageCount
	fileSize := format.GetFileStoredSize(file)
	reader := &readAheadReader{runtime: runtime, chunkCount: (fileSize + chunkSize - 1) / chunkSize}
	reader.fetch = func(chunkIndex int64) ([]byte, error) {
		partIndex, offset := int(chunkIndex/partChunkCount), chunkIndex%partChunkCount*chunkSize
		return fetchIndexRange(ctx, store, file, partIndex, offset, min(chunkSize, fileSize-chunkIndex*chunkSize))
	}
	return format.NewChunkReader(file,
		remoteChunkPageCount, func(partIndex int, offset, _ int64, _ []byte) ([]byte, error) {
			return reader.readChunk(ctx, int64(partIndex)*partChunkCount+offset/chunkSize)
		})
}

func (r *readAheadReader) readChunk(ctx context.Context, chunkIndex int64) ([]byte, error) {
	requested := r.takePending(chunkIndex)
	if slices.Contains(r.readIndexes[:], chunkIndex-1) {
		for index := chunkIndex + 1; index <= chunkIndex+readAheadChunkCount && index < r.chunkCount; index++ {
			data := r.takePending(index)
			if data == nil {
				data = sched.NewFuture[[]byte](r.runtime)
				r.runtime.Go(func() { data.Set(r.fetch(index)) })
			}
			r.pending = append(r.pending, pendingChunk{index, data})
		}
		r.pending = slices.Delete(r.pending, 0, max(0, len(r.pending)-2*readAheadChunkCount))
	}
	copy(r.readIndexes[1:], r.readIndexes[:])
	r.readIndexes[0] = chunkIndex
	if requested == nil {
		return r.fetch(chunkIndex)
	}
	return requested.Wait(ctx, sched.NoTimeout)
}

// takePending removes the chunk from pending, and returns nil if it is not there.
func (r *readAheadReader) takePending(chunkIndex int64) (data *sched.Future[[]byte]) {
	position := slices.IndexFunc(r.pending, func(chunk pendingChunk) bool { return chunk.index == chunkIndex })
	if position >= 0 {
		data = r.pending[position].data
		r.pending = slices.Delete(r.pending, position, position+1)
	}
	return data
}

func openRemoteRun(ctx context.Context, runtime sched.Runtime, store objstore.Store, run *formatpb.Run) tree.RunReader {
	return tree.RunReader{Run: run, Content: newRemoteReader(ctx, runtime, store, run.File)}
}

// openRemoteRuns returns readers of runs, with the first chunk of each loaded, and their object tables.
func openRemoteRuns(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, runs []*formatpb.Run,
) ([]tree.RunReader, *objectTables, error) {
	readers, firstBlocks := make([]tree.RunReader, len(runs)), make([][]format.Object, len(runs))
	group := sched.NewGroup(runtime, openRunCount)
	for index, run := range runs {
		readers[index] = openRemoteRun(ctx, runtime, store, run)
		group.Go(func() (err error) {
			firstBlocks[index], err = readObjectBlock(readers[index], 0)
			if err != nil {
				return err
			}
			return readers[index].Content.ReadContent(make([]byte, format.HeaderSize), 0)
		})
	}
	err := group.Wait()
	tables := &objectTables{store: store, runs: readers, blocks: map[objectBlockKey][]format.Object{}}
	for index, block := range firstBlocks {
		tables.blocks[objectBlockKey{runIndex: index}] = block
	}
	return readers, tables, err
}
