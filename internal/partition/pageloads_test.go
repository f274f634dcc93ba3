package partition

import (
	"context"
	"io"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// loadRecorder is a pageLoadHandler that records request IDs.
type loadRecorder struct{ resumed, refused []uint64 }

func (r *loadRecorder) resumeWrites(writes []queuedWrite, _ tree.Pages) {
	for _, write := range writes {
		r.resumed = append(r.resumed, write.RequestID)
	}
}

func (r *loadRecorder) refuseWrites(writes []queuedWrite, _ *pb.Error) {
	for _, write := range writes {
		r.refused = append(r.refused, write.RequestID)
	}
}

func newQueuedWrite(sessionID string, requestID uint64) queuedWrite {
	write := &backend.Write{RequestID: requestID}
	return queuedWrite{Request: session.Request{Write: write, Key: session.NewKey(sessionID)}}
}

func TestLateResultOfAnExpiredPageLoadLeavesTheNextLoadAlone(t *testing.T) {
	recorder := &loadRecorder{}
	loads := pageLoads{handler: recorder, wakeGroup: func() {}}
	ctx, cancel := context.WithCancel(t.Context())
	expired := loads.addLoad(newQueuedWrite("a", 1), 10, cancel)
	loads.addSuccessor(newQueuedWrite("a", 2))
	failing := loads.addLoad(newQueuedWrite("b", 3), 11, func() {})
	loads.refuseExpiredLoads(10, errPageLoadTimeout)
	next := loads.addLoad(newQueuedWrite("a", 4), 20, func() {})
	loads.addSuccessor(newQueuedWrite("a", 5))
	loads.completeLoad(expired, nil, nil)
	if ctx.Err() == nil || recorder.resumed != nil || !slices.Equal(recorder.refused, []uint64{1, 2}) {
		t.Fatalf("got %+v and %v, expected only the refusal of 1 and 2 and a canceled load", recorder, ctx.Err())
	}
	loads.completeLoad(next, nil, nil)
	loads.completeLoad(failing, nil, io.ErrUnexpectedEOF)
	loads.refuseExpiredLoads(20, errPageLoadTimeout)
	if !slices.Equal(recorder.resumed, []uint64{4, 5}) || !slices.Equal(recorder.refused, []uint64{1, 2, 3}) {
		t.Errorf("got %+v, expected 4 and 5 to be resumed and 1 to 3 to be refused", recorder)
	}
	if len(loads.sessions) > 0 || len(loads.ordered) > 0 {
		t.Errorf("%d sessions and %d loads remain, expected none", len(loads.sessions), len(loads.ordered))
	}
}
