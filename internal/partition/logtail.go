package partition

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// logTail describes the entries that a blocked leader has not applied. A write among them is undecided if it has an
// earlier term, because only the leader of that term knows whether it was acknowledged.
type logTail struct {
	unappliedLog
	term uint64
	// editedManifest is nil until the blocked leader has proposed an edit. No other leader can publish it unnoticed, so
	// lineage omits it.
	editedManifest *format.Manifest
	// sealed and active have no records, like spilled memtables.
	sealed []*memtable
	active *memtable
	// membershipEntry is nil or the last membership change.
	membershipEntry *raftpb.Entry
	// undecidedIndexes has the log index of each session's last undecided write, by hash, and lastUndecidedIndex
	// the highest of them.
	undecidedIndexes   map[uint64]uint64
	lastUndecidedIndex uint64
}

func (p *partition) newLogTail() *logTail {
	active := p.getActiveMemtable()
	return &logTail{
		unappliedLog: *p.newUnappliedLog(), term: p.group.Term(), undecidedIndexes: map[uint64]uint64{},
		active: &memtable{startIndex: active.startIndex, size: active.size, isSpilled: true},
	}
}

// getManifest returns the manifest after the whole log.
func (t *logTail) getManifest() *format.Manifest {
	if t.editedManifest != nil {
		return t.editedManifest
	}
	return t.lineage[len(t.lineage)-1]
}

// readEntries runs outside the event loop.
func (t *logTail) readEntries() error { return t.visitEntries(t.addEntry) }

func (t *logTail) addEntry(entry *raftpb.Entry) error {
	if entry.GetType() != raftpb.EntryNormal {
		t.membershipEntry = entry
		return nil
	}
	if len(entry.GetData()) == 0 {
		return nil
	}
	switch kind, err := logentry.DecodeKind(entry.GetData()); {
	case err != nil:
		return err
	case kind == logentry.Seal:
		t.sealMemtable(entry.GetIndex())
	case kind == logentry.Writes || kind == logentry.Fragment:
		t.active.size += entryOverhead + int64(len(entry.GetData()))
		if kind == logentry.Writes && entry.GetTerm() < t.term {
			return t.addUndecidedWrites(entry)
		}
	}
	return t.replayEntry(entry)
}

func (t *logTail) addUndecidedWrites(entry *raftpb.Entry) error {
	t.lastUndecidedIndex = entry.GetIndex()
	reader := logentry.NewRecordReader(entry.GetData())
	for record := new(logentry.Record); reader.ReadRecord(record); {
		t.undecidedIndexes[uint64(keyspace.HashSessionIDBytes(record.SessionID))] = entry.GetIndex()
	}
	return reader.Err
}

func (t *logTail) sealMemtable(index uint64) {
	t.active.sealIndex = index
	t.sealed, t.active = append(t.sealed, t.active), &memtable{startIndex: index, isSpilled: true}
}

// isUndecided reports whether the leader is blocked, and its state may lack an acknowledged change. getIndex returns
// the log index of the last undecided write that the caller depends on.
func (p *partition) isUndecided(getIndex func(*logTail) uint64) bool {
	if p.blockedFlusher == nil {
		return false
	}
	tail := p.blockedFlusher.tail
	return tail == nil || getIndex(tail) > p.group.AppliedIndex() || tail.getManifest().Depth != p.manifest.Depth ||
		tail.getManifest().HistoryVersion != p.manifest.HistoryVersion
}

func (p *partition) isSessionUndecided(hash uint64) bool {
	return p.isUndecided(func(tail *logTail) uint64 { return tail.undecidedIndexes[hash] })
}

func (p *partition) hasUndecidedSession() bool {
	return p.isUndecided(func(tail *logTail) uint64 { return tail.lastUndecidedIndex })
}

// getNewestManifest returns a manifest with every edit that any leader has committed, unless isUndecided.
func (p *partition) getNewestManifest() *format.Manifest {
	if f := p.blockedFlusher; f != nil && f.tail != nil {
		return f.tail.getManifest()
	}
	return p.manifest
}
