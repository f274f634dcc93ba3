package server

import (
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestRefusedCommitsAreNotFastWrites(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stream := f.openStream("")
	for _, refusal := range []*pb.Error{nil, pb.NewError(pb.ErrorCode_ERROR_CODE_BUFFER_FULL, "the buffer is full")} {
		f.backend.update(func() { f.backend.refusal = refusal })
		f.post("commit", `{"session_id":"a"}`)
		sendRequests(t, stream, newCommit(1, "a"))
		receiveResponses(t, stream, 1)
	}
	metrics := f.request("GET", "/metrics", nil)
	metrics.expect(t, 200, `qcommit_request_duration_seconds_count{operation="write",protocol="http"} 1`+"\n")
	metrics.expect(t, 200, `qcommit_request_duration_seconds_count{operation="write",protocol="stream"} 1`+"\n")
}
