package wal

import (
	"fmt"
	"slices"
	"time"
)

// A drained buffer leaves gigabytes of spares, and recovery cannot tell them from segments without
// reading them. The maintenance task therefore parks the excess: it renames the file to parkedSuffix,
// which recovery does not scan. A parked file takes records again only after a durable rename back.
const (
	parkedSuffix = ".spare"
	// Between these numbers of segments of the largest size stay unparked, if there are that many.
	minimumUnparkedCount = maximumSpareSegmentCount
	maximumUnparkedCount = 2 * maximumSpareSegmentCount
	// Only spares that were not needed during a whole parkInterval are parked. It exceeds the default
	// flush interval, so that a steady load renames nothing.
	parkInterval = 12 * time.Second
)

// allocatePathLocked returns a name that no file has.
func (l *Log) allocatePathLocked(suffix string) string {
	l.pool.lastFileID++
	return fmt.Sprintf("%s/%08d%s", directoryName, l.pool.lastFileID, suffix)
}

// chooseParkingChangeLocked returns a parked spare to unpark, an unparked one to park, or nil.
func (m *maintainer) chooseParkingChangeLocked() *segment {
	var unparkedBytes int64
	var largestParked *segment
	for _, spare := range m.pool.spares {
		if !spare.isParked {
			unparkedBytes += spare.size
		} else if largestParked == nil || spare.size > largestParked.size {
			largestParked = spare
		}
	}
	reserveSize, now := m.pool.getReserveSize(), m.options.Runtime.Elapsed()
	m.minimumUnparkedBytes = min(m.minimumUnparkedBytes, unparkedBytes)
	if now-m.parkTime >= parkInterval {
		m.unneededBytes, m.minimumUnparkedBytes, m.parkTime = m.minimumUnparkedBytes, unparkedBytes, now
	}
	m.unneededBytes = min(m.unneededBytes, unparkedBytes)
	// At the start, the caller of Open has yet to release the spares that recovery found.
	isLow := unparkedBytes < reserveSize+minimumUnparkedCount*m.options.SegmentSize && now-m.startTime >= maintenanceInterval
	if m.pool.isUnparkingRequested || isLow {
		return largestParked
	}
	surplus := m.pool.getSurplusSpares()
	index := slices.IndexFunc(surplus, func(spare *segment) bool { return !spare.isParked })
	if index >= 0 && m.unneededBytes-surplus[index].size >= reserveSize+maximumUnparkedCount*m.options.SegmentSize {
		m.unneededBytes -= surplus[index].size
		return surplus[index]
	}
	return nil
}

// updateParking parks or unparks at most one spare.
func (m *maintainer) updateParking() (madeProgress bool, err error) {
	m.mutex.Lock()
	spare := m.chooseParkingChangeLocked()
	if spare == nil {
		m.mutex.Unlock()
		return false, nil
	}
	isUnparking, suffix := spare.isParked, parkedSuffix
	if isUnparking {
		suffix = segmentSuffix
	}
	spare.isParked = true
	path := m.allocatePathLocked(suffix)
	m.mutex.Unlock()

	// After a failure the spare counts as parked, which is safe under either name.
	if err := m.options.FS.Rename(spare.path, path); err != nil {
		return false, err
	}
	if isUnparking {
		err = m.options.FS.SyncDirectory(directoryName)
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	spare.path, spare.isParked = path, !isUnparking || err != nil
	return err == nil, err
}
