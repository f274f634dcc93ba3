package bucket

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// settingsKeyPrefix includes the first of the 16 hexadecimal digits of a revision.
const settingsKeyPrefix = "settings/0"

// ReadSettings returns the key and the content of the newest revision of the cluster settings, or "" if store has none.
// It also returns them with an error that wraps format.ErrCorrupt.
func ReadSettings(ctx context.Context, store objstore.Store) (key string, data []byte, err error) {
	err = objstore.ListAll(ctx, store, settingsKeyPrefix, func(object objstore.ObjectInfo) error {
		if len(object.Key) == len(settingsKeyPrefix)+15 {
			key = object.Key
		}
		return nil
	})
	if err != nil || key == "" {
		return "", nil, err
	}
	data, err = store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return "", nil, fmt.Errorf("read %s: %w", key, err)
	}
	size := len(data) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		err = fmt.Errorf("%w: %s has an invalid checksum", format.ErrCorrupt, key)
	}
	return key, data, err
}
