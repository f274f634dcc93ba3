package frontend

import (
	"context"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/qcommit/qcommit/internal/frontend/subscription"
)

const batchCanceledIDsField protowire.Number = 4

// longCallTable holds a stream's long polls and flushes in progress, so that its client can cancel them.
type longCallTable struct {
	// cancelFunctions maps a request ID to its context.CancelFunc.
	cancelFunctions sync.Map
}

// addCall returns the context of the request id. The caller calls remove when the request ends.
func (t *longCallTable) addCall(ctx context.Context, id uint64) (_ context.Context, remove func()) {
	ctx, cancel := context.WithCancel(ctx)
	t.cancelFunctions.Store(id, cancel)
	return ctx, func() {
		t.cancelFunctions.Delete(id)
		cancel()
	}
}

// cancelCalls applies the canceled_ids of an encoded RequestBatch, packed or not, to t and outlet.
func (t *longCallTable) cancelCalls(batch []byte, outlet *subscription.Outlet) {
	for field := range iterateFields(batch) {
		for ids := field.value; field.number == batchCanceledIDsField; {
			id, size := protowire.ConsumeVarint(ids)
			if size < 0 {
				break
			}
			if cancel, isFound := t.cancelFunctions.Load(id); isFound {
				cancel.(context.CancelFunc)()
			}
			outlet.Cancel(id)
			ids = ids[size:]
		}
	}
}
