package session

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestCallersOwnCommitIDsAreFoundWhileTheMemtableGrows(t *testing.T) {
	const recordCount = 5000
	table, random := NewMemtable(0, nil), rand.NewChaCha8([32]byte{})
	getSessionID := func(index int) string { return fmt.Sprint("session-", index%300) }
	keys := make([][16]byte, recordCount)
	for index := range keys {
		_, _ = random.Read(keys[index][:])
		clear(keys[index][:3]) // Many keys then share their tag.
		sessionKey := NewKey(getSessionID(index))
		if _, isFound := table.findDedupRecord(sessionKey, keys[index], 0); isFound {
			t.Fatalf("commit ID %d is found before its commit", index)
		}
		r := Record{SessionID: []byte(getSessionID(index))}
		r.Head.Version, r.Flags, r.DedupKey = uint64(index+1), HasCommitID, keys[index]
		table.AddRecord(uint64(index+1), &r, sessionKey)
		for _, earlier := range []int{index, index / 2, 0} {
			record, isFound := table.findDedupRecord(NewKey(getSessionID(earlier)), keys[earlier], 0)
			if !isFound || record.Version != uint64(earlier+1) {
				t.Fatalf("after %d commits, commit ID %d gives %+v", index+1, earlier, record)
			}
		}
	}
}
