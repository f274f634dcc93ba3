package bucket_test

import (
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestRestoreKeepsErasureOfDeleteListPending(t *testing.T) {
	for _, removalTime := range []int64{0, 7} {
		batch := &formatpb.DeleteBatch{LogIndex: 9, Keys: []string{"replaced"}, OldestRemovalTime: removalTime}
		published := &format.Manifest{Generation: 1, LogIndex: 9, DeleteList: []*formatpb.DeleteBatch{batch}}
		restored, err := bucket.BuildRestoredManifests([]*format.Manifest{published}, 2, 0)
		if err != nil {
			t.Fatal(err)
		}
		if pendingTime := format.GetOldestPendingErasure(restored[0]); pendingTime != removalTime {
			t.Errorf("the oldest pending erasure has the time %d, expected %d", pendingTime, removalTime)
		}
	}
}
