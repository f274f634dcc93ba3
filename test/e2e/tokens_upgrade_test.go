package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

func TestRollingUpgradeKeepsTheTokensOfTheFile(t *testing.T) {
	oldBinary := os.Getenv("QCOMMIT_OLD_BINARY")
	if oldBinary == "" {
		t.Skip("scripts/rolling-upgrade runs this test")
	}
	link := filepath.Join(t.TempDir(), "qcommit")
	requireNoError(t, os.Symlink(oldBinary, link))
	f := startSecuredCluster(t, devcluster.Options{Executable: link})
	token := strings.TrimSpace(f.runCommand("credentials", "add-token", "tenant", "--role=read-write",
		"--prefix=tenant/", "--credentials-dir", f.CredentialsDirectory))
	requireStatus := func(expected int) {
		t.Helper()
		for _, node := range f.Nodes {
			status, body := f.callHTTPS(node, token, "/v1/commit", `{"session_id": "tenant/1"}`)
			if status != expected {
				t.Fatalf("node %s answered %d %s; expected %d", node.HTTPAddress, status, body, expected)
			}
		}
	}
	for _, node := range f.Nodes { // A restart loads the new token.
		requireNoError(t, node.Stop(), node.Start(), f.WaitUntilReady(f.ctx))
	}
	requireNoError(t, os.Remove(link), os.Symlink(executable, link))
	for _, node := range f.Nodes {
		requireNoError(t, node.Stop(), node.Start(), f.WaitUntilReady(f.ctx))
		requireStatus(http.StatusOK)
		// An old node would serve this with the admin token of the connection.
		_, err := f.client.WithToken(token).Commit(f.ctx, &client.CommitRequest{SessionId: "other/1"})
		requireError(t, err, client.ErrInvalidArgument)
		if status, body := f.callHTTPS(node, f.adminToken, "/v1/revoke_token", `{"name": "tenant"}`); status < 400 {
			t.Fatalf("revoke_token answered %d %s before the upgrade was finalized", status, body)
		}
	}
	waitUntil(f.ctx, t, func() error {
		return getError(f.RunCommand(f.ctx, "upgrade", "finalize", "--endpoints", f.Nodes[0].GRPCAddress))
	})
	view := f.client.WithToken(f.issueToken("issued"))
	waitUntil(f.ctx, t, func() error { // The first refusal makes the client fetch the routes again.
		return getError(view.Commit(f.ctx, &client.CommitRequest{SessionId: "issued/1"}))
	})
	requireStatus(http.StatusOK)
	f.revokeToken("tenant")
	requireStatus(http.StatusUnauthorized)
}
