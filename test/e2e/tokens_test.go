package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// securedFixture has a client with the admin token.
type securedFixture struct {
	*fixture
	tls        *tls.Config
	adminToken string
}

func startSecuredCluster(t *testing.T, options devcluster.Options) *securedFixture {
	options.IsSecure = true
	if options.StoreURL == "" {
		options.StoreArguments = []string{"--latency-ms=2"}
	}
	f := &securedFixture{fixture: startCluster(t, options), tls: &tls.Config{RootCAs: x509.NewCertPool()}}
	authority, authorityError := os.ReadFile(filepath.Join(f.CredentialsDirectory, security.AuthorityFileName))
	token, tokenError := os.ReadFile(filepath.Join(f.CredentialsDirectory, security.AdminTokenFileName))
	requireNoError(t, authorityError, tokenError, f.client.Close())
	f.tls.RootCAs.AppendCertsFromPEM(authority)
	f.adminToken = strings.TrimSpace(string(token))
	f.client = f.newClient(f.adminToken)
	return f
}

func (f *securedFixture) newClient(token string) *client.Client {
	created, err := client.New(client.Options{Endpoints: f.GetEndpoints(), TLS: f.tls, Token: token})
	requireNoError(f.t, err)
	f.t.Cleanup(func() { created.Close() })
	return created
}

func (f *securedFixture) issueToken(name string) string {
	f.t.Helper()
	request := &client.IssueTokenRequest{Name: name, Role: "read-write", Prefix: name + "/"}
	issued, err := f.client.IssueToken(f.ctx, request)
	requireNoError(f.t, err)
	return issued.Token
}

func (f *securedFixture) revokeToken(name string) {
	f.t.Helper()
	response, err := f.client.RevokeToken(f.ctx, &client.RevokeTokenRequest{Name: name})
	if requireNoError(f.t, err); !response.Revoked {
		f.t.Fatalf("no token has the name %q", name)
	}
}

// callHTTPS makes a GET if body is empty.
func (f *securedFixture) callHTTPS(node *devcluster.Node, token, path, body string) (status int, response string) {
	f.t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(f.ctx, method, "https://"+node.HTTPAddress+path, strings.NewReader(body))
	requireNoError(f.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	answer, err := (&http.Transport{TLSClientConfig: f.tls.Clone(), DisableKeepAlives: true}).RoundTrip(request)
	requireNoError(f.t, err)
	defer answer.Body.Close()
	content, err := io.ReadAll(answer.Body)
	requireNoError(f.t, err)
	return answer.StatusCode, string(content)
}

// requireStatus commits with token through each node. It repeats only a request that a node could not serve.
func (f *securedFixture) requireStatus(token, sessionID string, expected int, nodes ...*devcluster.Node) {
	f.t.Helper()
	for _, node := range nodes {
		waitUntil(f.ctx, f.t, func() error {
			status, body := f.callHTTPS(node, token, "/v1/commit", fmt.Sprintf(`{"session_id": %q}`, sessionID))
			if status >= http.StatusInternalServerError {
				return errors.New(body)
			} else if status != expected {
				f.t.Fatalf("a commit to %s through %s has status %d, expected %d: %s",
					sessionID, node.HTTPAddress, status, expected, body)
			}
			return nil
		})
	}
}

func (f *securedFixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.RunCommand(f.ctx, arguments...)
	requireNoError(f.t, err)
	return strings.TrimSpace(string(output))
}

func TestTokenAPIInEveryInterface(t *testing.T) {
	t.Parallel()
	f := startSecuredCluster(t, devcluster.Options{})
	endpoints := "--endpoints=" + strings.Join(f.GetEndpoints(), ",")
	connection, err := grpc.NewClient(f.Nodes[1].GRPCAddress, grpc.WithTransportCredentials(credentials.NewTLS(f.tls)))
	requireNoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(f.ctx, "authorization", "Bearer "+f.adminToken)
	service := pb.NewSessionsClient(connection)
	issued, err := service.IssueToken(ctx, &pb.IssueTokenRequest{Name: "grpc", Role: "read-write", Prefix: "grpc/"})
	requireNoError(t, err)
	const issueBody = `{"name": "http", "role": "read-write", "prefix": "http/",
		"retry_secret": "0123456789abcdefghijkl"}`
	_, body := f.callHTTPS(f.Nodes[0], f.adminToken, "/v1/issue_token", issueBody)
	_, repeated := f.callHTTPS(f.Nodes[2], f.adminToken, "/v1/issue_token", issueBody)
	tokens := map[string]string{
		"grpc": issued.Token, "http": strings.Split(body, `"`)[3], "sdk": f.issueToken("sdk"),
		"cli": f.runCommand("issue-token", "cli", endpoints, "--role=read-write", "--prefix=cli/", "--ttl=1d"),
	}
	f.requireStatus(strings.Split(repeated, `"`)[3], "http/1", http.StatusOK, f.Nodes[0])
	for name, token := range tokens {
		f.requireStatus(token, name+"/1", http.StatusOK, f.Nodes...)
		f.requireStatus(token, "other/1", http.StatusForbidden, f.Nodes[0])
		f.requireStatus(token[:len(token)-1]+"x", name+"/1", http.StatusUnauthorized, f.Nodes[0])
	}
	_, err = f.client.IssueToken(f.ctx, &client.IssueTokenRequest{Name: "sdk", Role: "admin"})
	requireError(t, err, client.ErrVersionConflict)
	_, err = f.newClient(tokens["sdk"]).IssueToken(f.ctx, &client.IssueTokenRequest{Name: "x", Role: "read-only"})
	requireError(t, err, client.ErrPermissionDenied)
	if list := f.runCommand("list-tokens", endpoints); strings.Count(list, "\n") != 1+len(tokens) {
		t.Fatalf("list-tokens printed %s; expected a header, admin and %d tokens", list, len(tokens))
	}
	if _, metrics := f.callHTTPS(f.Nodes[0], f.adminToken, "/metrics", ""); strings.Contains(metrics, `token="sdk"`) ||
		!strings.Contains(metrics, `token="(issued)"`) {
		t.Error("the issued tokens do not share their metrics")
	}

	f.Nodes[2].Pause()
	f.runCommand("revoke-token", "cli", endpoints)
	f.revokeToken("sdk")
	_, err = service.RevokeToken(ctx, &pb.RevokeTokenRequest{Name: "grpc"})
	requireNoError(t, err)
	const revokeBody = `{"name": "http"}`
	_, revokeResponse := f.callHTTPS(f.Nodes[0], f.adminToken, "/v1/revoke_token", revokeBody)
	if revokeResponse != "{\"revoked\":true}\n" {
		t.Fatalf("revoke_token answered %s", revokeResponse)
	}
	f.Nodes[2].Resume()
	for name, token := range tokens {
		f.requireStatus(token, name+"/1", http.StatusUnauthorized, f.Nodes[2], f.Nodes[0])
	}
	// A late repetition of the issue does not revive the token.
	f.callHTTPS(f.Nodes[0], f.adminToken, "/v1/issue_token", issueBody)
	f.requireStatus(tokens["http"], "http/1", http.StatusUnauthorized, f.Nodes[0])
	waitUntil(f.ctx, t, func() error {
		log, err := os.ReadFile(f.Nodes[0].LogPath())
		if strings.Contains(string(log), tokens["http"][:30]) {
			t.Fatal("the log has a token")
		} else if !strings.Contains(string(log), "token revoked") {
			return errors.Join(errors.New("the audit log has no revocation"), err)
		}
		return nil
	})
}

func TestOneClientActsForManyTokens(t *testing.T) {
	for _, routing := range []string{"direct", "gateway"} {
		t.Run(routing, func(t *testing.T) {
			t.Parallel()
			f := startSecuredCluster(t, devcluster.Options{NodeArguments: []string{"--client-routing=" + routing}})
			// The worker's admin rights must never pass to a tenant.
			kept, revoked := f.client.WithToken(f.issueToken("kept")), f.client.WithToken(f.issueToken("revoked"))
			watchSession := func(view *client.Client, sessionID string) <-chan error {
				results := make(chan error, 8)
				go func() {
					for _, err := range view.Watch(f.ctx, &client.ReadRequest{SessionId: sessionID}) {
						results <- err
					}
				}()
				f.commitMessages(sessionID, "first")
				requireNoError(t, <-results)
				return results
			}
			keptPages, revokedPages := watchSession(kept, "kept/1"), watchSession(revoked, "revoked/1")
			for _, call := range listForeignCalls(f.ctx, kept, "revoked/") {
				requireError(t, call(), client.ErrPermissionDenied)
			}
			f.revokeToken("revoked")
			f.commitMessages("revoked/1", "second")
			f.commitMessages("kept/1", "second")
			requireError(t, <-revokedPages, client.ErrUnauthenticated)
			requireNoError(t, <-keptPages, kept.Close())
			for _, call := range slices.Concat(listForeignCalls(f.ctx, revoked, "revoked/"),
				listForeignCalls(f.ctx, f.client.WithToken(""), "revoked/")) {
				requireError(t, call(), client.ErrUnauthenticated)
			}
			_, err := kept.Commit(f.ctx, &client.CommitRequest{SessionId: "kept/2"})
			requireNoError(t, err)
		})
	}
}

func getError[T any](_ T, err error) error { return err }

// listForeignCalls has a call of each kind, on sessions to which view has no right.
func listForeignCalls(ctx context.Context, view *client.Client, prefix string) []func() error {
	sessionID := prefix + "1"
	return []func() error{
		func() error { return getError(view.Commit(ctx, &client.CommitRequest{SessionId: sessionID})) },
		func() error { return getError(view.Delete(ctx, &client.DeleteRequest{SessionId: sessionID})) },
		func() error { return getError(view.Read(ctx, &client.ReadRequest{SessionId: sessionID})) },
		func() error { return getError(view.Stat(ctx, &client.StatRequest{SessionId: sessionID})) },
		func() error { return getError(view.List(ctx, &client.ListRequest{Prefix: prefix})) },
		func() error { return getError(view.DeletePrefix(ctx, &client.DeletePrefixRequest{Prefix: prefix})) },
		func() error { return getError(view.GetUsage(ctx, &client.GetUsageRequest{Prefix: prefix})) },
		func() error { return getError(view.ListTokens(ctx)) },
		func() error {
			request := &client.CommitRequest{SessionId: sessionID}
			return getError(view.AcquireWriter(ctx, request, client.WriterOptions{}))
		},
		func() error {
			for _, err := range view.Watch(ctx, &client.ReadRequest{SessionId: sessionID}) {
				return err
			}
			return nil
		},
		func() error {
			for _, err := range view.WatchPrefix(ctx, &client.WatchPrefixRequest{Prefix: prefix}) {
				return err
			}
			return nil
		},
	}
}

func TestTokensOfTheFileAreMigrated(t *testing.T) {
	t.Parallel()
	f := startSecuredCluster(t, devcluster.Options{})
	tokens := map[string]string{}
	for _, name := range []string{"removed", "revoked", "kept"} {
		var err error
		tokens[name], err = security.AddToken(f.CredentialsDirectory,
			security.Principal{Name: name, Role: security.RoleReadWrite})
		requireNoError(t, err)
	}
	waitUntil(f.ctx, t, func() error { return f.newClient(tokens["kept"]).Connect(f.ctx) })
	_, err := f.client.IssueToken(f.ctx, &client.IssueTokenRequest{Name: "admin", Role: "admin"})
	requireError(t, err, client.ErrVersionConflict)

	// A node without the file shows what the table has.
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(f.CredentialsDirectory)),
		os.Remove(filepath.Join(directory, security.TokensFileName)))
	migrated := f.Nodes[2]
	requireNoError(t, migrated.Stop(), migrated.Start("--credentials-dir="+directory), migrated.WaitUntilReady(f.ctx))
	waitForStatus := func(name string, expected int) {
		waitUntil(f.ctx, t, func() error {
			if status, body := f.callHTTPS(migrated, tokens[name], "/v1/list", "{}"); status != expected {
				return fmt.Errorf("token %s has status %d, expected %d: %s", name, status, expected, body)
			}
			return nil
		})
	}
	waitForStatus("removed", http.StatusOK)
	f.revokeToken("revoked")
	f.requireStatus(tokens["revoked"], "a", http.StatusUnauthorized, f.Nodes...)
	requireNoError(t, security.RevokeToken(f.CredentialsDirectory, "removed"))
	waitForStatus("removed", http.StatusUnauthorized)
	f.restartAllNodes()
	f.requireStatus(tokens["revoked"], "a", http.StatusUnauthorized, f.Nodes...)
	f.requireStatus(tokens["kept"], "a", http.StatusOK, f.Nodes...)
}

func TestRestoreOfBackupRevivesNoToken(t *testing.T) {
	t.Parallel()
	f := startSecuredCluster(t, devcluster.Options{})
	kept, revoked := f.issueToken("kept"), f.issueToken("revoked")
	_, err := f.client.SetPolicy(f.ctx, &client.SetPolicyRequest{Prefix: "kept/frozen/", ReadOnly: new(true)})
	requireNoError(t, err)
	repositoryURL := f.formatStoreURL("qcommit/backups")
	f.runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL)
	f.revokeToken("revoked")
	restoreBackup := func(name string, arguments ...string) error {
		_, err := f.RunCommand(f.ctx, append([]string{"backup", "restore", "--drill", "--from", repositoryURL,
			"--backup=latest", "--to", f.formatStoreURL("qcommit/" + name)}, arguments...)...)
		return err
	}
	requireErrorText(t, restoreBackup("refused", "--tokens-from", f.formatStoreURL("qcommit/empty")), "--tokens-from")
	requireNoError(t, restoreBackup("current"), restoreBackup("none", "--tokens-from=none"))
	for name, keptStatus := range map[string]int{"current": http.StatusOK, "none": http.StatusUnauthorized} {
		restored := startSecuredCluster(t, devcluster.Options{
			StoreURL: f.formatStoreURL("qcommit/" + name), InitArguments: []string{"--restore"},
		})
		restored.requireStatus(kept, "kept/1", keptStatus, restored.Nodes...)
		restored.requireStatus(revoked, "revoked/1", http.StatusUnauthorized, restored.Nodes...)
		restored.requireStatus(restored.adminToken, "kept/frozen/1", http.StatusForbidden, restored.Nodes[0])
		restored.Kill()
	}
}
