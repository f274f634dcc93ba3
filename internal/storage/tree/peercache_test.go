package tree

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// The first response has only a part of the commit's live messages, as after a read with a limit.
func TestCommitFromPeerIsCompleteAndHasNoRemovedMessage(t *testing.T) {
	messages := bytes.Fields([]byte("trimmed first second replaced"))
	store := &IndexStore{}
	store.options.ReadPeerCaches = func(_ context.Context, _ string, _, low, _ uint64) ([]format.Commit, error) {
		return []format.Commit{{MessageCount: uint32(low + 1), Payload: payload.Append(nil, messages)}}, nil
	}
	reader := sessionReader{tree: &Tree{store: store, isRetired: &atomic.Bool{}}, low: 1, trimIndex: 1}
	commits, err := reader.readReplicaCaches(t.Context(), []RunExtent{{Extent: format.Extent{NextIndex: 3}}})
	if err != nil || len(commits) != 1 {
		t.Fatalf("%d commits and error %v, expected 1 commit", len(commits), err)
	}
	if commits[0].FirstIndex != 1 || !bytes.Equal(commits[0].Payload, payload.Append(nil, messages[1:3])) {
		t.Errorf("the commit has %q from index %d, expected messages 1 and 2",
			commits[0].Payload, commits[0].FirstIndex)
	}
}
