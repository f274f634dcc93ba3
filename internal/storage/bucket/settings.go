package bucket

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// settingsPrefix has one object per revision, so that a late PUT cannot replace newer settings.
const settingsPrefix = "settings/"

// GetSettingsKey returns the key of a revision of the cluster settings.
func GetSettingsKey(revision uint64) string { return fmt.Sprintf("%s%016x", settingsPrefix, revision) }

// getSettingsCopyKey names the second record of a revision. Without it, the loss of key would make the previous
// revision the newest, whose retention can be shorter. Release 0.3 writes no copy.
func getSettingsCopyKey(key string) string { return ManifestCopyPrefix + key }

// StoredSettings is the newest revision of the cluster settings, or the zero value if a store has none.
type StoredSettings struct {
	Revision uint64
	Key      string
	Data     []byte
	// Damage is set if the object at Key is missing or corrupt.
	Damage error
	// IsRedundant is true if that object and its copy are intact and equal.
	IsRedundant bool
}

// WriteSettings stores data at key, and then in its copy. A copy without its original therefore proves a loss.
func WriteSettings(ctx context.Context, store objstore.Store, key string, data []byte) error {
	for _, key := range []string{key, getSettingsCopyKey(key)} {
		if err := store.Put(ctx, key, data); err != nil {
			return fmt.Errorf("write %s: %w", key, err)
		}
	}
	return nil
}

// ReadSettings uses the copy of a missing or corrupt revision. If neither is intact, it returns the revision with an
// error that wraps format.ErrCorrupt.
func ReadSettings(ctx context.Context, runtime sched.Runtime, store objstore.Store) (StoredSettings, error) {
	revision, err := findNewestSettingsRevision(ctx, runtime, store)
	if err != nil || revision == 0 {
		return StoredSettings{}, err
	}
	stored := StoredSettings{Revision: revision, Key: GetSettingsKey(revision)}
	tasks := sched.NewGroup(runtime, 0)
	tasks.Go(func() error {
		stored.Data, stored.Damage = readSettingsObject(ctx, store, stored.Key)
		return stored.Damage
	})
	copied, copyDamage := readSettingsObject(ctx, store, getSettingsCopyKey(stored.Key))
	for _, err := range []error{tasks.Wait(), copyDamage} {
		if err != nil && !tree.IsDamage(err) {
			return StoredSettings{}, err
		}
	}
	switch {
	case stored.Damage == nil:
		stored.IsRedundant = bytes.Equal(stored.Data, copied)
	case copyDamage == nil:
		stored.Data = copied
	default:
		return stored, fmt.Errorf("%w: settings revision %d is unreadable: %w; %w",
			format.ErrCorrupt, revision, stored.Damage, copyDamage)
	}
	return stored, nil
}

func findNewestSettingsRevision(ctx context.Context, runtime sched.Runtime, store objstore.Store) (uint64, error) {
	prefixes := []string{settingsPrefix, getSettingsCopyKey(settingsPrefix)}
	revisions := make([]uint64, len(prefixes))
	err := sched.RunConcurrently(runtime, len(prefixes), len(prefixes), func(index int) error {
		err := objstore.ListAll(ctx, store, prefixes[index], func(object objstore.ObjectInfo) error {
			name := strings.TrimPrefix(object.Key, prefixes[index])
			revision, err := strconv.ParseUint(name, 16, 64)
			if err == nil && settingsPrefix+name == GetSettingsKey(revision) {
				revisions[index] = max(revisions[index], revision)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("list %s: %w", prefixes[index], err)
		}
		return nil
	})
	return slices.Max(revisions), err
}

// readSettingsObject also returns corrupt data.
func readSettingsObject(ctx context.Context, store objstore.Store, key string) ([]byte, error) {
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	size := len(data) - crc32.Size
	if size <= 0 || crc32.ChecksumIEEE(data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		err = fmt.Errorf("%w: %s has an invalid checksum", format.ErrCorrupt, key)
	}
	return data, err
}
