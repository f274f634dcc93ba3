// Package s3test starts versitygw, an independent S3 server, for tests.
package s3test

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

const (
	installCommand = "go install github.com/versity/versitygw/cmd/versitygw@v1.8.0"
	bucket         = "qcommit"
	accessKey      = "test-access-key"
	secretKey      = "test-secret-key"
	startTimeout   = 20 * time.Second
)

// SetCredentials makes this process and its children use static test credentials, and no other AWS
// configuration, until the end of the test.
func SetCredentials(t testing.TB) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_REGION": "", "AWS_DEFAULT_REGION": "", "AWS_CONFIG_FILE": os.DevNull,
		"AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
		"AWS_EC2_METADATA_DISABLED":   "true",
	} {
		t.Setenv(name, value)
	}
}

// StartVersityGW runs versitygw on a loopback port until the end of the test, calls SetCredentials,
// and returns the store URL of an empty bucket. Without the binary it skips the test, or fails it if CI=true.
func StartVersityGW(t testing.TB) string {
	t.Helper()
	binary, err := exec.LookPath("versitygw")
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("%v: run %s", err, installCommand)
	} else if err != nil {
		t.Skipf("%v: run %s", err, installCommand)
	}
	SetCredentials(t)
	directory := t.TempDir()
	objects, metadata := filepath.Join(directory, "objects"), filepath.Join(directory, "metadata")
	for _, path := range []string{filepath.Join(objects, bucket), metadata} {
		if err := os.MkdirAll(path, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	address := findFreeAddress(t)
	// --sidecar works on filesystems without extended attributes.
	command := exec.Command(binary, "--quiet", "--port", address, "--access", accessKey, "--secret", secretKey,
		"posix", "--sidecar", metadata, objects)
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_, _ = command.Process.Kill(), command.Wait() // Wait reports the kill.
		if t.Failed() {
			t.Logf("versitygw output:\n%s", &output)
		}
	})
	waitUntilListening(t, address)
	return "s3://" + bucket + "/test?endpoint=http://" + address
}

func findFreeAddress(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func waitUntilListening(t testing.TB, address string) {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(20 * time.Millisecond) {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			connection.Close()
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("versitygw is not listening after %v: %v", startTimeout, err)
		}
	}
}
