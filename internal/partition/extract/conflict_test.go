package extract

import (
	"testing"

	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestAppendConflictsWithLaterRemovalInBucket(t *testing.T) {
	var record logentry.Record
	record.Head, record.MessageCount = logentry.Head{Version: 7, RewriteVersion: 2, NextIndex: 4}, 1
	session := &Session{KeptEndIndex: record.Head.NextIndex}
	session.addRecord(1, &record)
	for name, test := range map[string]struct {
		stored     format.Head
		isConflict bool
	}{
		"older head":             {format.Head{Version: 5, RewriteVersion: 2, NextIndex: 3}, false},
		"later append":           {format.Head{Version: 9, RewriteVersion: 2, NextIndex: 5}, false},
		"trim of older messages": {format.Head{Version: 9, RewriteVersion: 2, FirstIndex: 3, NextIndex: 4}, false},
		"trim of the message":    {format.Head{Version: 9, RewriteVersion: 2, FirstIndex: 4, NextIndex: 4}, true},
		"truncation":             {format.Head{Version: 9, RewriteVersion: 9, NextIndex: 3}, true},
	} {
		if conflict := session.DescribeConflict(test.stored); (conflict != "") != test.isConflict {
			t.Errorf("%s: DescribeConflict = %q, expected a conflict: %t", name, conflict, test.isConflict)
		}
	}
}
