package security

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"
)

func TestWildcardCertificateIsNotANode(t *testing.T) {
	config := generateConfig(t)
	template := newTemplate("dashboard", time.Hour)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	template.DNSNames = []string{"*.qcommit.internal"}
	requireNoError(t, issueNodeCertificate(config.directory, template, config.certificate.Load().Leaf.PublicKey))
	certificate, err := loadKeyPair(config.directory, NodeCertificateFileName, NodeKeyFileName)
	requireNoError(t, err)
	wildcard := &Config{authorities: config.authorities}
	wildcard.certificate.Store(certificate)

	state, err := runHandshake(t, config.NewGRPCServerTLS(), wildcard.NewPeerClientTLS())
	requireNoError(t, err)
	if principal, _ := config.Authenticate(ParseCredential("", state)); principal != nil {
		t.Errorf("a wildcard certificate has the principal %v", principal)
	}
	if _, err := runHandshake(t, config.NewPeerServerTLS(), wildcard.NewPeerClientTLS()); err == nil {
		t.Error("a node accepted a peer client with a wildcard certificate")
	}
	if _, err := runHandshake(t, wildcard.NewPeerServerTLS(), config.NewPeerClientTLS()); err == nil {
		t.Error("a node accepted a peer server with a wildcard certificate")
	}
	if config.Reload() == nil {
		t.Errorf("Reload accepted a wildcard in %s", NodeCertificateFileName)
	}
}

func TestPeerListenerRequiresTLS13(t *testing.T) {
	config := generateConfig(t)
	client := config.NewPeerClientTLS()
	client.MinVersion, client.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	if _, err := runHandshake(t, config.NewPeerServerTLS(), client); err == nil {
		t.Error("the peer listener accepted TLS 1.2")
	}
	_, err := runHandshake(t, config.NewGRPCServerTLS(), client)
	requireNoError(t, err)
}

func TestTokenNeverHasTheNameOfNodes(t *testing.T) {
	config, reserved := generateConfig(t), Principal{Name: unrestrictedPrincipal.Name, Role: RoleReadOnly}
	if _, err := AddToken(config.directory, reserved); err == nil {
		t.Errorf("AddToken accepted the name %q", reserved.Name)
	}
	file := &tokenFile{Tokens: []tokenRecord{{Principal: reserved, Digest: hashToken("secret")}}}
	requireNoError(t, writeTokenFile(config.directory, file))
	requireNoError(t, config.Reload())
	principal, err := config.Authenticate(ParseCredential("Bearer secret", nil))
	if err != nil || principal.Name != "token:node" {
		t.Errorf("Authenticate returned %v, %v; expected the name token:node", principal, err)
	}
}
