package e2e

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// plainClient routes as an SDK of release 0.4.0 does.
type plainClient struct {
	*fixture
	sockets map[string]net.Conn
	routes  *pb.Routes
}

func (c *plainClient) execute(hash uint64, request *pb.Request) *pb.Response {
	c.t.Helper()
	for address := c.routes.FindRoute(hash).Addresses[0]; ; {
		if c.sockets[address] == nil {
			c.sockets[address], _ = c.dialNode(address)
		}
		c.sendBatch(c.sockets[address], &pb.RequestBatch{Requests: []*pb.Request{request}})
		var batch pb.ResponseBatch
		for len(batch.Responses) == 0 {
			requireNoError(c.t, framing.ReadMessage(c.sockets[address], 1<<20, &batch))
		}
		refusal := batch.Responses[0].Error
		if refusal == nil {
			return batch.Responses[0]
		}
		route := refusal.GetRoute()
		if refusal.Code != pb.ErrorCode_ERROR_CODE_NOT_LEADER || !keyspace.GetRange(route).ContainsHash(hash) {
			c.t.Fatalf("%v: %v", request, refusal)
		}
		if address = route.LeaderAddress; address == "" {
			address = route.Addresses[0]
		}
	}
}

func (c *plainClient) listSessionIDs(prefix string, order pb.ListOrder) (ids []string) {
	for _, route := range c.routes.Routes {
		list := &pb.ListPartitionRequest{
			FirstHash: route.FirstHash, Prefix: prefix, Limit: 3, Order: order, AcceptsShortPage: true,
		}
		for hasMore := true; hasMore; {
			page := c.execute(route.FirstHash, &pb.Request{ListPartitionV2: list}).ListPartition
			for _, session := range page.Sessions {
				if keyspace.GetRange(route).ContainsHash(uint64(keyspace.HashSessionID(session.SessionId))) {
					ids = append(ids, session.SessionId)
				}
				list.AfterSessionId = session.SortPrefix + session.SessionId
			}
			hasMore, list.AfterSessionId = page.HasMore, max(list.AfterSessionId, page.LastScannedId)
		}
	}
	slices.Sort(ids)
	return ids
}

func TestRoutingKeysServePlainClientsAndSurviveABackup(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	ids := []string{"plain"}
	for index := range 30 {
		ids = append(ids, fmt.Sprintf("{user-%d}/%02d", index/25, index))
	}
	f.commitMessages("plain", "first")
	old := &plainClient{fixture: f, sockets: map[string]net.Conn{}}
	_, old.routes = f.dialNode(f.Nodes[0].GRPCAddress)
	for _, id := range ids[1:] {
		hash := uint64(keyspace.HashSessionID(id))
		old.execute(hash, &pb.Request{Commit: &pb.CommitRequest{SessionId: id, Messages: convertMessages("first")}})
		f.commitMessages(id, "second")
		if page := old.execute(hash, &pb.Request{Read: &pb.ReadRequest{SessionId: id}}).Read; page.NextIndex != 2 {
			t.Fatalf("session %q has the page %v", id, page)
		}
	}
	for _, order := range []pb.ListOrder{pb.ListOrder_LIST_ORDER_UNSPECIFIED, client.OrderRecent} {
		for prefix, expected := range map[string][]string{"": ids, "{user-1}": ids[26:]} {
			if actual := old.listSessionIDs(prefix, order); !slices.Equal(actual, expected) {
				t.Errorf("prefix %q in order %v has %q, expected %q", prefix, order, actual, expected)
			}
		}
	}
	movedID := ids[slices.IndexFunc(ids, func(id string) bool {
		return old.routes.FindRoute(uint64(keyspace.Plain.GetRoutingHash(id))) !=
			old.routes.FindRoute(uint64(keyspace.Keyed.GetRoutingHash(id)))
	})]
	hash := uint64(keyspace.HashSessionID(movedID))
	old.execute(hash, &pb.Request{FlushPartition: &pb.FlushPartitionRequest{FirstHash: hash}})
	if !old.execute(hash, &pb.Request{Stat: &pb.StatRequest{SessionId: movedID}}).Stat.Flushed {
		t.Errorf("session %q is not flushed", movedID)
	}

	endpoints := "--endpoints=" + strings.Join(f.GetEndpoints(), ",")
	repositoryURL, restoredURL := f.formatStoreURL("qcommit/backups"), f.formatStoreURL("qcommit/restored")
	f.runCommand("upgrade", "enable-routing-keys", endpoints)
	f.runCommand("split", endpoints, "--session="+movedID)
	f.flushAll()
	f.runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL)
	f.runCommand("backup", "restore", "--from", repositoryURL, "--backup=latest", "--to", restoredURL)
	f.runCommand("verify", "--store", restoredURL)
	if output := f.runCommand("export", "--store", restoredURL, "--prefix={user-1}"); strings.Count(string(output),
		"\n") != 10 {
		t.Errorf("the export of 5 sessions with 2 commits is %s", output)
	}
	restored := startCluster(t, devcluster.Options{StoreURL: restoredURL, InitArguments: []string{"--restore"}})
	for _, id := range ids[1:] {
		restored.requireMessages(id, "first", "second")
	}
}

// The key is too large for a short scan, also without its deleted sessions.
func TestLargeRoutingKeyIsListedAndDeleted(t *testing.T) {
	f := startFixture(t)
	f.createNumberedSessions("{large}/deleted/", 2500)
	f.flushAll()
	f.createNumberedSessions("{large}/kept/", 2500)
	result, err := f.client.DeletePrefix(f.ctx, &client.DeletePrefixRequest{Prefix: "{large}/deleted/"})
	if err != nil || result.DeletedCount != 2500 {
		t.Fatalf("the prefix delete returned %v and %v", result, err)
	}
	for _, order := range []pb.ListOrder{pb.ListOrder_LIST_ORDER_UNSPECIFIED, client.OrderRecent} {
		request, isListed := &client.ListRequest{Prefix: "{large}", Order: order}, map[string]bool{}
		for isFirst := true; isFirst || request.Cursor != ""; isFirst = false {
			page, err := f.client.List(f.ctx, request)
			requireNoError(t, err)
			for _, session := range page.Sessions {
				isListed[session.SessionId] = true
			}
			request.Cursor = page.Cursor
		}
		if len(isListed) != 2500 {
			t.Errorf("the order %v has %d sessions, expected 2500", order, len(isListed))
		}
	}
}
