package wal

import (
	"fmt"
	"slices"
	"time"
)

// A drained buffer leaves gigabytes of spares, and recovery cannot tell them from segments without
// reading them. The maintenance task therefore deactivates the excess: it renames the file to inactiveSuffix,
// which recovery does not scan. An inactive file takes records again only after a durable rename back.
const (
	inactiveSuffix = ".spare"
	// Between these numbers of segments of the largest size stay usable, if there are that many.
	minimumUsableCount = maximumSpareSegmentCount
	maximumUsableCount = 2 * maximumSpareSegmentCount
	// Only spares that were not needed during a whole deactivationInterval are inactive. It exceeds the default
	// flush interval, so that a steady load renames nothing.
	deactivationInterval = 12 * time.Second
)

// allocatePathLocked returns a name that no file has.
func (p *segmentPool) allocatePathLocked(suffix string) string {
	p.lastFileID++
	return fmt.Sprintf("%s/%08d%s", directoryName, p.lastFileID, suffix)
}

// chooseSpareToRenameLocked returns an inactive spare to reactivate, a usable one to deactivate, or nil.
func (m *maintainer) chooseSpareToRenameLocked() *segment {
	var usableBytes int64
	var largestInactive *segment
	for _, spare := range m.pool.spares {
		if !spare.isInactive {
			usableBytes += spare.size
		} else if largestInactive == nil || spare.size > largestInactive.size {
			largestInactive = spare
		}
	}
	reserveSize, now := m.pool.getReserveSize(), m.options.Runtime.Elapsed()
	m.minimumUsableBytes = min(m.minimumUsableBytes, usableBytes)
	if now-m.deactivationTime >= deactivationInterval {
		m.unneededBytes, m.minimumUsableBytes, m.deactivationTime = m.minimumUsableBytes, usableBytes, now
	}
	m.unneededBytes = min(m.unneededBytes, usableBytes)
	// At the start, the caller of Open has yet to release the spares that recovery found.
	isLow := usableBytes < reserveSize+minimumUsableCount*m.options.SegmentSize &&
		now-m.startTime >= maintenanceInterval
	if m.pool.isReactivationRequested || isLow {
		return largestInactive
	}
	surplus := m.pool.getSurplusSpares()
	index := slices.IndexFunc(surplus, func(spare *segment) bool { return !spare.isInactive })
	if index >= 0 && m.unneededBytes-surplus[index].size >= reserveSize+maximumUsableCount*m.options.SegmentSize {
		m.unneededBytes -= surplus[index].size
		return surplus[index]
	}
	return nil
}

// renameSpare deactivates or reactivates at most one spare.
func (m *maintainer) renameSpare() (madeProgress bool, err error) {
	m.mutex.Lock()
	spare := m.chooseSpareToRenameLocked()
	if spare == nil {
		m.mutex.Unlock()
		return false, nil
	}
	isReactivating, suffix := spare.isInactive, inactiveSuffix
	if isReactivating {
		suffix = segmentSuffix
	}
	spare.isInactive = true
	path := m.pool.allocatePathLocked(suffix)
	m.mutex.Unlock()

	// After a failure the spare counts as inactive, which is safe under either name.
	if err := m.options.FS.Rename(spare.path, path); err != nil {
		return false, err
	}
	if isReactivating {
		err = m.options.FS.SyncDirectory(directoryName)
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	spare.path, spare.isInactive = path, !isReactivating || err != nil
	return err == nil, err
}
