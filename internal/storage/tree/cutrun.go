package tree

import "github.com/qcommit/qcommit/internal/storage/format"

// cutContent is an index file whose session entries after maxUpdateTime are hidden.
type cutContent struct {
	format.ContentReader
	maxUpdateTime int64
}

// HideLaterEntries returns a reader in which iterators skip the sessions that were changed after maxUpdateTime. It must
// be their newest run, because a newer entry can continue a hidden one.
func (r RunReader) HideLaterEntries(maxUpdateTime int64) RunReader {
	return RunReader{r.Run, cutContent{r.Content, maxUpdateTime}}
}

// hidesEntry leaves an invalid value to the iterator, which reports it.
func (r RunReader) hidesEntry(value []byte) bool {
	content, isCut := r.Content.(cutContent)
	if !isCut {
		return false
	}
	head, err := format.DecodeHead(value)
	return err == nil && head.UpdateTime > content.maxUpdateTime
}
