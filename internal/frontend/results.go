package frontend

import (
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/session"
)

// maxInlineReadCount bounds the reads from memory that delay the next batch of results. Starting a task costs more
// than such a read, but many reads need more than one core. See journal/capacity.md.
const maxInlineReadCount = 4

// handleResults is the task that completes the writes, pushes them and continues the reads of all streams.
func (p *Pipeline) handleResults() {
	for p.ctx.Err() == nil {
		results, readCount := p.results.Take(p.ctx, sched.NoTimeout), 0
		for _, result := range results {
			switch owner := result.Owner.(type) {
			case *writeGroup:
				owner.finishWrite(result.Response)
			case *capacity.Pool:
				owner.ReportEvent(capacity.EventLoopIteration)
			case *query:
				readCount++
			case *session.AppliedWrites:
				p.subscriptions.HandleWrites(owner)
			case *session.Progress:
				p.subscriptions.HandleProgress(owner)
			case *session.LostRange:
				p.subscriptions.HandleLoss(owner.Hashes)
			}
		}
		p.senders.runSenders()
		// The reads that get a task start first, so that they do not wait for the others.
		for _, result := range results {
			if q, isRead := result.Owner.(*query); isRead {
				q.continueRead(result, readCount <= maxInlineReadCount)
				readCount--
			}
		}
	}
}
