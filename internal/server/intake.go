package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/network/poller"
)

const (
	// maxInlineSubmissionCount is the number of responses that cost the event loop as much as handing them over.
	maxInlineSubmissionCount = 6
	// connectionsPerSender is the number of waiting connections for which one more goroutine sends.
	connectionsPerSender = 32
)

// intake polls the connections of the framed protocol. The requests of one pass over them reach the
// backend together, and so share one replication round.
type intake struct {
	poller         *poller.Poller
	stop           context.CancelFunc
	backend        backend.Backend
	maxSenderCount int
	// isBusy is set if the last pass had more than maxInlineSubmissionCount submissions.
	isBusy atomic.Bool
	reads  deferredReads
	lag    inputLag

	submissionMutex sync.Mutex // guards submissions, which holds those of the current pass
	submissions     []backend.Submission

	sendMutex   sync.Mutex // guards the fields below
	sendQueue   []*framedConnection
	senderCount int
}

func startIntake(b backend.Backend, coreCount int) (_ *intake, err error) {
	i := &intake{backend: b, maxSenderCount: max(1, coreCount/2)}
	i.lag.passEnd = make(chan struct{}, 1)
	i.poller, err = poller.New(poller.Options{
		MaxHelperCount: i.maxSenderCount - 1, StartPass: i.lag.startPass, FinishPass: i.finishPass,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	i.stop = cancel
	go func() {
		i.poller.Run(ctx)
		i.reads.finishPass(false)
	}()
	return i, nil
}

func (i *intake) addSubmission(submission backend.Submission) {
	i.submissionMutex.Lock()
	defer i.submissionMutex.Unlock()
	i.submissions = append(i.submissions, submission)
}

// finishPass leaves later requests in their sockets until the next round, where they wake no thread.
func (i *intake) finishPass() (interval time.Duration) {
	i.submissionMutex.Lock()
	defer i.submissionMutex.Unlock()
	if len(i.submissions) > 0 {
		interval = i.backend.GetRoundInterval()
	}
	defersReads := shouldDeferReads(i.submissions, interval)
	i.submitLocked()
	i.reads.finishPass(defersReads)
	i.lag.finishPass()
	return interval
}

// submitCollected submits without waiting for the end of a pass.
func (i *intake) submitCollected() {
	i.submissionMutex.Lock()
	defer i.submissionMutex.Unlock()
	i.submitLocked()
}

func (i *intake) submitLocked() {
	if len(i.submissions) > 0 {
		i.isBusy.Store(len(i.submissions) > maxInlineSubmissionCount)
		i.backend.Submit(slices.Clone(i.submissions)...)
		i.submissions = slices.Delete(i.submissions, 0, len(i.submissions))
	}
}

// queueSend has another goroutine empty the outbox of c.
func (i *intake) queueSend(c *framedConnection) {
	i.sendMutex.Lock()
	i.sendQueue = append(i.sendQueue, c)
	needsSender := i.senderCount < i.maxSenderCount && len(i.sendQueue) > i.senderCount*connectionsPerSender
	if needsSender {
		i.senderCount++
	}
	i.sendMutex.Unlock()
	if needsSender {
		go i.runSender()
	}
}

func (i *intake) runSender() {
	i.sendMutex.Lock()
	defer i.sendMutex.Unlock()
	for len(i.sendQueue) > 0 {
		c := i.sendQueue[0]
		i.sendQueue = i.sendQueue[1:]
		i.sendMutex.Unlock()
		c.sendWithoutBlocking()
		i.sendMutex.Lock()
	}
	i.senderCount--
}
