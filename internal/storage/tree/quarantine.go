package tree

import (
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxQuarantinedCount bounds the quarantined objects of a partition, because its manifest lists them.
const maxQuarantinedCount = 16 << 10

// getDamageLimit returns how many objects the output may quarantine: those of the input runs, and as many
// more as the manifest has space for.
func (i *MergeInput) getDamageLimit() int {
	limit := max(0, maxQuarantinedCount-len(format.GetQuarantinedObjects(i.Manifest.Runs...)))
	for _, reader := range i.Runs {
		limit += len(reader.Run.QuarantinedObjects)
	}
	return limit
}

// damagedObject is an input object of which a merge could not read some extents.
type damagedObject struct {
	id        format.ObjectID
	isMissing bool
	// isUnreadable is set if the store has refused an extent, which may be intact.
	isUnreadable bool
	// extents holds the damaged extents without removed messages, whose bytes may stay in the bucket.
	extents []format.Extent
	size    int64
}

// keepDamagedExtent leaves extent in its object, so that a restored object makes it readable again.
func (m *merger) keepDamagedExtent(extent RunExtent, object format.Object, cause error) error {
	m.keepExtent(extent, object)
	if !m.Rewritten[object.ID] {
		// A quarantined object can be deleted, so a later merge must first copy all of its intact extents.
		m.writer.objects[m.kept[extent.RunIndex][extent.ObjectIndex].outputIndex].HasGarbage = true
		return nil
	}
	damaged := m.damaged[object.ID]
	if damaged == nil {
		if len(m.damaged) == m.damageLimit {
			return fmt.Errorf("more than %d objects of the partition are damaged: %w", maxQuarantinedCount, cause)
		}
		damaged = &damagedObject{id: object.ID}
		m.damaged[object.ID] = damaged
	}
	damaged.isMissing = errors.Is(cause, objstore.ErrNotFound)
	damaged.isUnreadable = damaged.isUnreadable || errors.Is(cause, ErrUnreadable)
	if !extent.HasRemovedMessages {
		damaged.extents = append(damaged.extents, extent.Extent)
		damaged.size += extent.Length
	}
	return nil
}

// quarantineObjects lists the damaged objects in the output run, and adds to the replaced keys those
// that must be erased and the copies that are no longer needed.
func (m *merger) quarantineObjects(ctx context.Context, edit *formatpb.CompactionEdit) error {
	var inputs []*formatpb.QuarantinedObject
	inputsByKey := map[string]*formatpb.QuarantinedObject{}
	for _, reader := range m.Runs {
		inputs = append(inputs, reader.Run.QuarantinedObjects...)
	}
	for _, input := range inputs {
		inputsByKey[input.Key] = input
	}
	isCopyNeeded := map[string]bool{}
	for _, object := range m.writer.objects {
		damaged := m.damaged[object.ID]
		if damaged == nil {
			continue
		}
		output, err := m.quarantineObject(ctx, damaged, inputsByKey[object.ID.GetDataKey()])
		if err != nil {
			return err
		}
		edit.Output.QuarantinedObjects = append(edit.Output.QuarantinedObjects, output)
		isCopyNeeded[output.CopyKey] = true
		if output.State == formatpb.QuarantinedObject_RELEASED && format.IsOwnKey(m.Manifest, output.Key) {
			edit.ReplacedKeys = append(edit.ReplacedKeys, output.Key)
		}
	}
	for _, input := range inputs {
		if !isCopyNeeded[input.CopyKey] && format.IsOwnKey(m.Manifest, input.CopyKey) {
			edit.ReplacedKeys = append(edit.ReplacedKeys, input.CopyKey)
		}
	}
	if len(m.damaged) > 0 {
		// A range can keep all objects of an ancestor in the bucket.
		listWriters(edit.Output, m.writer.objects, func(id format.ObjectID) bool { return m.damaged[id] == nil })
	}
	return nil
}

// quarantineObject returns the next state of a damaged object. input is nil if the damage is new.
func (m *merger) quarantineObject(
	ctx context.Context, damaged *damagedObject, input *formatpb.QuarantinedObject,
) (*formatpb.QuarantinedObject, error) {
	output := &formatpb.QuarantinedObject{
		Key: damaged.id.GetDataKey(), CopyKey: input.GetCopyKey(), CopiedBytes: input.GetCopiedBytes(),
	}
	switch {
	case damaged.isMissing:
		output.State = formatpb.QuarantinedObject_MISSING
	case input.GetState() == formatpb.QuarantinedObject_RELEASED:
		output.State = formatpb.QuarantinedObject_RELEASED
	case input.GetState() == formatpb.QuarantinedObject_MISSING:
		// The object has returned with every byte that was removed meanwhile.
		output.OldestRemovalTime = m.writer.store.options.Runtime.Now().UnixMicro()
	default:
		output.OldestRemovalTime = format.GetOlderTime(input.GetOldestRemovalTime(), m.getOldestRemovalTime())
		if m.ConfirmedDamage[damaged.id] && format.NeedsRelease(m.Manifest, output) && !damaged.isUnreadable {
			output.State, output.OldestRemovalTime = formatpb.QuarantinedObject_RELEASED, 0
			return output, m.copyDamagedExtents(ctx, output.Key, damaged, output)
		}
	}
	if output.CopyKey != "" && output.CopiedBytes != damaged.size {
		return output, m.copyDamagedExtents(ctx, output.CopyKey, damaged, output)
	}
	return output, nil
}

// copyDamagedExtents stores the object sourceKey under a new key, with zeros outside the damaged
// extents. Reading the copy back shows that the damage is in the object, and not in every response.
func (m *merger) copyDamagedExtents(
	ctx context.Context, sourceKey string, damaged *damagedObject, output *formatpb.QuarantinedObject,
) error {
	store := m.writer.store.options.Store
	output.CopyKey, output.CopiedBytes = "", 0
	source, err := store.Get(ctx, sourceKey, 0, objstore.WholeObject)
	if errors.Is(err, objstore.ErrNotFound) && sourceKey != output.Key {
		return nil
	} else if err != nil {
		return fmt.Errorf("fetch %s: %w", sourceKey, err)
	}
	content, size := make([]byte, len(source)), int64(len(source))
	for _, extent := range damaged.extents {
		start, end := min(extent.Offset, size), min(extent.Offset+extent.Length, size)
		copy(content[start:end], source[start:end])
	}
	key := m.writer.job.allocateID().GetDataKey()
	if err := putAndReadBack(ctx, store, key, content); err != nil {
		return err
	}
	output.CopyKey, output.CopiedBytes = key, damaged.size
	return nil
}
