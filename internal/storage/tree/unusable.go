package tree

import (
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// unusableFiles holds the contents that the disk has refused or cannot read, until they are replaced.
type unusableFiles struct {
	mutex     sync.Mutex // guards the fields below
	contents  map[*fileContent]bool
	lastCause error
}

// GetDiskError returns nil unless the disk has refused an index file or cannot read one.
func (s *IndexStore) GetDiskError() error {
	u := &s.unusable
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.contents) == 0 {
		return nil
	}
	return u.lastCause
}

// markUnusable retries the download of f for as long as content is its content.
func (f *localFile) markUnusable(description *formatpb.IndexFile, content *fileContent, cause error) {
	s, u := f.store, &f.store.unusable
	u.mutex.Lock()
	isNew := f.content.Load() == content && !u.contents[content] && s.ctx.Err() == nil
	if isNew {
		u.contents[content], u.lastCause = true, cause
	}
	u.mutex.Unlock()
	if isNew {
		s.repairs.Go(func() error {
			f.retryOnFreeSpace(description, content, cause)
			return nil
		})
	}
}

func (u *unusableFiles) removeContent(content *fileContent) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.contents, content)
}
