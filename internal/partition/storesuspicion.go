package partition

import (
	"context"
	"errors"
	"slices"
	"time"
)

// SuspectsStore reports whether a store call of any replica has failed, or a flush is late.
func (m *Manager) SuspectsStore() bool {
	return m.GetFailedUploadSize() > 0 || slices.ContainsFunc(m.partitions, func(p *partition) bool {
		return p.lastStoreError != "" || p.flusher != nil && p.flusher.lineage.storeError != "" || p.isFlushLate()
	})
}

// GetFailedUploadSize estimates the largest object of the last upload if that has failed, and otherwise returns 0. It
// outlasts the node's leaderships. Any task may call it.
func (m *Manager) GetFailedUploadSize() int64 { return m.failedUploadSize.Load() }

// ClearFailedUploads makes GetFailedUploadSize ignore the uploads that have started so far, because their size has not
// caused their failure. Any task may call it.
func (m *Manager) ClearFailedUploads() {
	m.failedUploadClearTime.Store(int64(m.options.Runtime.Elapsed()))
	m.failedUploadSize.Store(0)
}

func (m *Manager) recordUploadResult(startTime time.Duration, size int64, err error) {
	if err == nil {
		m.failedUploadSize.Store(0)
	} else if !errors.Is(err, context.Canceled) && int64(startTime) > m.failedUploadClearTime.Load() {
		m.failedUploadSize.Store(min(size, int64(m.options.Trees.GetLayout().ObjectSize)))
	}
}
