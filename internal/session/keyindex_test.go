package session

import (
	"fmt"
	"maps"
	"strings"
	"testing"
)

func TestHeadsAreASnapshotOfThePrefix(t *testing.T) {
	table, versions := NewMemtable(0, nil), map[string]uint64{}
	addRecords := func() {
		for index := range 3 * keyBucketCount {
			// Some keys share a bucket, and "hot" has a chain that is not copied.
			id := [...]string{fmt.Sprintf("{%d}/%d", index/9, index), fmt.Sprint("{hot}", index), "plain"}[index%3]
			versions[id] = table.LastVersion + 1
			record := Record{SessionID: []byte(id)}
			record.Head.Version = versions[id]
			table.AddRecord(1, &record, NewKey(id))
		}
	}
	addRecords()
	for _, prefix := range []string{"", "{1", "{1}", "{1}/9", "{700}/", "{hot}", "{hot}1", "{missing}"} {
		heads, expected, actual := table.CopyHeads(prefix), maps.Clone(versions), map[string]uint64{}
		maps.DeleteFunc(expected, func(id string, _ uint64) bool { return !strings.HasPrefix(id, prefix) })
		addRecords()
		for id, head := range heads.IterateHeads {
			actual[id] = head.Version
		}
		if !maps.Equal(actual, expected) {
			t.Errorf("prefix %q has %d heads, expected %d with the same versions", prefix, len(actual), len(expected))
		}
	}
}
