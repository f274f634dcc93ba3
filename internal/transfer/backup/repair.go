package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// repairObject replaces only the parts of key that run needs and that are intact in the source. The target's other
// bytes may be the last copy of an extent, also of one that only an earlier backup needs.
func (t *transfer) repairObject(ctx context.Context, run *formatpb.Run, key string) error {
	id, isData, _ := format.ParseObjectKey(key)
	if !isData {
		return t.copyIndexFile(ctx, run.File, func() error { return nil }, &damageSet{})
	}
	var object format.Object
	selectObject := func(candidate format.Object) bool {
		if candidate.ID == id {
			object = candidate
		}
		return candidate.ID == id
	}
	extents, err := bucket.FindExtents(ctx, sched.NewSystemRuntime(), t.target, keyspace.AllHashes, run, selectObject)
	if err != nil || object.Size == 0 {
		return ignoreDamage(err)
	}
	defer t.lockKey(key)()
	return t.mergeObject(ctx, key, object.Size, func(target, source []byte) []byte {
		target = appendMissingBytes(target, source)
		copyIfIntact := func(offset, length int64, verifyData func([]byte) error) {
			if end := offset + length; end <= int64(len(source)) && verifyData(bytes.Clone(source[offset:end])) == nil {
				copy(target[offset:], source[offset:end])
			}
		}
		copyIfIntact(0, format.HeaderSize, object.VerifyDataHeader)
		for _, extent := range extents {
			copyIfIntact(extent.Offset, extent.Length, extent.VerifyData)
		}
		return target[:min(int64(len(target)), object.Size)]
	})
}

func appendMissingBytes(target, source []byte) []byte {
	return append(target, source[min(len(target), len(source)):]...)
}

// mergeObject stores the result of mergeCopies in the target, if it differs. The caller holds the lock of key.
func (t *transfer) mergeObject(
	ctx context.Context, key string, size int64, mergeCopies func(target, source []byte) []byte,
) error {
	const bufferCount = 4
	readTarget := func() ([]byte, error) {
		data, err := t.target.Get(ctx, key, 0, objstore.WholeObject)
		return data, ignoreDamage(err)
	}
	return t.runWithMemory(ctx, bufferCount*size, func() error {
		source, err := t.source.Get(ctx, key, 0, objstore.WholeObject)
		if err != nil {
			return fmt.Errorf("read %s from the source: %w", key, err)
		}
		// A response that was corrupted in transit must not replace the only copy.
		original, firstError := readTarget()
		repeated, secondError := readTarget()
		if err := errors.Join(firstError, secondError); err != nil {
			return err
		}
		if !bytes.Equal(original, repeated) {
			return fmt.Errorf("two GETs of %s returned different bytes", key)
		}
		if merged := mergeCopies(bytes.Clone(original), source); !bytes.Equal(merged, original) {
			return t.storeObject(ctx, key, merged)
		}
		return nil
	})
}
