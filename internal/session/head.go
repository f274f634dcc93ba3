// Package session defines what a write does to a session: its head, the encoding of its records, their evaluation on
// the leader, and the memtable that indexes them. It performs no I/O, reads no clock and starts no task.
package session

import "github.com/qcommit/qcommit/internal/storage/format"

// Head is a format.Head without its strings, so that the garbage collector need not scan a memtable's records.
type Head struct {
	Version, RewriteVersion, FirstIndex, NextIndex uint64
	UpdateTime                                     int64
	IsDeleted                                      bool
}

// WithStrings returns the complete head.
func (h *Head) WithStrings(metadata string, extensions format.Extensions) format.Head {
	return format.Head{
		Version: h.Version, RewriteVersion: h.RewriteVersion, FirstIndex: h.FirstIndex, NextIndex: h.NextIndex,
		UpdateTime: h.UpdateTime, IsDeleted: h.IsDeleted, Metadata: metadata, Extensions: extensions,
	}
}

// GetLiveVersion returns 0 for a session that is missing or deleted.
func GetLiveVersion(head format.Head) uint64 {
	if head.IsDeleted {
		return 0
	}
	return head.Version
}
