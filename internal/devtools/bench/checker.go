package bench

import (
	"errors"
	"fmt"
)

// historyChecker checks consecutive messages of one session, from reads or from the bucket.
type historyChecker struct {
	run     *Run
	session *session
	// floor is from before the first message was requested.
	floor sessionFloor
	// isFinal compares the messages with the session's sums, which requires that the load has ended.
	isFinal bool

	exists                bool
	firstIndex, nextIndex uint64
	version               uint64
	previous              messageTag
	// floorKey is the commit of the message before floor.nextIndex, if that was seen.
	floorKey    *uint64
	sums        blockSums
	seenUnknown map[uint64]bool
	violation   error
}

func (r *Run) newHistoryChecker(session *session, isFinal bool) *historyChecker {
	return &historyChecker{run: r, session: session, floor: session.getFloor(), isFinal: isFinal}
}

// addMessages checks a page of a read, or a commit of an export.
func (c *historyChecker) addMessages(firstIndex, version uint64, messages [][]byte) {
	if !c.exists {
		c.exists, c.firstIndex, c.nextIndex = true, firstIndex, firstIndex
	}
	if c.violation == nil && (firstIndex != c.nextIndex || version < c.version) {
		c.violation = fmt.Errorf("index %d at version %d follows a part that ended at index %d at version %d",
			firstIndex, version, c.nextIndex, c.version)
	}
	c.version = version
	for _, message := range messages {
		if c.violation != nil {
			return
		}
		if err := c.checkMessage(message); err != nil {
			c.violation = fmt.Errorf("message %d: %w", c.nextIndex, err)
		}
		c.nextIndex++
	}
}

func (c *historyChecker) checkMessage(message []byte) error {
	index, previous := c.nextIndex, c.previous
	tag, isValid := c.run.codec.verifyMessage(c.session.hash, message)
	c.previous = tag
	switch {
	case !isValid:
		return fmt.Errorf("its %d bytes are not a message that was written to this session", len(message))
	case index < c.session.storedLength && tag.commitKey != index/storedMessageCount:
		return errors.New("it is not the preloaded message")
	case c.isInsideCommit(previous) && tag != messageTag{previous.commitKey, previous.position + 1, previous.count},
		!c.isInsideCommit(previous) && tag.position != 0 && (index > c.firstIndex || index == 0):
		return fmt.Errorf("a commit is incomplete: %+v follows %+v", tag, previous)
	}
	if index+1 == c.floor.nextIndex {
		c.floorKey = new(tag.commitKey)
	}
	if !c.isFinal || tag.commitKey>>sequenceBits != c.run.processTag {
		return nil
	}
	if _, isUnknown := c.session.unknownKeys[tag.commitKey]; !isUnknown {
		c.sums.addMessage(index, tag, c.version)
	} else if tag.position == 0 {
		if c.seenUnknown[tag.commitKey] {
			return errors.New("a commit with an unknown outcome was applied twice")
		}
		if c.seenUnknown == nil {
			c.seenUnknown = map[uint64]bool{}
		}
		c.seenUnknown[tag.commitKey] = true
	}
	return nil
}

func (*historyChecker) isInsideCommit(tag messageTag) bool {
	return int(tag.position)+1 < int(tag.count)
}

// finishCheck returns the violation in messages that reached the end of the session. tailLength is
// their requested count, or 0 if they are the whole history.
func (c *historyChecker) finishCheck(tailLength uint64) error {
	session, floor := c.session, c.floor
	session.mutex.Lock()
	defer session.mutex.Unlock()
	wasRewritten := session.wasRewrittenSinceLocked(floor)
	switch {
	case c.violation != nil:
		return c.violation
	case !c.exists && floor.nextIndex > 0 && (!wasRewritten || !session.hasEnded || !c.run.workload.hasRemovals):
		return fmt.Errorf("the session is missing; expected version %d with %d messages",
			floor.version, floor.nextIndex)
	case !c.exists:
		return nil
	case c.isFinal && session.isDeleted:
		return errors.New("the session exists after its delete was acknowledged")
	case c.version < floor.version:
		return fmt.Errorf("the version is %d; version %d was acknowledged earlier", c.version, floor.version)
	case c.isInsideCommit(c.previous):
		return fmt.Errorf("the last commit is incomplete: it ends with %+v", c.previous)
	case wasRewritten:
		return nil
	case c.nextIndex < floor.nextIndex || (c.version == floor.version && c.nextIndex != floor.nextIndex):
		return fmt.Errorf("version %d ends at index %d; version %d was acknowledged with next_index %d",
			c.version, c.nextIndex, floor.version, floor.nextIndex)
	case floor.version != 0 && c.floorKey != nil && *c.floorKey != floor.commitKey:
		return fmt.Errorf("message %d is not the one that version %d acknowledged", floor.nextIndex-1, floor.version)
	case tailLength > 0 && c.nextIndex-c.firstIndex != min(tailLength, c.nextIndex):
		return fmt.Errorf("indexes %d to %d are not the last %d messages", c.firstIndex, c.nextIndex, tailLength)
	case tailLength > 0:
		return nil
	}
	return session.checkFirstIndexLocked(floor, c.firstIndex, c.nextIndex)
}

// finishFinalCheck also requires that this process's messages are exactly the acknowledged ones.
// hasVersions says that each call of addMessages had the version of the messages' own commit.
func (c *historyChecker) finishFinalCheck(hasVersions bool) (Verification, error) {
	counts := Verification{SessionCount: 1, MessageCount: int64(c.nextIndex - c.firstIndex)}
	if err := c.finishCheck(0); err != nil || !c.exists {
		return counts, err
	}
	if c.session.hasUnknownRewrite && !c.run.workload.hasRemovals {
		counts.UncertainSessionCount = 1
		return counts, nil
	}
	for block := int(c.firstIndex / blockLength); block < max(len(c.sums), len(c.session.sums)); block++ {
		actual, expected := c.sums.getSum(block), c.session.sums.getSum(block)
		if actual.content != expected.content {
			return counts, fmt.Errorf("messages %d to %d differ from the acknowledged commits",
				block*blockLength, (block+1)*blockLength-1)
		}
		if hasVersions && actual.versions != expected.versions {
			return counts, fmt.Errorf("the versions of messages %d to %d differ from the acknowledged ones",
				block*blockLength, (block+1)*blockLength-1)
		}
	}
	return counts, nil
}
