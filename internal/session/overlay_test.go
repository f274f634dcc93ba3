package session

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestOverlayHasExactlyTheUnappliedWrites(t *testing.T) {
	type modelWrite struct {
		request Request
		record  Record
	}
	random, o := rand.New(rand.NewPCG(1, 2)), newOverlay(4)
	var writes []modelWrite
	appliedCount, lastVersion := 0, uint64(4)
	for _, maxLength := range []int{3, 100, 2 * maxIdleOverlayLength, 20} {
		for range 3 * maxLength {
			key := NewKey(fmt.Sprint(random.IntN(1 + random.IntN(maxLength))))
			write := modelWrite{request: Request{Write: &backend.Write{HasCommitID: random.IntN(4) > 0}, Key: key}}
			if write.request.HasCommitID {
				write.record.DedupKey = [16]byte{byte(len(writes)), byte(len(writes) >> 8), 15: 1}
			}
			if random.IntN(8) > 0 { // The others are deletes of missing sessions.
				lastVersion++
				write.record.Head.Version, write.record.Metadata = lastVersion, fmt.Sprint(lastVersion)
			}
			o.addWrite(write.request, &write.record)
			writes = append(writes, write)
			if random.IntN(4) == 0 || len(writes)-appliedCount > maxLength {
				o.removeOldestWrites(1)
				appliedCount++
			}
		}
		for _, remainingCount := range []int{(len(writes) - appliedCount) / 2, 0} {
			o.removeOldestWrites(len(writes) - remainingCount - appliedCount)
			appliedCount = len(writes) - remainingCount
			heads := map[Key]format.Head{}
			for _, write := range writes[appliedCount:] {
				if write.record.Head.Version != 0 {
					heads[write.request.Key] = write.record.Head.WithStrings(write.record.Metadata, "")
				}
			}
			for index, write := range writes {
				expected, isExpected := heads[write.request.Key]
				if head, isFound := o.findHead(write.request.Key); head != expected || isFound != isExpected {
					t.Fatalf("the session of write %d has the head %+v, expected %+v", index, head, expected)
				}
				record, isFound := o.findDedupRecord(write.record.DedupKey)
				if isFound != (write.request.HasCommitID && index >= appliedCount) ||
					isFound && record != write.record.GetDedupRecord() {
					t.Fatalf("write %d has the record %+v after %d applied writes", index, record, appliedCount)
				}
			}
		}
		if len(o.ring) > maxIdleOverlayLength || o.lastVersion != lastVersion {
			t.Fatalf("the empty overlay has length %d and version %d", len(o.ring), o.lastVersion)
		}
	}
}
