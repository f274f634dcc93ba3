package partition

import (
	"slices"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// flushSuspensionCause is reported like an error of the store.
const flushSuspensionCause = "flushes wait until all partitions have confirmed that the bucket is current"

// SetFlushesSuspended stops or resumes the uploads, edits and deletions of all partitions, because the bucket may be
// an older copy.
func (m *Manager) SetFlushesSuspended(isSuspended bool) {
	if isSuspended && !m.isFlushSuspended {
		m.options.Logger.Warn(flushSuspensionCause)
	}
	m.isFlushSuspended = isSuspended
	for _, p := range m.partitions {
		p.group.Wake()
	}
}

// isSuspended is false during SuspendWrites, by which recover --from-bucket accepts the bucket as it is.
func (t *flushTerm) isSuspended() bool {
	m := t.partition.manager
	return m.isFlushSuspended && m.host.Now() >= m.suspendedUntil
}

// describeSuspension returns "" unless the suspension has made a flush late.
func (l *leaderLineage) describeSuspension() string {
	if l.isSuspended() && l.partition.hasLateWrite() {
		return flushSuspensionCause
	}
	return ""
}

// IsManifestStored reports whether the last check of the replica with firstHash has found its current manifest, or a
// later one, in the bucket.
func (m *Manager) IsManifestStored(firstHash uint64) bool {
	p := m.findPartition(firstHash)
	if p == nil || p.group.ID() != firstHash || p.manifest == nil {
		return false
	}
	own := format.GetManifestID(p.manifest)
	return slices.ContainsFunc(p.lineage.storedIDs, func(id format.ManifestID) bool {
		return id.Range == own.Range && id.Compare(own) >= 0
	})
}
