package server

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestPrefixDeleteIsAuthorizedAndAuditedInEveryProtocol(t *testing.T) {
	f, waitForLog := startLoggingFixture(t)
	const prefix = "t/private/"
	tenant := []string{"Authorization", "Bearer " + f.tokens["tenant"]}
	unary := pb.NewSessionsClient(f.dial(f.tokens["tenant"]))
	sdk, err := client.New(client.Options{GetRoutes: f.getRoutes, TLS: f.tls, Token: f.tokens["tenant"]})
	requireNoError(t, err)
	defer sdk.Close()

	_, err = unary.DeletePrefix(t.Context(), &pb.DeletePrefixRequest{Prefix: "t"})
	expectGRPCError(t, err, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	_, err = unary.DeletePrefix(t.Context(), &pb.DeletePrefixRequest{})
	expectGRPCError(t, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	_, err = sdk.DeletePrefix(t.Context(), &pb.DeletePrefixRequest{Prefix: "t"})
	if !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("error = %v; expected permission_denied", err)
	}

	for _, protocol := range []string{report.ProtocolHTTP, report.ProtocolGRPC, report.ProtocolStream} {
		f.post("commit", `{"session_id":"`+prefix+`1"}`, tenant...).expect(t, 200, "version")
		switch protocol {
		case report.ProtocolHTTP:
			f.post("delete_prefix", `{"prefix":"`+prefix+`"}`, tenant...).expect(t, 200, `"deleted_count":1`)
		case report.ProtocolGRPC:
			_, err = unary.DeletePrefix(t.Context(), &pb.DeletePrefixRequest{Prefix: prefix})
			requireNoError(t, err)
		default:
			_, err = sdk.DeletePrefix(t.Context(), &pb.DeletePrefixRequest{Prefix: prefix})
			requireNoError(t, err)
		}
		log := waitForLog(fmt.Sprintf(`msg="delete prefix" log=audit token=tenant .* protocol=%s .*`+
			`prefix_hash=%016x deleted_count=1\n`, protocol, keyspace.HashSessionID(prefix)))
		if strings.Contains(log, "private") || strings.Contains(log, "deleted_count=0") {
			t.Errorf("the log has the prefix or a dry run:\n%s", log)
		}
	}
	f.waitUntilReleased(t)
}
