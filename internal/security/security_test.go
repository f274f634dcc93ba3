package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateConfig(t *testing.T) *Config {
	directory := t.TempDir()
	requireNoError(t,
		Generate(directory, NodeCertificateOptions{Hosts: []string{"*.nodes.example"}, Validity: time.Hour}))
	config, err := Load(directory)
	requireNoError(t, err)
	return config
}

// runHandshake returns the server's view of a connection.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (*tls.ConnectionState, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	outgoing, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer outgoing.Close()
	incoming, err := listener.Accept()
	requireNoError(t, err)
	defer incoming.Close()
	clientError := make(chan error)
	go func() { clientError <- tls.Client(outgoing, clientConfig).Handshake() }()
	server := tls.Server(incoming, serverConfig)
	err = cmp.Or(server.Handshake(), <-clientError)
	return new(server.ConnectionState()), err
}

func TestOnlyNodesOfTheAuthorityArePeers(t *testing.T) {
	own, foreign := generateConfig(t), generateConfig(t)
	// A certificate of the same authority without the node name.
	other := generateConfig(t)
	template := newTemplate("other", time.Hour)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	requireNoError(t, issueNodeCertificate(own.directory, template, other.certificate.Load().Leaf.PublicKey))
	requireNoError(t, os.Rename(filepath.Join(own.directory, NodeCertificateFileName),
		filepath.Join(other.directory, NodeCertificateFileName)))
	unnamed, err := loadKeyPair(other.directory, NodeCertificateFileName, NodeKeyFileName)
	requireNoError(t, err)

	for name, certificate := range map[string]*tls.Certificate{
		"own": own.certificate.Load(), "foreign": foreign.certificate.Load(), "unnamed": unnamed, "none": {},
	} {
		client := own.NewPeerClientTLS()
		client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return certificate, nil
		}
		if _, err := runHandshake(t, own.NewPeerServerTLS(), client); (err == nil) != (name == "own") {
			t.Errorf("certificate %s: the peer handshake returned %v", name, err)
		}
		state, _ := runHandshake(t, own.NewGRPCServerTLS(), client)
		if principal, _ := own.Authenticate(ParseCredential("", state)); (principal != nil) != (name == "own") {
			t.Errorf("certificate %s: the gRPC principal is %v", name, principal)
		}
	}
	if _, err := runHandshake(t, foreign.NewGRPCServerTLS(), own.NewPeerClientTLS()); err == nil {
		t.Error("a node accepted a foreign server")
	}
}

func TestRenewalAddsHosts(t *testing.T) {
	config := generateConfig(t)
	requireNoError(t, RenewNodeCertificate(config.directory,
		NodeCertificateOptions{Hosts: []string{"192.0.2.1"}, Validity: time.Hour}))
	requireNoError(t, config.Reload())
	for host, isValid := range map[string]bool{
		"192.0.2.1": true, "a.nodes.example": true, "localhost": true, "192.0.2.2": false,
	} {
		if err := config.certificate.Load().Leaf.VerifyHostname(host); (err == nil) != isValid {
			t.Errorf("host %s: %v", host, err)
		}
	}
}

func TestGenerateProtectsSecrets(t *testing.T) {
	config := generateConfig(t)
	for _, name := range []string{AuthorityKeyFileName, NodeKeyFileName, TokensFileName, AdminTokenFileName} {
		if info, err := os.Stat(filepath.Join(config.directory, name)); err != nil || info.Mode() != privateFileMode {
			t.Errorf("%s has %v, %v; expected mode 0600", name, info, err)
		}
	}
	data, _ := os.ReadFile(filepath.Join(config.directory, TokensFileName))
	if bytes.Contains(data, []byte(tokenPrefix)) {
		t.Error("the token file has a plain token")
	}
	if Generate(config.directory, NodeCertificateOptions{Validity: time.Hour}) == nil {
		t.Error("Generate overwrote existing credentials")
	}
	if Generate(t.TempDir(), NodeCertificateOptions{Hosts: []string{"host:7400"}, Validity: time.Hour}) == nil {
		t.Error("Generate accepted a host with a port")
	}
}

func TestTokenUpdates(t *testing.T) {
	config := generateConfig(t)
	tokens := make([]string, 8)
	var commands sync.WaitGroup
	for index := range tokens {
		commands.Go(func() {
			tokens[index], _ = AddToken(config.directory, Principal{Name: fmt.Sprint(index), Role: RoleReadOnly})
		})
	}
	commands.Wait()
	for _, principal := range []Principal{
		{Name: "1", Role: RoleReadOnly}, {Name: "a", Role: RoleAdmin, Prefix: "p"}, {Name: "b"},
	} {
		if _, err := AddToken(config.directory, principal); err == nil {
			t.Errorf("AddToken accepted %+v", principal)
		}
	}
	requireNoError(t, RevokeToken(config.directory, "0"))
	requireNoError(t, config.Reload())
	requireNoError(t, os.WriteFile(filepath.Join(config.directory, TokensFileName), []byte(`{"version":1,"tok`),
		privateFileMode))
	if config.Reload() == nil {
		t.Error("Reload accepted a truncated file")
	}
	for index, token := range tokens {
		if _, err := config.Authenticate(ParseCredential("bearer "+token, nil)); (err == nil) != (index > 0) {
			t.Errorf("token %d: %v", index, err)
		}
	}
}

func TestIsLoopback(t *testing.T) {
	for address, expected := range map[string]bool{
		"127.0.0.1:1": true, "127.8.0.1": true, "[::1]:1": true, "[::1]": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "": false, "localhost.example:1": false,
		"127.0.0.1.example": false,
	} {
		if IsLoopback(address) != expected {
			t.Errorf("IsLoopback(%q) is %t", address, !expected)
		}
	}
}

var exampleTokenFile = `{"version":1,"tokens":[{"name":"a","role":"read-write","prefix":"p/","sha256":"` +
	hashToken("a") + `"}]}`

func FuzzTokenFile(f *testing.F) {
	f.Add([]byte(exampleTokenFile))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := parseTokenFile(data)
		if err != nil {
			return
		}
		for _, record := range file.Tokens {
			if record.Role < RoleReadOnly || record.Role > RoleAdmin || len(record.Digest) != 64 {
				t.Fatalf("accepted %+v", record)
			}
		}
	})
}

func TestEmptyOrRepeatedFieldNeverWidensAToken(t *testing.T) {
	for _, fields := range []string{
		`"prefix":""`, `"prefix":null`, `"prefix":"p/","prefix":"p"`, `"prefix":"p/","PREFIX":"p"`,
		`"expiry_time":null`, `"expiry_time":""`,
	} {
		if _, err := parseTokenFile([]byte(strings.Replace(exampleTokenFile, `"prefix":"p/"`, fields, 1))); err == nil {
			t.Errorf("a token with %s is accepted", fields)
		}
	}
	if _, err := parseTokenFile([]byte("\ufeff" + exampleTokenFile + "\r\n")); err != nil {
		t.Errorf("a file with a byte order mark is refused: %v", err)
	}
}

func TestMisspelledFieldNeverWidensAToken(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringMatching(`[a-z_]{1,8}`).Draw(t, "name")
		file, err := parseTokenFile([]byte(strings.Replace(exampleTokenFile, "prefix", name, 1)))
		if err == nil && file.Tokens[0].Prefix == "" {
			t.Fatalf("field %q gave a token without a prefix", name)
		}
	})
}
