package frontend

import (
	"slices"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// requestRun starts consecutive requests of one caller, so that their writes form one submission and their refusals
// one batch. It belongs to the task that receives the requests, or to the dispatcher.
type requestRun struct {
	caller *Caller
	// isCollected makes the submissions wait in Pipeline.collector, for the end of a pass or a round.
	isCollected bool
	// expectedCount is the capacity for writes.
	expectedCount int

	writes      []backend.Write
	group       *writeGroup
	hasRefusals bool
}

// writeGroup is the backend.Sink.Owner of the writes of one submission. Write.RequestID is an index of requests.
type writeGroup struct {
	requests []request
	// These arrays save two allocations for a submission of one write.
	initialRequests [1]request
	initialWrites   [1]backend.Write
}

func (r *request) startWrite(run *requestRun, content requestContent) *pb.Error {
	commit, _ := content.operation.(*pb.CommitRequest)
	deletion, _ := content.operation.(*pb.DeleteRequest)
	r.removal = report.GetRemoval(commit, deletion)
	if err := r.principal.AuthorizeSessions(security.RoleReadWrite, "session_id", r.sessionID); err != nil {
		return err
	}
	if r.caller.isGateway() {
		r.forwardWrite(content)
		return nil
	}
	return r.caller.source.validateWrite(run, r, content, isLargeCommit(commit, r.size))
}

// addValidWrite validates the write of r on the calling task, and adds it to run.
func (r *request) addValidWrite(run *requestRun, content requestContent) *pb.Error {
	commit, _ := content.operation.(*pb.CommitRequest)
	deletion, _ := content.operation.(*pb.DeleteRequest)
	write, err := prepareWrite(commit, deletion)
	if err == nil {
		err = write.SetPredecessors(content.envelope.GetPrecedingCommitIds())
	}
	if err != nil {
		return err
	}
	write.FirstSendTime, write.ClientKey = content.firstSendTime, r.caller.clientKey
	run.addWrite(r, write)
	return nil
}

// prepareWrite validates commit or, if that is nil, deletion.
func prepareWrite(commit *pb.CommitRequest, deletion *pb.DeleteRequest) (write backend.Write, err *pb.Error) {
	if commit == nil {
		return backend.PrepareDelete(deletion)
	}
	if len(commit.Metadata) > 0 {
		if commit.Metadata, err = messagetext.ParseMetadata(commit.Metadata); err != nil {
			return write, err
		}
	}
	write, err = backend.PrepareCommit(commit)
	commit.Messages, commit.Payload = nil, write.Payload // A later attempt need not compress again.
	return write, err
}

// finishWrite handles the backend's response to one write of a stream.
func (g *writeGroup) finishWrite(response *pb.Response, times backend.WriteTimes) {
	r := &g.requests[response.Id]
	if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_NOT_LEADER {
		// The requests that wait for the partition would otherwise take its capacity, only to get the same answer.
		r.execution.RefuseWaiters(response.Error)
	}
	r.finishWithTimes(response, times)
	r.batch.release()
}

func (run *requestRun) addWrite(r *request, write backend.Write) {
	if run.group == nil {
		run.group = new(writeGroup)
		run.writes = slices.Grow(run.group.initialWrites[:0], run.expectedCount)
		run.group.requests = slices.Grow(run.group.initialRequests[:0], run.expectedCount)
	}
	r.batch.retain()
	write.RequestID = uint64(len(run.writes))
	run.writes, run.group.requests = append(run.writes, write), append(run.group.requests, *r)
}

func (run *requestRun) refuseRequest(r *request, err *pb.Error) {
	r.finish(&pb.Response{Error: err})
	run.hasRefusals = true
}

func (run *requestRun) submit(submission backend.Submission, owner any) {
	submission.Sink = backend.Sink{Queue: run.caller.results, Owner: owner}
	if p := run.caller.pipeline; run.isCollected {
		p.collector.addSubmission(submission)
	} else {
		p.Options.Backend.Submit(submission)
	}
}

func (run *requestRun) submitWrites() {
	if run.group != nil {
		run.submit(backend.Submission{Writes: run.writes}, run.group)
		run.writes, run.group = nil, nil
	}
}

// finish submits the writes and sends the refusals. The run can then be used again.
func (run *requestRun) finish() {
	run.submitWrites()
	if run.hasRefusals {
		run.hasRefusals = false
		run.caller.pipeline.senders.startSenders()
	}
}
