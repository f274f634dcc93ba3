package replication

import (
	"testing"

	"github.com/qcommit/qcommit/internal/node/peers"
)

func TestGroupsDropTheirReferencesToAnExpiredPeer(t *testing.T) {
	expired := &peers.Peer{NodeID: 3}
	group := &Group{rejoinCheck: RejoinCheck{contact: expired}}
	group.election.contacts.record(7, expired)
	(&GroupSet{sortedGroups: []*Group{group}}).ForgetPeer(expired)
	if group.rejoinCheck.contact != nil || group.election.contacts.find(7) != nil {
		t.Error("the group still refers to the expired peer")
	}
}
