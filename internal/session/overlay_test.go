package session

import (
	"reflect"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
)

func TestOverlayKeepsAHeadUntilItsLastWriteIsApplied(t *testing.T) {
	o, key := newOverlay(4), NewKey("session")
	var writes []Request
	for index, request := range []*backend.Write{{MessageCount: 1}, {IsDelete: true}} {
		request.HasCommitID, request.DedupKey[0] = true, byte(index)
		var r Record
		if err := computeResult(request, o.heads[key], o.lastVersion+1, 0, &r.Result); err != nil {
			t.Fatal(err)
		}
		writes = append(writes, Request{Write: request, Key: key})
		o.addWrite(writes[index], &r)
	}
	o.removeWrite(writes[0], 5)
	if head := o.heads[key]; head.Version != 6 || !head.IsDeleted || len(o.dedupRecords) != 1 {
		t.Errorf("the overlay is %+v, expected only the delete with version 6", o)
	}
	o.removeWrite(writes[1], 6)
	if !reflect.DeepEqual(o, newOverlay(6)) {
		t.Errorf("the overlay is %+v, expected an empty one with version 6", o)
	}
}
