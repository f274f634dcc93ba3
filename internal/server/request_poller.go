package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/network/poller"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// maxInlineSubmissionCount is the number of responses that cost the event loop as much as handing them over.
	maxInlineSubmissionCount = 6
	// connectionsPerSender is the number of waiting connections for which one more goroutine sends.
	connectionsPerSender = 32
)

// The commit pipeline starts here. docs/architecture.md has its design; these are its steps in the code.
//
// On the request poller's goroutine, in one pass over all ready connections:
//
//  1. framedConnection.HandleInput cuts the frames, and stream.processBatch decodes their requests.
//  2. stream.admitRequest starts each request, or queues it during an overload. prepareWrite authorizes and
//     validates it.
//  3. requestPoller.finishPass passes all writes to Manager.Submit of package partition, which posts them to
//     the event loop. Large frames, gRPC and HTTP call it from their own goroutines.
//
// On the leader's event loop, in one Host.runIteration of package replication:
//
//  4. Manager.enqueueWrite appends each write to the queue of its partition.
//  5. evaluator.evaluateWrite checks the commit ID, the conditions and the buffer, and assigns the version and
//     the message indexes. writer.proposeEntry encodes the accepted writes as one entry for Group.Propose.
//  6. Group.handleReady appends that entry to the log and queues it for the followers. Host.submitLog starts
//     one sync for all groups, and Host.sendFrames sends one frame to each peer without waiting for it.
//
// On each replica, the leader included, after Group.appendToLog and its sync:
//
//  7. Group.handleSynced counts the replica toward the quorum.
//
// On the leader, once any two replicas have synced:
//
//  8. partition.applyWrites adds the entry to the memtable, where reads find it. writer.completeProposal
//     queues the responses, and Manager.FinishIteration passes each stream's batch to outbox.Deliver.
//
// Seconds later, flusher.advance moves the memtable to the bucket.

// requestPoller polls the connections of the framed protocol. The requests of one pass over them reach the
// backend together, and so share one replication round.
type requestPoller struct {
	poller         *poller.Poller
	stop           context.CancelFunc
	backend        backend.Backend
	maxSenderCount int
	results        *backend.ResultQueue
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

func startRequestPoller(b backend.Backend, coreCount int) (_ *requestPoller, err error) {
	p := &requestPoller{backend: b, maxSenderCount: max(1, coreCount/2)}
	p.lag.passEnd = make(chan struct{}, 1)
	p.poller, err = poller.New(poller.Options{
		MaxHelperCount: p.maxSenderCount - 1, StartPass: p.lag.startPass, FinishPass: p.finishPass,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.stop = cancel
	p.results = backend.NewResultQueue(sched.NewSystemRuntime())
	go p.deliverResults(ctx)
	go func() {
		p.poller.Run(ctx)
		p.reads.finishPass(false)
	}()
	return p, nil
}

func (p *requestPoller) addSubmission(submission backend.Submission) {
	p.submissionMutex.Lock()
	defer p.submissionMutex.Unlock()
	p.submissions = append(p.submissions, submission)
}

// finishPass leaves later requests in their sockets until the next round, where they wake no thread.
func (p *requestPoller) finishPass() (interval time.Duration) {
	p.submissionMutex.Lock()
	defer p.submissionMutex.Unlock()
	if len(p.submissions) > 0 {
		interval = p.backend.GetRoundInterval()
	}
	defersReads := shouldDeferReads(p.submissions, interval)
	p.submitLocked()
	p.reads.finishPass(defersReads)
	p.lag.finishPass()
	return interval
}

// submitCollected submits without waiting for the end of a pass.
func (p *requestPoller) submitCollected() {
	p.submissionMutex.Lock()
	defer p.submissionMutex.Unlock()
	p.submitLocked()
}

func (p *requestPoller) submitLocked() {
	if len(p.submissions) > 0 {
		p.isBusy.Store(len(p.submissions) > maxInlineSubmissionCount)
		p.backend.Submit(slices.Clone(p.submissions)...)
		p.submissions = slices.Delete(p.submissions, 0, len(p.submissions))
	}
}

// queueSend has another goroutine empty the outbox of c.
func (p *requestPoller) queueSend(c *framedConnection) {
	p.sendMutex.Lock()
	p.sendQueue = append(p.sendQueue, c)
	needsSender := p.senderCount < p.maxSenderCount && len(p.sendQueue) > p.senderCount*connectionsPerSender
	if needsSender {
		p.senderCount++
	}
	p.sendMutex.Unlock()
	if needsSender {
		go p.runSender()
	}
}

func (p *requestPoller) runSender() {
	p.sendMutex.Lock()
	defer p.sendMutex.Unlock()
	for len(p.sendQueue) > 0 {
		c := p.sendQueue[0]
		p.sendQueue = p.sendQueue[1:]
		p.sendMutex.Unlock()
		c.sendWithoutBlocking()
		p.sendMutex.Lock()
	}
	p.senderCount--
}
