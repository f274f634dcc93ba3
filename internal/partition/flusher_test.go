package partition

import (
	"fmt"
	"testing"
)

func TestDominantSessionCountsCommitsAndBytes(t *testing.T) {
	for _, test := range []struct {
		commitCount, payloadSize int
		expected                 bool
	}{{9, 0, false}, {11, 0, true}, {1, 1 << 20, true}} {
		table := newMemtable(0, nil)
		addCommit := func(sessionID string, payloadSize int) {
			r := record{sessionID: []byte(sessionID), payload: make([]byte, payloadSize)}
			r.head.Version = table.lastVersion + 1
			table.size += table.addRecord(1, &r, getSessionKeyOfBytes(r.sessionID))
		}
		for index := range 10 {
			addCommit(fmt.Sprint("cold-", index), 0)
		}
		for range test.commitCount {
			addCommit("hot", test.payloadSize)
		}
		if actual := hasDominantSession(table, nil); actual != test.expected {
			t.Errorf("%+v: hasDominantSession = %v", test, actual)
		}
	}
}
