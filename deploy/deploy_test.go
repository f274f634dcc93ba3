// Package deploy tests the deployment files and the documented setup of a secured cluster.
package deploy

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// shell runs scripts in one directory, with qcommit on the PATH and free ports instead of the documented ones.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
	addresses   map[string]string
	ports       *devcluster.PortReservations
}

var addressPattern = regexp.MustCompile(`127\.0\.0\.1:\d+`)

func readFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func newShell(t *testing.T) *shell {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the documented commands require curl")
	}
	binaryDirectory := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", binaryDirectory, "../cmd/qcommit").CombinedOutput(); err !=
		nil {
		t.Fatalf("build qcommit: %v\n%s", err, output)
	}
	environment := append([]string{"PATH=" + binaryDirectory + string(filepath.ListSeparator) + os.Getenv("PATH")},
		devcluster.FakeStoreEnvironment...)
	environment = append(environment, "QCOMMIT_ALLOW_TMPFS=true")
	ports := new(devcluster.PortReservations)
	t.Cleanup(ports.ReleaseAll)
	return &shell{t: t, directory: t.TempDir(), environment: environment, addresses: map[string]string{}, ports: ports}
}

func (s *shell) replaceAddresses(script string) string {
	return addressPattern.ReplaceAllStringFunc(script, func(address string) string {
		if s.addresses[address] == "" {
			replacement, err := s.ports.AllocateAddress()
			if err != nil {
				s.t.Fatal(err)
			}
			s.addresses[address] = replacement
		}
		return s.addresses[address]
	})
}

// run returns the output of script. Its background processes are killed at the end of the test.
func (s *shell) run(script string) (string, error) {
	// With a pipe, Run would wait for the background processes.
	output, err := os.CreateTemp(s.directory, "output")
	if err != nil {
		s.t.Fatal(err)
	}
	defer output.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-ec", s.replaceAddresses(script))
	command.Dir, command.Env, command.Stdout, command.Stderr = s.directory, s.environment, output, output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	err = command.Run()
	if command.Process != nil && syscall.Kill(-command.Process.Pid, 0) == nil {
		s.t.Cleanup(func() { _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) })
	}
	return readFile(s.t, output.Name()), err
}

func (s *shell) expectSuccess(script, expected string) string {
	s.t.Helper()
	output, err := s.run(script)
	if err != nil || !strings.Contains(output, expected) {
		s.t.Fatalf("%s\nreturned %v, expected success with %q:\n%s", script, err, expected, output)
	}
	return output
}

func (s *shell) expectFailure(script, expected string) {
	s.t.Helper()
	if output, err := s.run(script); err == nil || !strings.Contains(output, expected) {
		s.t.Errorf("%s\nreturned %v, expected a failure with %q:\n%s", script, err, expected, output)
	}
}

const (
	clientFlags = " --endpoints 127.0.0.1:7400 --tls-ca credentials/ca.crt"
	adminFlags  = clientFlags + " --token-file credentials/admin.token"
	curl        = "curl -sS --fail-with-body --cacert credentials/ca.crt -H 'Content-Type: application/json' "
	tenantCurl  = curl + `-H "Authorization: Bearer $(cat tenant-a.token)" `
	nodeCommand = "qcommit node --store 's3://qcommit/secured?endpoint=http://127.0.0.1:9000' --join 127.0.0.1:7400"
)

func TestSecuredClusterFromDocumentation(t *testing.T) {
	s := newShell(t)
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(
		readFile(t, "../docs/security.md"), -1) {
		script.WriteString(block[1])
	}
	s.expectSuccess(script.String(), `{"text": "hello"}`)

	// At least two of the nodes forward, with their certificate.
	for _, address := range []string{"127.0.0.1:7401", "127.0.0.1:7411", "127.0.0.1:7421"} {
		s.expectSuccess(tenantCurl+"https://"+address+`/v1/commit -d '{"session_id":"tenant-a/2"}'`, "version")
	}
	s.expectFailure(curl+`https://127.0.0.1:7401/v1/read -d '{"session_id":"tenant-a/chat-1"}'`, "unauthenticated")
	s.expectFailure("qcommit read tenant-a/chat-1"+clientFlags, "unauthenticated")
	s.expectFailure(tenantCurl+`https://127.0.0.1:7401/v1/commit -d '{"session_id":"tenant-b/chat-1"}'`,
		"permission_denied")
	s.expectFailure("qcommit list --token-file tenant-a.token"+clientFlags, "permission_denied")
	s.expectFailure("qcommit status --token-file tenant-a.token"+clientFlags, "permission_denied")
	s.expectSuccess("qcommit list --tls-cert credentials/node.crt --tls-key credentials/node.key"+clientFlags,
		"tenant-a/2")
	s.expectFailure(nodeCommand+" --data-dir open --listen 0.0.0.0:0", "--insecure")

	checkForeignNodesAreRefused(t, s)
	checkMonitoring(t, s)
	checkBackupUnits(t, s)
	s.expectSuccess(`! grep -e hello -e qct_ node-*.log`, "")
}

func TestTLSFlagsOnSecureDevelopmentCluster(t *testing.T) {
	s := newShell(t)
	s.expectSuccess(`qcommit dev --secure --dir dev > dev.log &
until grep -q 'Status page: https' dev.log; do kill -0 $!; sleep 0.1; done
grep export dev.log > environment.sh; qcommit credentials --credentials-dir foreign`, "")
	const qcommit = ". ./environment.sh; QCOMMIT_REQUEST_TIMEOUT=2s qcommit "
	s.expectSuccess(qcommit+`commit chat '{"a":1}' --request-timeout 30s`, "")
	s.expectSuccess(qcommit+"read chat --tls-server-name node.qcommit.internal --request-timeout 30s", `{"a":1}`)
	s.expectFailure(qcommit+"read chat --tls-server-name other.invalid", "not other.invalid")
	s.expectFailure(qcommit+"read chat --tls-ca foreign/ca.crt", "unknown authority")
	withoutAuthority := strings.Replace(qcommit, ";", "; unset QCOMMIT_TLS_CA;", 1)
	withoutToken := strings.Replace(qcommit, ";", "; unset QCOMMIT_TOKEN_FILE;", 1)
	s.expectFailure(withoutAuthority+"read chat --tls", "unknown authority")
	s.expectFailure(withoutAuthority+"read chat", "--tls-ca")
	s.expectFailure(withoutAuthority+"status", "--tls-ca")
	s.expectFailure(qcommit+"read chat --tls-ca dev.log", "no PEM certificate")
	s.expectFailure(qcommit+"read chat --token-file foreign/admin.token", "unauthenticated")
	s.expectFailure(withoutToken+"read chat --tls-cert foreign/node.crt --tls-key foreign/node.key", "")
	s.expectFailure(qcommit+"read chat --tls-cert foreign/node.crt", "--tls-key")
	s.expectFailure(qcommit+"read chat --token secret", "mutually exclusive")
}

// checkForeignNodesAreRefused starts two foreign nodes and then one with the cluster's credentials.
// By the time that one has joined, the others have tried for longer.
func checkForeignNodesAreRefused(t *testing.T, s *shell) {
	// The first foreign node trusts the cluster, so the refusal is the cluster's.
	s.expectSuccess(`qcommit credentials --credentials-dir foreign; cat credentials/ca.crt >> foreign/ca.crt
`+nodeCommand+
		` --data-dir node-3 --listen 127.0.0.1:7430 --http-listen 127.0.0.1:7431`+
		` --credentials-dir foreign 2> node-3.log &
`+nodeCommand+` --data-dir node-4 --listen 127.0.0.1:7440 --http-listen 127.0.0.1:7441 2> node-4.log &
sleep 1
`+nodeCommand+
		` --data-dir node-5 --listen 127.0.0.1:7450 --http-listen 127.0.0.1:7451`+
		` --credentials-dir credentials 2> node-5.log &
until qcommit status`+adminFlags+` | grep 127.0.0.1:7450; do sleep 0.1; done`, "")
	s.expectFailure("curl -sS --fail-with-body --cacert foreign/ca.crt https://127.0.0.1:7431/readyz",
		"does not belong to a cluster")
	s.expectFailure(curl+"http://127.0.0.1:7441/readyz", "does not belong to a cluster")
	status := s.expectSuccess("qcommit status --json"+adminFlags+" || true", s.addresses["127.0.0.1:7450"])
	for _, address := range []string{"127.0.0.1:7430", "127.0.0.1:7440"} {
		if strings.Contains(status, s.addresses[address]) {
			t.Errorf("the foreign node %s is in the status %s", s.addresses[address], status)
		}
	}
}
