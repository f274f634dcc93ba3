package logstore

import "sync/atomic"

// admissionTotals is shared by all values of EntryAdmission.
type admissionTotals struct {
	// admittedBytes counts all accepted entries, and appendedBytes those of them whose iteration has finished.
	admittedBytes, appendedBytes atomic.Int64
	hasRefusal                   atomic.Bool
}

// EntryAdmission accounts for the entries that one event loop has accepted and may not have appended yet. A batch that
// exceeds the disk would delay every later record, including those that release space. It is not safe for concurrent
// use.
type EntryAdmission struct {
	store     *Store
	isCurrent bool
	// allocatedBytes and diskBytes are the results of wal.Log.GetEntrySpace. They account for the first measuredBytes
	// of admissionTotals.admittedBytes.
	allocatedBytes, diskBytes, measuredBytes int64
	hasMeasuredDisk                          bool
	// ownBytes were accepted in this iteration.
	ownBytes int64
}

// NewEntryAdmission returns the admission of one event loop.
func (s *Store) NewEntryAdmission() *EntryAdmission { return &EntryAdmission{store: s} }

// AdmitEntries reports whether entries of size bytes, which the caller appends before FinishIteration, fit beside the
// others that any event loop has accepted. The limit is that of HasSpace, and without mayUseReserve GetWritableBytes.
func (a *EntryAdmission) AdmitEntries(size int64, mayUseReserve bool) bool {
	log, totals := a.store.log, &a.store.admission
	if !a.isCurrent {
		a.isCurrent, a.hasMeasuredDisk, a.measuredBytes = true, false, totals.appendedBytes.Load()
		a.allocatedBytes, a.diskBytes = log.GetEntrySpace()
	}
	admittedBytes := totals.admittedBytes.Add(size) - a.measuredBytes
	neededBytes := admittedBytes + size
	if neededBytes > a.allocatedBytes && a.diskBytes > 0 && !a.hasMeasuredDisk {
		log.RefreshFreeSpace()
		a.allocatedBytes, a.diskBytes = log.GetEntrySpace()
		a.hasMeasuredDisk = true
	}
	if mayUseReserve && neededBytes > a.allocatedBytes+a.diskBytes ||
		!mayUseReserve && admittedBytes > log.GetWritableBytes() {
		totals.admittedBytes.Add(-size)
		totals.hasRefusal.Store(true)
		return false
	}
	a.ownBytes += size
	return true
}

// FinishIteration follows the append of the accepted entries, for which the WAL then accounts.
func (a *EntryAdmission) FinishIteration() {
	if a.isCurrent {
		a.store.admission.appendedBytes.Add(a.ownBytes)
		a.isCurrent, a.ownBytes = false, 0
	}
}

// TakeRefusalFlag reports whether AdmitEntries has refused entries since the last call.
func (s *Store) TakeRefusalFlag() bool { return s.admission.hasRefusal.Swap(false) }
