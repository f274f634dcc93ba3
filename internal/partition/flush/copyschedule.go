package flush

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// The results of copySchedule.selectKey are these, or the number of a spare copy.
const noCopy, mainCopy = -1, 0

// copySchedule decides when a leader writes a manifest copy, and to which key. A flush request waits for a copy under
// any key. The main copy is written with the first publication, for such a request, beside a deletion and every
// timeouts.ManifestCopyInterval.
type copySchedule struct {
	// mainIndex and newestIndex are 0, or the log indexes of the main copy and of the newest one under any key.
	mainIndex, newestIndex uint64
	isMainRequested        bool
	// writableAt holds, by key, the earliest time of the next PUT.
	writableAt [1 + bucket.SpareCopyCount]time.Duration
}

// selectKey returns the key to which the manifest with logIndex is copied now.
func (s *copySchedule) selectKey(logIndex uint64, isAwaited bool, now time.Duration) int {
	isOld := s.mainIndex != 0 && now >= s.writableAt[mainCopy]+timeouts.ManifestCopyInterval
	s.isMainRequested = logIndex > s.mainIndex && (s.isMainRequested || isAwaited || isOld)
	for key, writableAt := range s.writableAt {
		if now >= writableAt && (isAwaited && logIndex > s.newestIndex || key == mainCopy && s.isMainRequested) {
			return key
		}
	}
	return noCopy
}

// recordCopy follows a successful PUT.
func (s *copySchedule) recordCopy(key int, logIndex uint64, now time.Duration) {
	s.newestIndex, s.writableAt[key] = logIndex, now+timeouts.KeyWriteInterval
	if key == mainCopy {
		s.mainIndex, s.isMainRequested = logIndex, false
	}
}
