package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

// The files of a credentials directory. A node needs neither AuthorityKeyFileName nor AdminTokenFileName.
const (
	AuthorityFileName       = "ca.crt"
	AuthorityKeyFileName    = "ca.key"
	NodeCertificateFileName = "node.crt"
	NodeKeyFileName         = "node.key"
	TokensFileName          = "tokens.json"
	AdminTokenFileName      = "admin.token"
)

// nodeServerName is the DNS name that marks a certificate as a node's. Nodes verify it instead of
// each other's addresses, so that another certificate of the same authority grants nothing.
const nodeServerName = "node.qcommit.internal"

const (
	authorityValidity = 20 * 365 * 24 * time.Hour
	// DefaultNodeValidity is the default lifetime of a node certificate.
	DefaultNodeValidity = 5 * 365 * 24 * time.Hour

	privateFileMode = 0o600
	publicFileMode  = 0o644
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// NodeCertificateOptions describes the certificate that all nodes share.
type NodeCertificateOptions struct {
	// Hosts are the DNS names and IP addresses at which clients reach the nodes. The loopback
	// addresses are always included.
	Hosts    []string
	Validity time.Duration
}

// Generate creates a certificate authority, a node certificate and an admin token in directory, which
// must be empty or missing.
func Generate(directory string, options NodeCertificateOptions) error {
	nodeTemplate, err := newNodeTemplate(options)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if entries, err := os.ReadDir(directory); err != nil {
		return err
	} else if len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty (it has %s); existing credentials are never overwritten",
			directory, entries[0].Name())
	}
	authorityKey, err := generateKey(directory, AuthorityKeyFileName)
	if err != nil {
		return err
	}
	authority := newTemplate("qcommit authority "+rand.Text()[:8], authorityValidity)
	authority.IsCA, authority.MaxPathLenZero, authority.KeyUsage = true, true, x509.KeyUsageCertSign
	if err := writeCertificate(directory, AuthorityFileName, authority, authority, authorityKey.Public(),
		authorityKey); err != nil {
		return err
	}
	nodeKey, err := generateKey(directory, NodeKeyFileName)
	if err != nil {
		return err
	}
	if err := issueNodeCertificate(directory, nodeTemplate, nodeKey.Public()); err != nil {
		return err
	}
	if err := writeTokenFile(directory, &tokenFile{}); err != nil {
		return err
	}
	token, err := AddToken(directory, Principal{Name: "admin", Role: RoleAdmin})
	if err != nil {
		return err
	}
	return writeFile(directory, AdminTokenFileName, []byte(token+"\n"), privateFileMode)
}

// RenewNodeCertificate replaces the node certificate in directory with one that also has the hosts
// of the current one. The key stays, so that distributing the renewal replaces a single file.
func RenewNodeCertificate(directory string, options NodeCertificateOptions) error {
	current, err := loadKeyPair(directory, NodeCertificateFileName, NodeKeyFileName)
	if err != nil {
		return err
	}
	hosts := current.Leaf.DNSNames
	for _, address := range current.Leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	options.Hosts = append(hosts, options.Hosts...)
	template, err := newNodeTemplate(options)
	if err != nil {
		return err
	}
	return issueNodeCertificate(directory, template, current.Leaf.PublicKey)
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             now.Add(-24 * time.Hour), // Tolerates clock skew.
		NotAfter:              now.Add(validity),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}

func newNodeTemplate(options NodeCertificateOptions) (*x509.Certificate, error) {
	if options.Validity <= 0 {
		return nil, fmt.Errorf("validity is %s; expected a positive duration", options.Validity)
	}
	template := newTemplate("qcommit node", options.Validity)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	isAdded := map[string]bool{}
	for _, host := range append([]string{nodeServerName, "localhost", "127.0.0.1", "::1"}, options.Hosts...) {
		switch address := net.ParseIP(host); {
		case isAdded[host]:
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, fmt.Errorf("host %q is invalid; expected a DNS name or an IP address without a port", host)
		}
		isAdded[host] = true
	}
	return template, nil
}

func issueNodeCertificate(directory string, template *x509.Certificate, publicKey crypto.PublicKey) error {
	authority, err := loadKeyPair(directory, AuthorityFileName, AuthorityKeyFileName)
	if err != nil {
		return err
	}
	return writeCertificate(directory, NodeCertificateFileName, template, authority.Leaf, publicKey,
		authority.PrivateKey)
}

func loadKeyPair(directory, certificateName, keyName string) (*tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateName), filepath.Join(directory, keyName))
	if err != nil {
		return nil, fmt.Errorf("load %s and %s from %s: %w", certificateName, keyName, directory, err)
	}
	return &pair, nil
}

func generateKey(directory, name string) (*ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, writeFile(directory, name, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}),
		privateFileMode)
}

func writeCertificate(
	directory, name string, template, issuer *x509.Certificate, publicKey crypto.PublicKey, issuerKey crypto.PrivateKey,
) error {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, issuerKey)
	if err != nil {
		return fmt.Errorf("create %s: %w", name, err)
	}
	return writeFile(directory, name, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}),
		publicFileMode)
}

// writeFile replaces a file atomically and durably. A replaced file keeps its mode and, where
// permitted, its owner, so that a node that runs as another user can still read it.
func writeFile(directory, name string, data []byte, mode os.FileMode) error {
	path := filepath.Join(directory, name)
	file, err := os.CreateTemp(directory, name+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if previous, err := os.Stat(path); err == nil {
		mode = previous.Mode()
		owner := previous.Sys().(*syscall.Stat_t)
		_ = file.Chown(int(owner.Uid), int(owner.Gid))
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	parent, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
