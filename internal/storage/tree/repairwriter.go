package tree

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// lostExtentLength is arbitrary, because the object of such an extent is never stored.
const lostExtentLength = 8

// repairWriter streams the index file that replaces that of a damaged run. It needs no node.
type repairWriter struct {
	source      RunReader
	file        *format.FileWriter
	sessions    *format.TableWriter
	uploadError error

	objects       []format.Object
	objectIndexes map[format.ObjectID]int64
	// These objects are never stored. Their keys tell incomplete sessions from uncertain ones.
	lostObject, uncertainObject format.Object
	// hasExtensions can be true for a source without any, because a substitute takes those of an older run.
	hasExtensions bool
}

func newRepairWriter(ctx context.Context, store objstore.Store, job *Job, source RunReader) *repairWriter {
	const size = format.HeaderSize + lostExtentLength
	w := &repairWriter{source: source, objectIndexes: map[format.ObjectID]int64{}}
	fileID := job.allocateID()
	w.lostObject = format.Object{ID: job.allocateID(), Size: size}
	w.uncertainObject = format.Object{ID: job.allocateID(), Size: size}
	allocatePart := func() []byte { return make([]byte, format.PartSize) }
	storePart := func(partIndex int, data []byte) {
		key := fileID.GetIndexKey(partIndex)
		if err := store.Put(ctx, key, data); err != nil {
			w.uploadError = fmt.Errorf("store %s: %w", key, err)
		}
	}
	w.file = format.NewFileWriter(fileID, format.GetRunsVersion(source.Run), allocatePart, storePart)
	w.sessions = format.NewTableWriter(w.file, 0)
	return w
}

// addObject returns the index of object in the new object table.
func (w *repairWriter) addObject(object format.Object) int64 {
	if _, isListed := w.objectIndexes[object.ID]; !isListed {
		w.objectIndexes[object.ID] = int64(len(w.objects))
		w.objects = append(w.objects, object)
	}
	return w.objectIndexes[object.ID]
}

func (w *repairWriter) newLostExtent(object format.Object, firstIndex, nextIndex uint64) format.Extent {
	return format.Extent{
		ObjectIndex: w.addObject(object), Offset: format.HeaderSize, Length: lostExtentLength,
		FirstIndex: firstIndex, NextIndex: nextIndex,
	}
}

// adoptExtent makes an extent of the source refer to the new object table. It is lost if its row is unreadable.
func (w *repairWriter) adoptExtent(extent *format.Extent) (isLost bool, err error) {
	object, err := w.source.ReadObject(extent.ObjectIndex)
	if IsDamage(err) {
		*extent = w.newLostExtent(w.lostObject, extent.FirstIndex, extent.NextIndex)
		return true, nil
	}
	extent.ObjectIndex = w.addObject(object)
	return false, err
}

func (w *repairWriter) addEntry(sessionID string, hash keyspace.SessionHash, entry sessionEntry) {
	appendEntry := format.AppendSessionEntry
	if w.source.Run.HasSegments {
		appendEntry = format.AppendSegmentedEntry
	}
	w.hasExtensions = w.hasExtensions || entry.head.Extensions != ""
	w.sessions.AddEntry([]byte(sessionID), appendEntry(nil, entry.head, entry.extents), uint64(hash))
}

// copyHashTable copies the readable entries of a request or removal table, which may be nil.
func (w *repairWriter) copyHashTable(table *formatpb.IndexTable) (*formatpb.IndexTable, error) {
	if table == nil {
		return nil, nil
	}
	output, cursor := format.NewTableWriter(w.file, 0), newSalvageCursor(w.source, table, nil)
	for ; cursor.isValid; cursor.skipGap(cursor.Next()) {
		hash, err := format.DecodeSessionHash(cursor.Key)
		if err != nil {
			return nil, err
		}
		output.AddEntry(cursor.Key, cursor.Value, uint64(hash))
	}
	return finishOptionalTable(output), cursor.Err
}

// finishRun stores the rest of the file. It returns nil if all tables are empty.
func (w *repairWriter) finishRun() (*formatpb.Run, error) {
	run := w.source.Run.CloneVT()
	requests, requestsError := w.copyHashTable(run.Requests)
	removals, removalsError := w.copyHashTable(run.Removals)
	if err := cmp.Or(requestsError, removalsError); err != nil {
		return nil, err
	}
	if w.sessions.IsEmpty() && requests == nil && removals == nil {
		return nil, nil
	}
	run.Requests, run.Removals, run.HasDigestFilter = requests, removals, false
	run.Sessions, run.OldestUpdateTime = w.sessions.Finish(), 0
	run.ObjectTableOffset, run.ObjectCount = format.WriteObjectTable(w.file, w.objects), int64(len(w.objects))
	run.File, run.HasExtensions = w.file.Finish(), run.HasExtensions || w.hasExtensions
	for _, missing := range []format.Object{w.lostObject, w.uncertainObject} {
		run.QuarantinedObjects = append(run.QuarantinedObjects,
			&formatpb.QuarantinedObject{Key: missing.ID.GetDataKey(), State: formatpb.QuarantinedObject_MISSING})
	}
	run.QuarantinedObjects = slices.DeleteFunc(run.QuarantinedObjects, func(object *formatpb.QuarantinedObject) bool {
		id, _, _ := format.ParseObjectKey(object.Key)
		_, isListed := w.objectIndexes[id]
		return !isListed
	})
	listWriters(run, w.objects, func(id format.ObjectID) bool { return !format.IsQuarantined(run, id) })
	return run, w.uploadError
}
