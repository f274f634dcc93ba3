package extract

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compactiontest"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// describeSkip takes the logs to start directly before the session's first write.
func describeSkip(selection Selection, session *Session, stored format.Head, manifest *format.Manifest) string {
	session.start.checkpoint = &format.Manifest{LastVersion: session.writes[0].Version - 1}
	_, cause := selection.PlanChange(session, stored, manifest)
	return cause
}

func describeConflict(session *Session, stored format.Head, manifest *format.Manifest) string {
	return describeSkip(Selection{IncludesNewSessions: true}, session, stored, manifest)
}

func TestAppendConflictsWithLaterWriteInBucket(t *testing.T) {
	var record session.Record
	record.Head, record.MessageCount = session.Head{Version: 7, RewriteVersion: 2, NextIndex: 4}, 1
	session := &Session{}
	session.addRecord(1, &record)
	for name, test := range map[string]struct {
		stored     format.Head
		isConflict bool
	}{
		"older head":             {format.Head{Version: 5, RewriteVersion: 2, NextIndex: 3}, false},
		"later append":           {format.Head{Version: 9, RewriteVersion: 2, NextIndex: 5}, true},
		"trim of older messages": {format.Head{Version: 9, RewriteVersion: 2, FirstIndex: 3, NextIndex: 4}, true},
		"trim of the message":    {format.Head{Version: 9, RewriteVersion: 2, FirstIndex: 4, NextIndex: 4}, true},
		"truncation":             {format.Head{Version: 9, RewriteVersion: 9, NextIndex: 3}, true},
	} {
		if conflict := describeConflict(session, test.stored, &format.Manifest{}); (conflict != "") != test.isConflict {
			t.Errorf("%s: the conflict is %q, expected a conflict: %t", name, conflict, test.isConflict)
		}
	}
}

func readStoredHead(c *treetest.Cluster) bucket.StoredHead {
	heads, err := bucket.ReadHeads(context.Background(), c.Runtime, c.Store, keyspace.AllHashes, []string{"a"})
	c.Check(err)
	return heads["a"]
}

// describeCreationConflict compares the bucket with a log that has created the session "a".
func describeCreationConflict(c *treetest.Cluster, version uint64, commitTime int64) string {
	var record session.Record
	record.Head = session.Head{Version: version, RewriteVersion: version, NextIndex: 1, UpdateTime: commitTime}
	record.MessageCount = 1
	session, stored := &Session{}, readStoredHead(c)
	session.addRecord(1, &record)
	return describeConflict(session, stored.Head, stored.Manifest)
}

func TestFlushedCreationConflictsWithErasure(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Append("a", c.NewMessages(1, 20)...)
		c.Flush()
		created := readStoredHead(c)
		c.Delete("a")
		c.Flush()
		compactiontest.RunMaintainers(c, 1)
		if stored := readStoredHead(c); stored.Version != 0 {
			t.Fatalf("the bucket has the head %+v, expected none", stored.Head)
		}
		for restoreCount := range 3 {
			if describeCreationConflict(c, created.Version, created.UpdateTime) == "" {
				t.Errorf("after %d restores, the erased session has no conflict", restoreCount)
			}
			laterTime := c.Runtime.Now().Add(time.Minute).UnixMicro()
			if conflict := describeCreationConflict(c, created.Version, laterTime); conflict != "" {
				t.Errorf("after %d restores, a version that old disks reused has conflict %q", restoreCount, conflict)
			}
			if conflict := describeCreationConflict(c, created.Version+10, created.UpdateTime); conflict != "" {
				t.Errorf("after %d restores, an unflushed creation has conflict %q", restoreCount, conflict)
			}
			c.Restore()
		}
	})
}

func TestCreationConflictsWithSecondCreation(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Append("other", c.NewMessages(1, 20)...)
		c.Flush()
		flushedVersion, commitTime := c.Partitions[0].GetManifest().LastVersion, c.Runtime.Now().UnixMicro()
		c.Restore()
		c.Truncate("a", 0) // In treetest, only this sets the rewrite version.
		c.Append("a", c.NewMessages(1, 20)...)
		c.Flush()
		if describeCreationConflict(c, flushedVersion+1, commitTime) == "" {
			t.Error("a dropped creation has no conflict with a later one")
		}
		if describeCreationConflict(c, flushedVersion, commitTime) == "" {
			t.Error("a flushed creation has no conflict with a later one")
		}
	})
}

func TestReplacementConflictsWithErasure(t *testing.T) {
	newRecord := func(flags session.Flags, head session.Head) (record session.Record) {
		record.Flags, record.Head = flags, head
		if !head.IsDeleted {
			record.MessageCount = 2
		}
		return record
	}
	const removal = session.HasRemoval
	rewritten := session.Head{Version: 7, RewriteVersion: 7, NextIndex: 2}
	creation, replacement := newRecord(0, rewritten), newRecord(removal, rewritten)
	trim := newRecord(removal, session.Head{Version: 7, RewriteVersion: 2, FirstIndex: 3, NextIndex: 5})
	firstAppend := newRecord(0, session.Head{Version: 7, RewriteVersion: 2, NextIndex: 2})
	trimmedCreation := newRecord(removal, session.Head{Version: 7, RewriteVersion: 7, FirstIndex: 1, NextIndex: 2})
	laterReplacement := newRecord(removal, session.Head{Version: 8, RewriteVersion: 8, NextIndex: 2})
	deletion := newRecord(removal|session.IsDelete, session.Head{Version: 6, RewriteVersion: 6, IsDeleted: true})
	for name, test := range map[string]struct {
		records        []session.Record
		historyVersion uint64
		isConflict     bool
	}{
		"replacement":                 {[]session.Record{replacement}, 100, true},
		"trim of all older messages":  {[]session.Record{trim}, 100, true},
		"append to an empty session":  {[]session.Record{firstAppend}, 100, true},
		"dropped delete and creation": {[]session.Record{deletion, creation}, 100, true},
		"possibly flushed delete":     {[]session.Record{deletion, creation}, 0, false},
		"delete":                      {[]session.Record{deletion}, 100, false},
		"creation":                    {[]session.Record{creation}, 100, false},
		"creation with a trim":        {[]session.Record{trimmedCreation}, 100, false},
		"creation and replacement":    {[]session.Record{creation, laterReplacement}, 100, false},
	} {
		session := &Session{}
		for _, record := range test.records {
			session.addRecord(1, &record)
		}
		manifest := &format.Manifest{LastVersion: 5}
		format.StartHistory(manifest, test.historyVersion)
		conflict := describeConflict(session, format.Head{}, manifest)
		if (conflict != "") != test.isConflict {
			t.Errorf("%s: the conflict is %q, expected a conflict: %t", name, conflict, test.isConflict)
		}
	}
}

func TestSnapshotReplacementConflictsWithErasure(t *testing.T) {
	for previous, isConflict := range map[format.Head]bool{
		{}:                            false,
		{Version: 2, IsDeleted: true}: false,
		{Version: 2, NextIndex: 1}:    true,
	} {
		head := format.Head{Version: 7, RewriteVersion: 7, NextIndex: 1}
		session := newSnapshotSession(&bucket.PendingSession{Head: head, PreviousHead: previous}, nil)
		if conflict := describeConflict(&session, format.Head{}, &format.Manifest{}); (conflict != "") != isConflict {
			t.Errorf("PreviousHead %+v: the conflict is %q, expected a conflict: %t", previous, conflict, isConflict)
		}
	}
}

func TestSessionThatTheBucketLacksOrHasRecreatedNeedsASelection(t *testing.T) {
	manifest := &format.Manifest{LastVersion: 5}
	format.StartHistory(manifest, 100)
	creation := session.Head{Version: 7, RewriteVersion: 7, NextIndex: 2}
	trimmed := session.Head{Version: 7, RewriteVersion: 7, FirstIndex: 1, NextIndex: 2}
	appended := session.Head{Version: 7, RewriteVersion: 2, NextIndex: 3}
	recreated := format.Head{Version: 102, RewriteVersion: 102, NextIndex: 1}
	selections := []Selection{{SessionIDs: []string{"b"}}, {IncludesNewSessions: true}, {SessionIDs: []string{"a"}}}
	for name, test := range map[string]struct {
		head   session.Head
		stored format.Head
		// skipCount is the number of selections, from the first, that skip the session.
		skipCount int
	}{
		"append to a stored session":   {appended, format.Head{Version: 2, RewriteVersion: 2, NextIndex: 1}, 0},
		"continued creation":           {creation, format.Head{Version: 8, RewriteVersion: 7, NextIndex: 3}, 2},
		"missing creation":             {creation, format.Head{}, 1},
		"missing trimmed replacement":  {trimmed, format.Head{}, 1},
		"creation after a tombstone":   {creation, format.Head{Version: 4, IsDeleted: true}, 1},
		"recreation":                   {creation, recreated, 2},
		"append to an erased session":  {appended, format.Head{}, 2},
		"removal beside a later write": {trimmed, recreated, 2},
	} {
		var record session.Record
		record.Head, record.MessageCount = test.head, 2
		if test.head.FirstIndex > 0 {
			record.Flags = session.HasRemoval
		}
		session := &Session{ID: "a"}
		session.addRecord(1, &record)
		for index, selection := range selections {
			cause := describeSkip(selection, session, test.stored, manifest)
			if (cause != "") != (index < test.skipCount) {
				t.Errorf("%s with %+v: the cause is %q", name, selection, cause)
			}
		}
	}
}

func TestSessionThatIsSelectedInSpiteOfALaterWriteHasNoBase(t *testing.T) {
	var record session.Record
	record.Head, record.Flags = session.Head{Version: 7, RewriteVersion: 7}, session.HasRemoval
	extracted := &Session{ID: "a", start: logStart{checkpoint: &format.Manifest{LastVersion: 6}}}
	extracted.addRecord(1, &record)
	stored := format.Head{Version: 9, RewriteVersion: 2, NextIndex: 5}
	change, _ := Selection{SessionIDs: []string{"a"}}.PlanChange(extracted, stored, &format.Manifest{})
	if len(change.writes) != 1 || change.base != nil {
		t.Errorf("the change has %d writes and the base %+v, expected 1 and none", len(change.writes), change.base)
	}
}
