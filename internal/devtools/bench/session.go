package bench

import (
	"fmt"
	"sync"

	"github.com/qcommit/qcommit/client"
)

const (
	// blockLength is the number of consecutive message indexes that share a blockSum. Trims are
	// aligned to it, so a block is either live or removed.
	blockLength = 32
	// A session that trims itself keeps from trimKeepCount to about twice as many messages.
	trimKeepCount = 128
)

// blockSum is a checksum of the messages in a block that this process has had acknowledged. It does
// not depend on the order of the acknowledgments or on the commits of other processes. Only the
// bucket reveals each message's version, so versions have a sum of their own.
type blockSum struct{ content, versions uint32 }

type blockSums []blockSum

func (b *blockSums) addMessage(index uint64, tag messageTag, version uint64) {
	for uint64(len(*b)) <= index/blockLength {
		*b = append(*b, blockSum{})
	}
	hash := mixHash(tag.commitKey, index<<8|uint64(tag.position))
	sum := &(*b)[index/blockLength]
	sum.content += uint32(hash)
	sum.versions += uint32(mixHash(hash, version))
}

func (b blockSums) getSum(blockIndex int) blockSum {
	if blockIndex >= len(b) {
		return blockSum{}
	}
	return b[blockIndex]
}

// sessionFloor is what every request that starts from now on must see.
type sessionFloor struct {
	// version, nextIndex and commitKey belong to the acknowledged commit with the highest version.
	version, nextIndex, commitKey uint64
	firstIndex                    uint64
	// rewriteCount increases when a delete or a history replacement starts, and again when it ends.
	rewriteCount uint32
}

// session is what this process knows of one session.
type session struct {
	id   string
	hash uint64
	// isShared is set if other processes or runs may write to the session.
	isShared                  bool
	isTrimmed, isDeletedAtEnd bool
	// storedLength is the number of messages that Preload wrote.
	storedLength uint64

	// mutex guards the fields below. The sessions of one slot share it.
	mutex *sync.Mutex
	sessionFloor
	sums blockSums
	// lastClient received the acknowledgment of the floor's version.
	lastClient *client.Client
	// requestedTrimIndex is the highest trim_before sent.
	requestedTrimIndex uint64
	// unknownKeys are the commits with an unknown outcome.
	unknownKeys map[uint64]struct{}
	// incompleteCount includes the commits in the queue, which a serial session sends one by one.
	incompleteCount      int
	queueHead, queueTail *pendingCommit
	hasEnded, isDeleted  bool
	// hasUnknownRewrite is set when a delete or a history replacement has an unknown outcome.
	hasUnknownRewrite bool
}

func (s *session) getFloor() sessionFloor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessionFloor
}

// wasRewrittenSinceLocked reports whether a delete or replacement may have taken effect after floor was read.
func (s *session) wasRewrittenSinceLocked(floor sessionFloor) bool {
	return s.rewriteCount != floor.rewriteCount || floor.rewriteCount%2 == 1 || s.hasUnknownRewrite || s.isDeleted
}

// selectTrimIndexLocked returns the trim_before of the next commit, or 0.
func (s *session) selectTrimIndexLocked() uint64 {
	if !s.isTrimmed || s.nextIndex < s.requestedTrimIndex+2*trimKeepCount {
		return 0
	}
	s.requestedTrimIndex = (s.nextIndex - trimKeepCount) / blockLength * blockLength
	return s.requestedTrimIndex
}

// addUnknownLocked notes a commit that may take effect at any time.
func (s *session) addUnknownLocked(commit *pendingCommit) {
	if s.unknownKeys == nil {
		s.unknownKeys = map[uint64]struct{}{}
	}
	s.unknownKeys[commit.key] = struct{}{}
	s.hasUnknownRewrite = s.hasUnknownRewrite || commit.isReplacement
}

// addAcknowledgmentLocked records the response to commit, and returns the violation in it, if any.
func (s *session) addAcknowledgmentLocked(commit *pendingCommit, response *client.CommitResponse) error {
	if violation := s.checkAcknowledgmentLocked(commit, response); violation != nil {
		return fmt.Errorf("version %d with indexes %d to %d: %w",
			response.Version, response.FirstIndex, response.NextIndex, violation)
	}
	if commit.isReplacement {
		s.sums = s.sums[:0]
	}
	for position := range commit.messageCount {
		s.sums.addMessage(response.FirstIndex+uint64(position),
			messageTag{commitKey: commit.key, position: uint8(position)}, response.Version)
	}
	s.firstIndex = max(s.firstIndex, commit.trimIndex)
	if response.Version > s.version {
		s.version = response.Version
		s.nextIndex = response.NextIndex
		s.commitKey = commit.key
		s.lastClient = commit.client
	}
	return nil
}

func (s *session) checkAcknowledgmentLocked(commit *pendingCommit, response *client.CommitResponse) error {
	// maxIndex keeps a wrong index from causing a huge allocation.
	const maxIndex = 1 << 33
	isNewest := response.Version > s.version
	isOnlyWriter := !s.isShared && len(s.unknownKeys) == 0 && s.incompleteCount == 1
	switch {
	case response.NextIndex-response.FirstIndex != uint64(commit.messageCount) || response.FirstIndex > maxIndex:
		return fmt.Errorf("the commit has %d messages", commit.messageCount)
	case response.Version <= commit.floorVersion || response.Version == s.version:
		return fmt.Errorf("version %d was acknowledged before the call and %d before the response",
			commit.floorVersion, s.version)
	case !isNewest && commit.client == s.lastClient:
		return fmt.Errorf("the same client completed version %d earlier", s.version)
	case commit.isReplacement && response.FirstIndex != 0:
		return fmt.Errorf("truncate_from was 0")
	case commit.isReplacement || s.hasUnknownRewrite:
		return nil
	case isNewest && response.FirstIndex < s.nextIndex, !isNewest && response.NextIndex >= s.nextIndex,
		isNewest && isOnlyWriter && response.FirstIndex != s.nextIndex:
		return fmt.Errorf("version %d ended at index %d", s.version, s.nextIndex)
	}
	return nil
}

// checkFirstIndexLocked checks the first index of a whole history that was read after floor.
func (s *session) checkFirstIndexLocked(floor sessionFloor, firstIndex, nextIndex uint64) error {
	limit := s.requestedTrimIndex
	if s.isShared && s.isTrimmed && nextIndex > trimKeepCount {
		limit = nextIndex - trimKeepCount
	}
	if firstIndex < floor.firstIndex || firstIndex > limit || firstIndex%blockLength != 0 {
		return fmt.Errorf("the history starts at index %d; expected a multiple of %d from %d to %d",
			firstIndex, blockLength, floor.firstIndex, limit)
	}
	return nil
}
