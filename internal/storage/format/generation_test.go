package format

import (
	"errors"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

func TestNewGenerationSupersedesLostHistoryAndKeepsReplacements(t *testing.T) {
	manifest := NewManifest(1, 0, 255)
	manifest.Fence = &formatpb.KeyPosition{Term: 1005}
	manifest.DeleteList = []*formatpb.DeleteBatch{
		{Replacements: &formatpb.Replacements{Term: 3, Sequences: []uint64{7}}},
	}
	lostHalf, _ := SplitManifest(manifest, 1000)
	recovered := StartGeneration(manifest, 2, 0, 10)
	if GetManifestID(recovered).Compare(GetManifestID(lostHalf)) <= 0 || recovered.Fence != nil {
		t.Errorf("StartGeneration = %v; expected no fence and a higher ID than %v", recovered, lostHalf)
	}
	replacement := ObjectID{Range: keyspace.GetRange(manifest), Generation: 1, Term: 3, Sequence: 7}
	if written := ListUnconfirmedReplacements(recovered)[0]; !ContainsReplacement(written, replacement) {
		t.Errorf("the replacements are %v; expected %v among them", written, replacement)
	}
}

func TestFlushAfterSkippedFlushIsRejected(t *testing.T) {
	manifest := NewManifest(1, 0, 255)
	manifest.FlushedIndex = 10
	for previousIndex, expectedError := range map[uint64]error{10: nil, 20: ErrEditRejected} {
		edit := NewEdit(manifest)
		edit.Flush = &formatpb.FlushEdit{PreviousFlushedIndex: &previousIndex, FlushedIndex: 30}
		if _, err := ApplyEdit(manifest, edit, 31); !errors.Is(err, expectedError) {
			t.Errorf("the flush after index %d returned %v; expected %v", previousIndex, err, expectedError)
		}
	}
}

func TestRecoveryKeepsProtectionAgainstClockJump(t *testing.T) {
	commitTime := time.Unix(1e9, 0)
	manifest := NewManifest(1, 0, 255)
	manifest.ClockSamples = []*formatpb.ClockSample{{Time: commitTime.UnixMicro()}}
	recovered := StartGeneration(manifest, 2, 0, 10)
	if expiryTime := GetExpiryTime(recovered, commitTime.Add(24*time.Hour), time.Hour); expiryTime.After(commitTime) {
		t.Errorf("GetExpiryTime = %v after a recovery; expected at most %v", expiryTime, commitTime)
	}
}
