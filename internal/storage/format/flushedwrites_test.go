package format

import (
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

func TestFlushAfterRecoveryExtendsThePreviousHistory(t *testing.T) {
	recovered := StartGeneration(&Manifest{LastVersion: 5, LastCommitTime: 50}, 2, 0, 9)
	flushed := copyManifest(recovered, 10)
	flush := &formatpb.FlushEdit{FlushedIndex: 9, LastVersion: 7, LastCommitTime: 70, Run: &formatpb.Run{}}
	if err := applyFlush(flushed, flush); err != nil {
		t.Fatal(err)
	}
	if IsFlushedWrite(recovered, 7, 70) || !IsFlushedWrite(flushed, 7, 70) || !IsDroppedVersion(flushed, 8) {
		t.Errorf("the histories are %v and then %v, expected last versions 5 and 7",
			recovered.EarlierHistories, flushed.EarlierHistories)
	}
}

func TestFlushWithoutSessionsKeepsEarlierWritesFlushed(t *testing.T) {
	original := &Manifest{LastVersion: 5, LastCommitTime: 50}
	for _, manifest := range []*Manifest{StartGeneration(original, 2, 0, 9), original} {
		err := applyFlush(manifest, &formatpb.FlushEdit{FlushedIndex: 9, LastVersion: 5, Run: &formatpb.Run{}})
		if err != nil || !IsFlushedWrite(manifest, 5, 50) {
			t.Errorf("applyFlush = %v with the result %v, expected version 5 at time 50 to be flushed", err, manifest)
		}
	}
}
