package flush

import (
	"math"
	"time"
)

// sealer decides when the active memtable ends.
type sealer struct {
	// firstHash is the start of the partition's range.
	firstHash uint64
	// sealIndex is the index of the last proposed seal.
	sealIndex uint64
}

// sealConditions is the state on which a seal depends.
type sealConditions struct {
	size, sizeLimit int64
	age, ageLimit   time.Duration
	// isRequested is true if a flush request, a split or a filling buffer waits for the active memtable.
	isRequested bool
	// canUpload is true if the upload of one more memtable would start at once.
	canUpload bool
}

func (s *sealer) isDue(c sealConditions) bool {
	if c.size >= s.staggerSizeLimit(c.sizeLimit) {
		return true
	}
	// While uploads are behind, more small memtables would only add store calls.
	return c.canUpload && (c.isRequested || c.age >= c.ageLimit)
}

// staggerSizeLimit makes the first memtable of a term smaller by the partition's position in the hash space.
// Partitions with equal loads would otherwise always flush at the same time.
func (s *sealer) staggerSizeLimit(size int64) int64 {
	const maxReduction = 0.9
	if s.sealIndex != 0 {
		return size
	}
	position := float64(s.firstHash) / math.MaxUint64
	return int64(float64(size) * (1 - maxReduction*position))
}
