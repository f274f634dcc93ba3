package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Config is a node's credentials. A nil *Config means no security: its methods return nil TLS
// configurations and authenticate every caller as admin. It is safe for concurrent use.
type Config struct {
	directory   string
	authorities *x509.CertPool
	certificate atomic.Pointer[tls.Certificate]
	// principals is keyed by token digest.
	principals atomic.Pointer[map[string]*Principal]
	// tokenSetDigest identifies principals, and reloadError holds the result of the last Reload.
	tokenSetDigest atomic.Uint64
	reloadError    atomic.Pointer[error]
	// fileVersion identifies the files at the last reload. Only Load and Watch use it.
	fileVersion string
	// lastCheck is nil unless Watch runs.
	lastCheck atomic.Pointer[fileCheck]
}

// Load reads the credentials in directory.
func Load(directory string) (*Config, error) {
	path := filepath.Join(directory, AuthorityFileName)
	authorities, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	config := &Config{directory: directory, authorities: x509.NewCertPool()}
	if !config.authorities.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	config.fileVersion = config.getFileVersion()
	if err := config.Reload(); err != nil {
		return nil, err
	}
	return config, nil
}

// Reload reads the tokens and the node certificate again. Whichever is invalid keeps its previous value.
func (c *Config) Reload() error {
	err := errors.Join(c.reloadTokens(), c.reloadCertificate())
	c.reloadError.Store(&err)
	return err
}

// State describes the credentials that are in effect. It holds no secret.
type State struct {
	// TokenSetDigest depends on the tokens and their rights, but not on their order or the file's layout.
	TokenSetDigest uint64
	TokenCount     int
	// ReloadError is empty unless the node keeps previous values because a file is invalid.
	ReloadError string
}

// GetState returns the zero State for a nil Config.
func (c *Config) GetState() State {
	if c == nil {
		return State{}
	}
	state := State{TokenSetDigest: c.tokenSetDigest.Load(), TokenCount: len(*c.principals.Load())}
	if err := *c.reloadError.Load(); err != nil {
		// The error can quote a value of any length from the file.
		state.ReloadError = strings.ToValidUTF8(fmt.Sprintf("%.300s", err), "?")
	}
	return state
}

func (c *Config) reloadTokens() error {
	file, err := readTokenFile(c.directory)
	if err != nil {
		return err
	}
	principals := make(map[string]*Principal, len(file.Tokens))
	var setDigest uint64
	for _, record := range file.Tokens {
		setDigest += record.hashRights()
		record.tokenDigest = record.Digest
		if record.Name == unrestrictedPrincipal.Name {
			// AddToken refuses this name, but a file that has it must not lock out its other tokens.
			record.Name = "token:" + record.Name
		}
		principals[record.Digest] = &record.Principal
	}
	c.principals.Store(&principals)
	c.tokenSetDigest.Store(setDigest)
	return nil
}

func (c *Config) reloadCertificate() error {
	pair, err := loadKeyPair(c.directory, NodeCertificateFileName, NodeKeyFileName)
	if err != nil {
		return err
	}
	intermediates := x509.NewCertPool()
	for _, encoded := range pair.Certificate[1:] {
		if certificate, err := x509.ParseCertificate(encoded); err == nil {
			intermediates.AddCert(certificate)
		}
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if _, err := pair.Leaf.Verify(x509.VerifyOptions{
			DNSName: nodeServerName, Roots: c.authorities, Intermediates: intermediates,
			KeyUsages: []x509.ExtKeyUsage{usage},
		}); err != nil {
			return fmt.Errorf("verify %s against %s: %w", filepath.Join(c.directory, NodeCertificateFileName),
				AuthorityFileName, err)
		}
	}
	if err := verifyNodeName(pair.Leaf); err != nil {
		return fmt.Errorf("verify %s: %w", filepath.Join(c.directory, NodeCertificateFileName), err)
	}
	c.certificate.Store(pair)
	return nil
}

// GetCertificateExpiry returns the end of the node certificate's validity. c must not be nil.
func (c *Config) GetCertificateExpiry() time.Time {
	return c.certificate.Load().Leaf.NotAfter
}

// NewHTTPServerTLS returns the configuration of the HTTP port, which requests no client certificate.
func (c *Config) NewHTTPServerTLS() *tls.Config {
	return c.newServerTLS(tls.NoClientCert)
}

// NewGRPCServerTLS returns the configuration for gRPC clients, whose certificate is optional.
func (c *Config) NewGRPCServerTLS() *tls.Config {
	return c.newServerTLS(tls.VerifyClientCertIfGiven)
}

// NewPeerServerTLS returns the configuration that accepts only nodes of the same authority.
func (c *Config) NewPeerServerTLS() *tls.Config {
	config := c.newServerTLS(tls.RequireAndVerifyClientCert)
	if config != nil {
		config.MinVersion = tls.VersionTLS13
		config.VerifyConnection = func(state tls.ConnectionState) error { return verifyNode(&state) }
	}
	return config
}

func (c *Config) newServerTLS(clientAuth tls.ClientAuthType) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		ClientAuth:     clientAuth,
		ClientCAs:      c.authorities,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
	}
}

// NewPeerClientTLS returns the configuration with which a node connects to another, as a peer or as a
// gRPC client with admin rights.
func (c *Config) NewPeerClientTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    c.authorities,
		ServerName: nodeServerName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.certificate.Load(), nil
		},
		VerifyConnection: func(state tls.ConnectionState) error { return verifyNode(&state) },
	}
}

// verifyNode checks that a connection's verified certificate is a node's.
func verifyNode(state *tls.ConnectionState) error {
	if state == nil || len(state.VerifiedChains) == 0 {
		return errors.New("the peer presented no verified certificate")
	}
	return verifyNodeName(state.VerifiedChains[0][0])
}

// verifyNodeName requires nodeServerName literally. Host name verification would also accept a wildcard.
func verifyNodeName(certificate *x509.Certificate) error {
	for _, name := range certificate.DNSNames {
		if strings.EqualFold(name, nodeServerName) {
			return nil
		}
	}
	return fmt.Errorf("the certificate has the DNS names %q; expected %s, without a wildcard",
		certificate.DNSNames, nodeServerName)
}

// Credential is what a caller presented. It holds no secret.
type Credential struct {
	isNode      bool
	tokenDigest string
}

// IsNode reports whether the caller presented a node's certificate and no token.
func (c Credential) IsNode() bool { return c.isNode }

// ParseCredential takes the value of the Authorization header and the TLS state; either may be empty.
// A token takes precedence over a certificate.
func ParseCredential(authorization string, state *tls.ConnectionState) Credential {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return Credential{tokenDigest: hashToken(strings.TrimSpace(token))}
	}
	return Credential{isNode: authorization == "" && verifyNode(state) == nil}
}

// Authenticate returns the current principal of credential. It costs one map lookup, so a stream
// repeats it for each batch and notices a revocation or an expiry.
func (c *Config) Authenticate(credential Credential) (*Principal, *pb.Error) {
	if c == nil || credential.isNode {
		return unrestrictedPrincipal, nil
	}
	if credential.tokenDigest == "" {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
			`the request has no token; expected the header "Authorization: Bearer <token>"`)
	}
	c.waitForCurrentCheck()
	principal := (*c.principals.Load())[credential.tokenDigest]
	if principal == nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the token is unknown or revoked")
	}
	if !principal.ExpiryTime.IsZero() && time.Now().After(principal.ExpiryTime) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
			"token %q expired at %s", principal.Name, principal.ExpiryTime.Format(time.RFC3339))
	}
	return principal, nil
}

// Reauthenticate returns the current rights of a principal from Authenticate, if its token is still valid.
func (c *Config) Reauthenticate(principal *Principal) (*Principal, *pb.Error) {
	return c.Authenticate(Credential{isNode: principal == unrestrictedPrincipal, tokenDigest: principal.tokenDigest})
}

// GetNextTokenExpirySeconds returns the earliest future expiry as a Unix time, or +Inf. c must not be nil.
func (c *Config) GetNextTokenExpirySeconds() float64 {
	nextExpiry, now := math.Inf(1), time.Now()
	for _, principal := range *c.principals.Load() {
		if principal.ExpiryTime.After(now) {
			nextExpiry = min(nextExpiry, float64(principal.ExpiryTime.Unix()))
		}
	}
	return nextExpiry
}

// IsLoopback reports whether address, with or without a port, is "localhost" or a loopback IP address.
// It resolves no names.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
