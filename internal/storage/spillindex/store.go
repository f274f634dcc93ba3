// Package spillindex keeps the index of unflushed log entries on the local disk, so that a node's memory does not
// limit its buffer. The payloads stay in the log.
//
// A table indexes consecutive sealed memtables of one replica. It has B-trees of package format for the
// sessions by ID, their live commits, the deduplication records, and the sessions that have only such a record.
// Adjacent tables are merged, so a lookup visits few. A table is derived from the log: if it is lost or damaged,
// the replica builds it again. See journal/disk-buffer.md.
package spillindex

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/qcommit/qcommit/internal/gen/spillpb"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	directoryName = "backlog"
	formatVersion = 1
)

// Options configure a TableStore.
type Options struct {
	Runtime sched.Runtime
	FS      disk.FS
	// Trees supplies the page cache.
	Trees      *tree.IndexStore
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// OnFailure must stop the node. A file with session IDs could not be removed, and only Open would find it.
	OnFailure func(error)
}

// TableStore creates the tables of all replicas on a node. It is safe for concurrent use.
type TableStore struct {
	options      Options
	writtenBytes prometheus.Counter
}

// Table is an immutable file. It is safe for concurrent use, and has no reference count: after Close, a read
// that needs the file fails with tree.ErrIndexClosed.
type Table struct {
	*tree.LocalIndex
	path              string
	footer            *spillpb.SpillFooter
	oldestRemovalTime int64
}

// GetOldestRemovalTime covers the flushed memtables too, because the file keeps their session IDs.
func (t *Table) GetOldestRemovalTime() int64 { return t.oldestRemovalTime }

// GetSource identifies the log that the table describes.
func (t *Table) GetSource() *spillpb.SpillSource { return t.footer.Source }

// GetMemtables returns the memtables of the table, oldest first.
func (t *Table) GetMemtables() []*spillpb.SpillMemtable { return t.footer.Memtables }

// GetStartIndex returns the log index before the table's first entry.
func (t *Table) GetStartIndex() uint64 { return t.footer.Memtables[0].StartIndex }

// GetSealIndex returns the log index of the table's last entry.
func (t *Table) GetSealIndex() uint64 { return t.footer.Memtables[len(t.footer.Memtables)-1].SealIndex }

// Open opens the directory "backlog". It returns the tables of an earlier process by ascending start index,
// and the larger one first where a crash has left both the result of a merge and its inputs.
func Open(options Options) (*TableStore, []*Table, error) {
	if err := options.FS.MakeDirectory(directoryName); err != nil {
		return nil, nil, fmt.Errorf("create directory %q: %w", directoryName, err)
	}
	names, err := options.FS.List(directoryName)
	if err != nil {
		return nil, nil, fmt.Errorf("list directory %q: %w", directoryName, err)
	}
	writtenBytes := promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "qcommit_backlog_written_bytes_total", Help: "Bytes written to the local index of unflushed commits.",
	})
	s := &TableStore{options: options, writtenBytes: writtenBytes}
	var tables []*Table
	for _, name := range names {
		path := directoryName + "/" + name
		table, err := s.recoverTable(path)
		if err == nil {
			tables = append(tables, table)
			continue
		}
		options.Logger.Info("removing an incomplete or damaged spill table", "path", path, "cause", err)
		if err := s.removeFile(path); err != nil {
			return nil, nil, err
		}
	}
	slices.SortStableFunc(tables, func(a, b *Table) int {
		startOrder := cmp.Compare(a.GetStartIndex(), b.GetStartIndex())
		return cmp.Or(startOrder, cmp.Compare(b.GetSealIndex(), a.GetSealIndex()))
	})
	return s, tables, nil
}

func (s *TableStore) recoverTable(path string) (*Table, error) {
	data, err := disk.ReadFooter(s.options.FS, path)
	if err != nil {
		return nil, err
	}
	footer := &spillpb.SpillFooter{}
	if err := footer.UnmarshalVT(data); err != nil {
		return nil, err
	}
	if footer.FormatVersion != formatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", footer.FormatVersion, formatVersion)
	}
	return s.openTable(path, footer)
}

func (s *TableStore) openTable(path string, footer *spillpb.SpillFooter) (*Table, error) {
	file, err := s.options.FS.Open(path, 0)
	if err != nil {
		return nil, err
	}
	table := &Table{LocalIndex: s.options.Trees.NewLocalIndex(file, path, footer.File), path: path, footer: footer}
	for _, summary := range footer.Memtables {
		table.oldestRemovalTime = format.GetOlderTime(table.oldestRemovalTime, summary.OldestRemovalTime)
	}
	return table, nil
}

// IsEmpty reports whether the directory has no file.
func (s *TableStore) IsEmpty() bool {
	names, err := s.options.FS.List(directoryName)
	return err == nil && len(names) == 0
}

// RemoveTable closes table and durably removes its file, which holds session IDs. It may be called again.
func (s *TableStore) RemoveTable(table *Table) error {
	table.Close()
	return s.removeFile(table.path)
}

func (s *TableStore) removeFile(path string) error {
	if err := s.options.FS.Remove(path); err != nil {
		return fmt.Errorf("remove %s: %w", path, err)
	}
	return s.options.FS.SyncDirectory(directoryName)
}
