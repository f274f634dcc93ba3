package tree

import (
	"strings"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// maxSkipCount entries between two prefixes take about as long to pass as a seek.
	maxSkipCount = 16
	// After cachedEntryCount consecutive entries a scan bypasses the page cache, which holds the pages of commits.
	cachedEntryCount = 4096
)

// ScanPrefixes is ScanHeads for several prefixes, which are sorted and not nested. Its cost follows the matching
// entries and the number of prefixes, or the entries of the whole tree if those are fewer.
func (t *Tree) ScanPrefixes(prefixes []string, afterID string, visit func(string, format.Head) bool) error {
	var sessions *SessionIterator
	var entryCount, skipCount int
	seekSession := func(runs []RunReader, firstID string) {
		sessions = NewSessionIterator(runs, keyspace.GetSessionRange(t.manifest), firstID)
		sessions.skipsExtents = true
	}
	for skipCount = maxSkipCount; len(prefixes) > 0; entryCount++ {
		if skipCount == maxSkipCount {
			seekSession(t.runs, max(prefixes[0], afterID+"\x00"))
			entryCount, skipCount = 0, 0
		} else if entryCount == cachedEntryCount {
			seekSession(t.GetRuns(), sessions.ID+"\x00")
		}
		if !sessions.Next() {
			return sessions.Err
		}
		for len(prefixes) > 0 && prefixes[0] < sessions.ID && !strings.HasPrefix(sessions.ID, prefixes[0]) {
			prefixes = prefixes[1:]
		}
		if len(prefixes) == 0 || sessions.ID < prefixes[0] {
			skipCount++
		} else if skipCount = 0; !visit(sessions.ID, sessions.Head) {
			break
		}
	}
	return nil
}
