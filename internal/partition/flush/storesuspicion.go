package flush

import (
	"context"
	"errors"
	"time"
)

// GetFailedUploadSize estimates the largest object of the last upload if that has failed, and otherwise returns 0. It
// outlasts the node's leaderships. Any task may call it.
func (s *Service) GetFailedUploadSize() int64 { return s.failedUploadSize.Load() }

// ClearFailedUploads makes GetFailedUploadSize ignore the uploads that have started so far, because their size has not
// caused their failure. Any task may call it.
func (s *Service) ClearFailedUploads() {
	s.failedUploadClearTime.Store(int64(s.node.Runtime.Elapsed()))
	s.failedUploadSize.Store(0)
}

func (s *Service) recordUploadResult(startTime time.Duration, size int64, err error) {
	if err == nil {
		s.failedUploadSize.Store(0)
	} else if !errors.Is(err, context.Canceled) && int64(startTime) > s.failedUploadClearTime.Load() {
		s.failedUploadSize.Store(min(size, int64(s.node.Trees.GetLayout().ObjectSize)))
	}
}
