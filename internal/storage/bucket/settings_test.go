package bucket_test

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"testing"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

var errThrottled = errors.New("the PUT is throttled")

type throttlingStore struct {
	objstore.Store
	throttledKey string
}

func (s throttlingStore) Put(ctx context.Context, key string, data []byte) error {
	if key == s.throttledKey {
		return errThrottled
	}
	return s.Store.Put(ctx, key, data)
}

func TestUnfinishedSettingsChangeIsNoDamage(t *testing.T) {
	key, runtime := bucket.GetSettingsKey(1), sched.NewSystemRuntime()
	content := binary.LittleEndian.AppendUint32([]byte(key), crc32.ChecksumIEEE([]byte(key)))
	for _, throttledKey := range []string{key, bucket.ManifestCopyPrefix + key} {
		store := throttlingStore{memstore.New(), throttledKey}
		if err := bucket.WriteSettings(t.Context(), store, key, content); !errors.Is(err, errThrottled) {
			t.Errorf("%s: WriteSettings returned %v, expected %v", throttledKey, err, errThrottled)
		}
		if stored, err := bucket.ReadSettings(t.Context(), runtime, store); stored.Damage != nil || err != nil {
			t.Errorf("%s: ReadSettings returned the damage %v and error %v", throttledKey, stored.Damage, err)
		}
	}
}
