package bucket

import (
	"context"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// An objectTables holds up to maxObjectBlockCount blocks of objectBlockLength rows, which is 64 MiB.
	objectBlockLength   = 4096
	maxObjectBlockCount = 256
)

// objectTables reads the rows of remote object tables. A run lists its objects in the order of their first
// sessions, so a scan of the sessions needs few blocks at a time.
type objectTables struct {
	store  objstore.Store
	runs   []tree.RunReader
	blocks map[objectBlockKey][]format.Object
}

type objectBlockKey struct {
	runIndex   int
	blockIndex int64
}

func readObjectBlock(reader tree.RunReader, blockIndex int64) ([]format.Object, error) {
	start := blockIndex * objectBlockLength
	block := make([]format.Object, min(objectBlockLength, reader.Run.ObjectCount-start))
	var err error
	for index := 0; index < len(block) && err == nil; index++ {
		block[index], err = reader.ReadObject(start + int64(index))
	}
	return block, err
}

func getBlockKey(extent tree.RunExtent) objectBlockKey {
	return objectBlockKey{extent.RunIndex, extent.ObjectIndex / objectBlockLength}
}

// loadObjects makes getObject valid for extents, until its next call.
func (t *objectTables) loadObjects(ctx context.Context, extents []tree.RunExtent) error {
	if len(t.blocks) >= len(t.runs)+maxObjectBlockCount {
		clear(t.blocks)
	}
	for _, extent := range extents {
		key, run := getBlockKey(extent), t.runs[extent.RunIndex].Run
		if t.blocks[key] != nil {
			continue
		}
		// The run's own reader would discard what it has read ahead for the scan.
		readPart := func(partIndex int, offset, length int64, _ []byte) ([]byte, error) {
			return fetchIndexRange(ctx, t.store, run.File, partIndex, offset, length)
		}
		reader := tree.RunReader{Run: run, Content: format.NewChunkReader(run.File, remoteChunkPageCount, readPart)}
		block, err := readObjectBlock(reader, key.blockIndex)
		if err != nil {
			return err
		}
		t.blocks[key] = block
	}
	return nil
}

func (t *objectTables) getObject(extent tree.RunExtent) format.Object {
	return t.blocks[getBlockKey(extent)][extent.ObjectIndex%objectBlockLength]
}
