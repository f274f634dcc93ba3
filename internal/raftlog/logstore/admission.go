package logstore

import "sync/atomic"

// entryAdmission accounts for the entries that are accepted between two calls of Store.Submit. A batch that exceeds
// the disk would delay every later record, including those that release space.
type entryAdmission struct {
	isCurrent, hasRefusal atomic.Bool
	// allocatedBytes and diskBytes are the results of wal.Log.GetEntrySpace.
	admittedBytes, allocatedBytes, diskBytes int64
	hasMeasuredDisk                          bool
}

// AdmitEntries reports whether entries of size bytes, which the caller appends before the next Submit, fit beside the
// others that it has accepted. The limit is that of HasSpace, and without mayUseReserve GetWritableBytes. Only one task
// may call it.
func (s *Store) AdmitEntries(size int64, mayUseReserve bool) bool {
	a := &s.admission
	if !a.isCurrent.Load() {
		a.isCurrent.Store(true)
		a.admittedBytes, a.hasMeasuredDisk = 0, false
		a.allocatedBytes, a.diskBytes = s.log.GetEntrySpace()
	}
	neededBytes := a.admittedBytes + 2*size
	if neededBytes > a.allocatedBytes && a.diskBytes > 0 && !a.hasMeasuredDisk {
		s.log.RefreshFreeSpace()
		a.allocatedBytes, a.diskBytes = s.log.GetEntrySpace()
		a.hasMeasuredDisk = true
	}
	if mayUseReserve && neededBytes > a.allocatedBytes+a.diskBytes ||
		!mayUseReserve && a.admittedBytes+size > s.log.GetWritableBytes() {
		a.hasRefusal.Store(true)
		return false
	}
	a.admittedBytes += size
	return true
}

// TakeRefusalFlag reports whether AdmitEntries has refused entries since the last call.
func (s *Store) TakeRefusalFlag() bool { return s.admission.hasRefusal.Swap(false) }
