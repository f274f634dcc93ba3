package tree

import (
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func (f *localFile) isDownloading() bool {
	content := f.content.Load()
	return content != nil && content.isDownloading
}

// IsDownloading reports whether lookups would still read from the bucket what OpenInBackground fetches.
func (t *Tree) IsDownloading() bool {
	return slices.ContainsFunc(t.deferredFiles, (*localFile).isDownloading)
}

// startDownload lets f be read from the bucket until it is local. The caller has a reference to f.
func (f *localFile) startDownload(description *formatpb.IndexFile) {
	s := f.store
	s.acquireFile(f.id)
	f.setContent(&fileContent{size: format.GetFileStoredSize(description), isDownloading: true})
	s.repairs.Go(func() error {
		defer s.releaseFile(f, s.GetUnopenedFileLifetime())
		for isFirstAttempt := true; f.isDownloading() && s.ctx.Err() == nil; isFirstAttempt = false {
			err := f.attemptDownload(description)
			if err != nil && isFirstAttempt {
				s.options.Logger.Warn("cannot fetch an index file; retrying", "path", f.path, "error", err)
			}
			if err != nil {
				_ = sched.Sleep(s.ctx, s.options.Runtime, repairInterval)
			}
		}
		s.syncFileNames(f)
		return nil
	})
}

func (f *localFile) attemptDownload(description *formatpb.IndexFile) error {
	s := f.store
	if err := s.backgroundDownloads.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer s.backgroundDownloads.Release(1)
	if f.cancelUnusedDownload() {
		return nil
	}
	return f.download(s.ctx, description)
}

// cancelUnusedDownload reports whether the download had the last reference to f.
func (f *localFile) cancelUnusedDownload() bool {
	f.store.mutex.Lock()
	defer f.store.mutex.Unlock()
	if f.referenceCount == 1 {
		f.setContent(nil)
	}
	return f.referenceCount == 1
}
