package server

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// localEditor changes the table of one node.
type localEditor struct{ tenanttable.Current }

func (e *localEditor) ReadTable(context.Context) (*tenanttable.Table, error) {
	return e.GetTable(), nil
}

func (e *localEditor) EditTable(
	_ context.Context, _ tenanttable.Durability, edit func(*tenanttable.Table) ([]tenanttable.Change, error),
) error {
	table := e.GetTable()
	changes, err := edit(table)
	if err == nil {
		table, err = table.ApplyBatches(tenanttable.NewBatch(table.GetVersion(), table.GetVersion()+1, changes))
		e.SetTable(table)
	}
	return err
}

func TestNodeThatLacksTheTokenOfATicketLetsTheBrowserReconnect(t *testing.T) {
	f, editor := startSecuredFixture(t), new(localEditor)
	issuer := f.server.Pipeline.Options.Security.WithTable(&editor.Current, func() uint64 { return 7 }, time.Now)
	issued, err := issuer.IssueToken(t.Context(), editor, &pb.IssueTokenRequest{Name: "new", Role: "read-only"})
	requireNoError(t, err)
	principal, _ := issuer.Authenticate(security.ParseToken(issued.Token))
	ticket, err := issuer.IssueWatchTicket(principal, "a", time.Now().Add(time.Hour))
	requireNoError(t, err)
	f.request("GET", "/v1/watch?session_id=a&ticket="+ticket, nil).
		expect(t, http.StatusOK, "event: failure\ndata: {\"error\":{\"code\":\"unavailable\"")

	if _, denial := issuer.AuthenticateWatchTicket(ticket, "a"); denial != nil {
		t.Errorf("the ticket gets %v from a node that has its token", denial)
	}
	_, err = issuer.RevokeToken(t.Context(), editor, &pb.RevokeTokenRequest{Name: "new"})
	requireNoError(t, err)
	_, denial := issuer.AuthenticateWatchTicket(ticket, "a")
	if denial.GetCode() != pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED {
		t.Errorf("the ticket of a revoked token gets %v, expected unauthenticated", denial)
	}
}
