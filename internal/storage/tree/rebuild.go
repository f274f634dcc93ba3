package tree

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// DescribeMerge is GetReplacements for a merge of inputs into output, which may be nil. It adds the tables that
// RebuildObjects needs.
func (j *Job) DescribeMerge(inputs []*formatpb.Run, output *formatpb.Run) *formatpb.Replacements {
	selectTables := func(run *formatpb.Run) *formatpb.Run {
		return &formatpb.Run{
			File: run.File, Sessions: run.Sessions,
			ObjectTableOffset: run.ObjectTableOffset, ObjectCount: run.ObjectCount,
		}
	}
	written := j.GetReplacements()
	if output != nil && len(written.Sequences) > 1 { // The first sequence is that of the index file.
		written.Output = selectTables(output)
		for _, run := range inputs {
			written.Inputs = append(written.Inputs, selectTables(run))
		}
	}
	return written
}

// RebuildInput describes a finished merge.
type RebuildInput struct {
	Inputs []RunReader
	Output RunReader
	// Damaged holds the data objects to rebuild, all of which the merge has written.
	Damaged map[format.ObjectID]bool
}

type rebuilder struct {
	RebuildInput
	store   objstore.Store
	loader  *Loader
	cursors []format.Cursor
	// inputObjects holds the object table of each input, and outputObjects the damaged rows of the output's.
	inputObjects  [][]format.Object
	outputObjects map[int64]format.Object
	// content is the prefix of the current object. A merge fills one object at a time, in the order of the sessions.
	content []byte
}

// RebuildObjects stores data objects of a merge again, with their original bytes. The output's index has the offset
// and the encryption key of each extent, and the inputs have its commits. No manifest changes, so all partitions that
// share an object may rebuild it at once.
func RebuildObjects(ctx context.Context, runtime sched.Runtime, store objstore.Store, input RebuildInput) (err error) {
	r := &rebuilder{
		RebuildInput: input, store: store, loader: NewLoader(runtime, store, 0),
		cursors: make([]format.Cursor, len(input.Inputs)), outputObjects: map[int64]format.Object{},
	}
	for index, reader := range input.Inputs {
		r.cursors[index].Reset(reader.Content, reader.Run.File, reader.Run.Sessions)
	}
	if r.inputObjects, err = ReadObjectTables(input.Inputs); err != nil {
		return err
	}
	err = input.Output.VisitObjects(func(index int64, object format.Object) {
		if input.Damaged[object.ID] {
			r.outputObjects[index] = object
		}
	})
	if err != nil {
		return err
	}
	sessions := NewSessionIterator([]RunReader{input.Output}, keyspace.AllHashes, "")
	for sessions.Next() {
		if err := r.queueSession(ctx, sessions); err != nil {
			return err
		}
	}
	if sessions.Err != nil {
		return sessions.Err
	}
	if err := r.loader.Run(ctx); err != nil || len(r.outputObjects) == 0 {
		return err
	}
	return fmt.Errorf("%w: the merge's inputs lack commits of %d objects", format.ErrCorrupt, len(r.outputObjects))
}

// queueSession queues the copy of the current session's extents in damaged objects.
func (r *rebuilder) queueSession(ctx context.Context, session *SessionIterator) error {
	targets := slices.DeleteFunc(slices.Clone(session.Extents), func(extent RunExtent) bool {
		_, isDamaged := r.outputObjects[extent.ObjectIndex]
		return !isDamaged
	})
	if len(targets) == 0 {
		return nil
	}
	sources, err := r.resolveSources(session)
	low, high := targets[0].FirstIndex, targets[len(targets)-1].NextIndex
	hash, trimIndex := session.Hash, session.Head.FirstIndex
	for _, source := range sources {
		if err != nil || source.NextIndex <= low || source.FirstIndex >= high {
			continue
		}
		key := r.inputObjects[source.RunIndex][source.ObjectIndex].ID.GetDataKey()
		r.loader.AddExtent(key, source.Extent, func(data []byte, damage error) error {
			if damage != nil {
				return damage
			}
			commits, err := format.DecodeLiveCommits(nil, data, source.Extent, hash, trimIndex)
			if err == nil {
				targets, err = r.appendCommits(ctx, commits, targets, hash)
			}
			return err
		})
		err = r.loader.RunIfFull(ctx)
	}
	return err
}

// resolveSources returns the input extents that the merge has selected for the current session of its output.
func (r *rebuilder) resolveSources(session *SessionIterator) ([]RunExtent, error) {
	resolver := extentResolver{low: session.Head.FirstIndex, high: session.Head.NextIndex}
	for index, reader := range slices.Backward(r.Inputs) {
		cursor := &r.cursors[index]
		if cursor.Find([]byte(session.ID), uint64(session.Hash)) {
			if err := resolver.addEntry(index, reader.Run, cursor.Value); err != nil {
				return nil, err
			}
		} else if cursor.Err != nil {
			return nil, cursor.Err
		}
	}
	return resolver.finish(), nil
}

// appendCommits writes those of commits that belong to targets, and returns the targets that are still incomplete.
func (r *rebuilder) appendCommits(
	ctx context.Context, commits []format.Commit, targets []RunExtent, sessionHash keyspace.SessionHash,
) ([]RunExtent, error) {
	for _, commit := range commits {
		if len(targets) == 0 || commit.FirstIndex < targets[0].FirstIndex {
			continue
		}
		target := targets[0].Extent
		if r.content == nil {
			r.content = format.AppendDataHeader(nil, r.outputObjects[target.ObjectIndex].GetVersion())
		}
		r.content = format.AppendCommit(r.content, commit)
		if commit.GetNextIndex() == target.NextIndex {
			if err := r.finishExtent(ctx, target, sessionHash); err != nil {
				return nil, err
			}
			targets = targets[1:]
		}
	}
	return targets, nil
}

// finishExtent also stores the object if extent is its last, and reads it back.
func (r *rebuilder) finishExtent(ctx context.Context, extent format.Extent, sessionHash keyspace.SessionHash) error {
	object := r.outputObjects[extent.ObjectIndex]
	offset := min(extent.Offset, int64(len(r.content)))
	// The merge has packed exactly those extents that are shorter than their plain form.
	if int64(len(r.content))+crc32.Size > extent.Offset+extent.Length {
		r.content = format.PackExtent(r.content, offset, format.MergePacking)
	}
	r.content = format.FinishExtent(r.content, offset, uint64(sessionHash))
	if size, expected := int64(len(r.content)), extent.Offset+extent.Length; size != expected {
		return fmt.Errorf("%w: a rebuilt extent of %s ends at offset %d, expected %d",
			format.ErrCorrupt, object.ID.GetDataKey(), size, expected)
	}
	if extent.IsEncrypted() {
		extent.Key.ApplyKeyStream(r.content[extent.Offset:], r.content[extent.Offset:], extent.Offset)
	}
	if int64(len(r.content)) < object.Size {
		return nil
	}
	content := r.content
	r.content = nil
	delete(r.outputObjects, extent.ObjectIndex)
	return putAndReadBack(ctx, r.store, object.ID.GetDataKey(), content)
}

// putAndReadBack stores content as key, and fails unless a GET then returns it.
func putAndReadBack(ctx context.Context, store objstore.Store, key string, content []byte) error {
	if err := store.Put(ctx, key, content); err != nil {
		return fmt.Errorf("store %s: %w", key, err)
	}
	stored, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return fmt.Errorf("fetch %s: %w", key, err)
	}
	if !bytes.Equal(stored, content) {
		return fmt.Errorf("the store returns other bytes for %s than it has just accepted", key)
	}
	return nil
}
