package router

import (
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// This file has the rules of docs/writers.md for commits with a writer epoch or a sequence.

func (call *call) hasSequence() bool { return call.commit.Sequence != 0 }

// continuesSequence reports whether a leader accepts call only after previous, without being told about previous.
func (call *call) continuesSequence(previous *call) bool {
	return previous.hasSequence() && call.commit.WriterEpoch == previous.commit.WriterEpoch &&
		call.commit.Sequence == previous.commit.Sequence+1
}

// isPipelinedGap reports whether the last attempt of call may have overtaken its predecessor.
func (call *call) isPipelinedGap(details *pb.Error) bool {
	return details.Code == pb.ErrorCode_ERROR_CODE_SEQUENCE_GAP && call.attempt.hasPredecessor
}

// isConclusiveForWriter is isConclusive for WRITER_FENCED and SESSION_CLOSED. Both last for the rest of an epoch, and a
// leader looks for an earlier attempt first. Only the sequence of a fenced writer is forgotten.
func (call *call) isConclusiveForWriter(details *pb.Error) bool {
	hasEpoch := call.commit.WriterEpoch != 0 || call.request.Delete.GetWriterEpoch() != 0
	return hasEpoch && (details.Code == pb.ErrorCode_ERROR_CODE_SESSION_CLOSED || !call.hasSequence())
}

// explainUnknownOperation replaces the message with which release 0.4.0 refuses a versioned field of a Request.
func (call *call) explainUnknownOperation(details *pb.Error) *pb.Error {
	if !call.isWrite() || !strings.HasPrefix(details.Message, "the Request has 0 operations") {
		return details
	}
	return backend.NewInvalidArgumentError("the node at %s is too old for the options of this request; %s",
		call.attempt.stream.address, backend.FinalizationAdvice)
}
