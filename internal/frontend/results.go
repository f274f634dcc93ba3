package frontend

import (
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/session"
)

// handleResults is the task that completes the writes, pushes them and queues the reads of all streams.
func (p *Pipeline) handleResults() {
	for p.ctx.Err() == nil {
		for _, result := range p.results.Take(p.ctx, sched.NoTimeout) {
			switch owner := result.Owner.(type) {
			case *writeGroup:
				owner.finishWrite(result.Response, result.Times)
			case *capacity.Pool:
				owner.ReportEvent(capacity.EventLoopIteration)
			case *query:
				owner.setConfirmation(result)
				p.senders.addRead(owner)
			case *session.AppliedWrites, *session.Progress, *session.LostRange:
				p.subscriptions.AddEvent(owner)
			}
		}
		p.subscriptions.FinishRound()
		p.senders.runSenders()
	}
}
