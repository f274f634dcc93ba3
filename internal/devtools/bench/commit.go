package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/client"
)

// largeCommitSize is the message size from which a commit counts as large.
const largeCommitSize = 64 << 10

// errOverloaded is the result of a request that was never sent.
var errOverloaded = errors.New("the request was dropped, because the load generator is too far behind its schedule")

// pendingCommit is a scheduled commit. It is recycled after its response.
type pendingCommit struct {
	run *Run
	// callback is handleResult, bound once to save an allocation per commit.
	callback func(*client.CommitResponse, error)
	request  client.CommitRequest

	session       *session
	client        *client.Client
	scheduledTime time.Duration
	key, sizeSeed uint64
	messageCount  int
	// largeMessageSize, unless it is 0, is the size of the last message.
	largeMessageSize       int
	isBurst, isReplacement bool
	// next is the successor in the session's queue.
	next *pendingCommit

	// These are set when the commit is sent.
	floorVersion, trimIndex uint64
	size                    int
}

func newPendingCommit(run *Run) *pendingCommit {
	commit := &pendingCommit{run: run}
	commit.callback = commit.handleResult
	return commit
}

// submitAndUnlock sends or queues the commit, and unlocks its session.
func (c *pendingCommit) submitAndUnlock() {
	session := c.session
	c.run.requests.Add(1)
	session.incompleteCount++
	if session.incompleteCount > 1 && c.run.workload.isSerial {
		if session.queueHead == nil {
			session.queueHead = c
		} else {
			session.queueTail.next = c
		}
		session.queueTail = c
		session.mutex.Unlock()
		return
	}
	c.prepareLocked()
	session.mutex.Unlock()
	if c.largeMessageSize > 0 || c.run.workload.messageSize.mean >= largeCommitSize {
		go c.sendRequest() // Encoding it would hold up the generator for milliseconds.
	} else {
		c.sendRequest()
	}
}

// prepareLocked sets the fields that depend on the session's state.
func (c *pendingCommit) prepareLocked() {
	session, request := c.session, &c.request
	c.floorVersion, c.trimIndex = session.version, session.selectTrimIndexLocked()
	request.SessionId, request.TrimBefore, request.TruncateFrom, request.ExpectedVersion = session.id, nil, nil, nil
	if c.trimIndex > 0 {
		request.TrimBefore = &c.trimIndex
	}
	if c.isReplacement {
		session.rewriteCount++
		request.TruncateFrom = new(uint64(0))
		if len(session.unknownKeys) == 0 {
			request.ExpectedVersion = &c.floorVersion
		}
	}
}

func (c *pendingCommit) sendRequest() {
	run := c.run
	var sizeBuffer [maxMessageCount]int
	sizes := sizeBuffer[:c.messageCount]
	c.size = 0
	for position := range sizes {
		sizes[position] = run.messageSizes.drawValue(mixHash(c.sizeSeed, uint64(position)))
		if position == len(sizes)-1 {
			sizes[position] = max(sizes[position], c.largeMessageSize)
		}
		c.size += sizes[position]
	}
	if run.getOffset()-c.scheduledTime > run.options.Client.Timeout {
		c.handleResult(nil, errOverloaded)
		return
	}
	builder := run.builderPool.Get().(*commitBuilder)
	c.request.Messages = builder.buildMessages(run.codec, c.session.hash, c.key, sizes)
	c.client.CommitAsync(context.Background(), &c.request, c.callback)
	run.builderPool.Put(builder)
}

func (c *pendingCommit) handleResult(response *client.CommitResponse, err error) {
	run, session := c.run, c.session
	now := run.getOffset()
	run.recorder.recordCommit(c.size, c.scheduledTime, now, err)
	if c.isBurst {
		run.recorder.recordLatency(burstCommit, c.scheduledTime, now, err)
	}
	if session.storedLength > 0 && c.floorVersion == 0 {
		run.recorder.recordLatency(firstCommit, c.scheduledTime, now, err)
	}
	session.mutex.Lock()
	run.reportViolation(session, "commit", c.applyResultLocked(response, err))
	if next := session.queueHead; next != nil {
		session.queueHead, next.next = next.next, nil
		next.prepareLocked()
		go next.sendRequest() // A callback must not block.
	} else if session.isDeletableLocked() {
		run.startDeleteLocked(c.client, session)
	}
	session.mutex.Unlock()
	run.commitPool.Put(c)
	run.requests.Done()
}

// applyResultLocked updates the session and returns the violation in the result, if any.
func (c *pendingCommit) applyResultLocked(response *client.CommitResponse, err error) (violation error) {
	switch {
	case err == nil:
		violation = c.session.addAcknowledgmentLocked(c, response)
		c.run.totals.addMessages(c.session.hash, int64(c.messageCount), 0)
	case errors.Is(err, client.ErrOutcomeUnknown):
		c.session.addUnknownLocked(c)
		c.run.totals.addMessages(c.session.hash, 0, int64(c.messageCount))
	default:
		violation = checkWriteError(err)
	}
	c.session.incompleteCount--
	if c.isReplacement {
		c.session.rewriteCount++
	}
	return violation
}

// checkWriteError returns a violation if err contradicts the acknowledgments on which a write relied.
func checkWriteError(err error) error {
	if errors.Is(err, client.ErrVersionConflict) || errors.Is(err, client.ErrCommitIDReused) ||
		errors.Is(err, client.ErrInvalidArgument) {
		return fmt.Errorf("a valid request was rejected: %w", err)
	}
	return nil
}

// startDeleteLocked deletes an ended session, which has no other write in flight.
func (r *Run) startDeleteLocked(connection *client.Client, session *session) {
	session.isDeletedAtEnd = false
	session.rewriteCount++
	request := &client.DeleteRequest{SessionId: session.id, ExpectedVersion: new(session.version)}
	scheduledTime := r.getOffset()
	r.requests.Go(func() {
		response, err := connection.Delete(context.Background(), request)
		r.recorder.recordRequest(deleteRequest, scheduledTime, r.getOffset(), err)
		r.reportViolation(session, "delete", checkWriteError(err))
		if err == nil && !response.Deleted {
			r.reportViolation(session, "delete", errors.New("the session did not exist"))
		}
		session.mutex.Lock()
		defer session.mutex.Unlock()
		session.rewriteCount++
		session.isDeleted, session.hasUnknownRewrite = err == nil, errors.Is(err, client.ErrOutcomeUnknown)
		if messageCount := int64(session.nextIndex); session.isDeleted {
			r.totals.addMessages(session.hash, -messageCount, 0)
		} else if session.hasUnknownRewrite {
			r.totals.addMessages(session.hash, -messageCount, messageCount)
		}
	})
}
