package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// submissionBatch holds the arguments of one Submit.
type submissionBatch struct {
	submissions []backend.Submission
	arrivedAt   time.Duration
}

// Submit implements backend.Backend.
func (s *Shard) Submit(submissions ...backend.Submission) {
	s.submissions.Push(submissionBatch{submissions, s.node.Runtime.Elapsed()})
}

func (s *Shard) startSubmissions(batch submissionBatch) {
	submissions, arrivedAt := batch.submissions, batch.arrivedAt
	requestCount, watchCount := 0, 0
	for _, submission := range submissions {
		requestCount += max(1, len(submission.Writes))
		if submission.Read.GetWaitMs() > 0 || submission.Read.GetPushCredit() > 0 {
			watchCount++
		}
		if submission.Read != nil {
			s.startRead(submission.Read, submission.Sink, arrivedAt)
		}
		for index := range submission.Writes {
			s.enqueueWrite(&submission.Writes[index], submission.Sink, arrivedAt)
		}
		if submission.Read == nil && len(submission.Writes) == 0 {
			s.results.Add(submission.Sink, nil, nil)
		}
	}
	// A watcher's request follows a commit, so it would make a single writer wait for rounds that nobody shares.
	s.pacer.addSubmissions(s.host.Now(), len(submissions)-watchCount)
	s.node.Scheduler.Bursts.RecordRequests(requestCount)
}

func (s *Shard) enqueueWrite(write *backend.Write, sink backend.Sink, arrivedAt time.Duration) {
	p := s.findPartition(uint64(write.SessionHash))
	if p == nil {
		s.respond(sink, &pb.Response{Id: write.RequestID, Error: s.newNotLeaderError(uint64(write.SessionHash))})
		return
	}
	p.queue = append(p.queue, queuedWrite{
		Request: session.Request{Write: write, Key: session.NewKey(write.SessionID)}, sink: sink, arrivedAt: arrivedAt,
	})
	p.state.Group.Wake()
}
