package security

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"strings"
	"time"
	"unsafe"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// digest is the SHA-256 of a token's secret. That has 130 random bits, so it needs neither a salt nor a slow hash.
type digest [sha256.Size]byte

func computeDigest(secret string) digest {
	return sha256.Sum256(unsafe.Slice(unsafe.StringData(secret), len(secret)))
}

var errUnknownToken = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the token is unknown or revoked")

// Credential is what a caller presented. It holds no secret.
type Credential struct {
	isNode, hasToken bool
	digest           digest
	// origin is the zero value unless the token API has issued the token.
	origin tokenOrigin
}

// NodeCredential is that of a caller with a node's certificate and no token.
var NodeCredential = Credential{isNode: true}

// IsNode reports whether c is NodeCredential.
func (c Credential) IsNode() bool { return c.isNode }

// ParseCredential takes the value of the Authorization header and the TLS state; either may be empty.
// A token takes precedence over a certificate.
func ParseCredential(authorization string, state *tls.ConnectionState) Credential {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return ParseToken(token)
	}
	return Credential{isNode: authorization == "" && verifyNode(state) == nil}
}

// ParseToken does not retain token.
func ParseToken(token string) Credential {
	secret, origin := cutOrigin(strings.TrimSpace(token))
	return Credential{hasToken: true, digest: computeDigest(secret), origin: origin}
}

// Authenticate returns the current principal of credential. It does not check whether the node's table is stale,
// because status and recovery must work then. The request pipeline does.
func (c *Config) Authenticate(credential Credential) (*Principal, *pb.Error) {
	if c == nil || credential.isNode {
		return unrestrictedPrincipal, nil
	}
	if !credential.hasToken {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
			`the request has no token; expected the header "Authorization: Bearer <token>"`)
	}
	isStale, table := c.Table.IsStale(), c.Table.GetTable()
	principal, err := c.findPrincipal(table, &credential.digest, nil)
	if err != errUnknownToken {
		return principal, err
	}
	origin, originID := credential.origin, c.GetOriginID()
	if isStale || origin.version > table.GetVersion() && (originID == 0 || origin.originID == uint32(originID)) {
		return nil, tenanttable.ErrStale // A client takes UNAUTHENTICATED as final.
	}
	return nil, err
}

// Reauthenticate returns the current rights of a principal of this package, if its token is still valid. It costs one
// lookup and no allocation, so a stream repeats it for each batch and notices a revocation or an expiry.
func (c *Config) Reauthenticate(principal *Principal) (*Principal, *pb.Error) {
	if c == nil || principal == unrestrictedPrincipal {
		return principal, nil
	}
	table := c.Table.GetTable()
	if !principal.isForwarded {
		return c.findPrincipal(table, &principal.digest, principal)
	}
	// The forwarding node has authorized the request. It may have the token in its file, or have a newer table.
	record := getRecord(table, &principal.digest)
	if record == revokedRecord ||
		record == "" && principal.tableVersion != 0 && principal.tableVersion <= table.GetVersion() {
		return nil, errUnknownToken
	}
	return principal, nil
}

// findPrincipal returns previous, which may be nil, if the token's record in table has not changed.
func (c *Config) findPrincipal(table *tenanttable.Table, key *digest, previous *Principal) (*Principal, *pb.Error) {
	record, file := getRecord(table, key), c.tokens.Load()
	principal := file.principals[*key]
	switch {
	case record == revokedRecord:
		return nil, errUnknownToken
	case principal != nil:
	case record == "" || record.isFromFile() && file.exists:
		return nil, errUnknownToken
	case previous != nil && previous.record == record:
		principal = previous
	default:
		principal = tokenRecord(strings.Clone(string(record))).decode()
		principal.digest, principal.tableVersion = *key, table.GetVersion()
	}
	if !principal.ExpiryTime.IsZero() && c.GetTime().After(principal.ExpiryTime) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
			"token %q expired at %s", principal.Name, principal.ExpiryTime.Format(time.RFC3339))
	}
	return principal, nil
}

// GetReference returns the Request.token_reference of a request that is forwarded for p, or nil for a node. A node that
// has missed a revocation still accepts the token, so the leader, which cannot have missed it, checks again.
func (p *Principal) GetReference() []byte {
	if p == unrestrictedPrincipal {
		return nil
	}
	return binary.AppendUvarint(append(make([]byte, 0, sha256.Size+binary.MaxVarintLen64), p.digest[:]...),
		p.tableVersion)
}

// AuthenticateReference returns a principal with the rights of a node, which last while the token of reference is not
// revoked. reference must come from a node.
func (c *Config) AuthenticateReference(reference []byte) (*Principal, *pb.Error) {
	if c == nil {
		return unrestrictedPrincipal, nil
	}
	principal := &Principal{Name: unrestrictedPrincipal.Name, Role: RoleAdmin, isForwarded: true}
	principal.tableVersion, _ = binary.Uvarint(reference[copy(principal.digest[:], reference):])
	return c.Reauthenticate(principal)
}

// RevocationVersion changes whenever a token may have lost rights, other than by its expiry.
type RevocationVersion struct{ tableVersion, fileDigest uint64 }

// GetRevocationVersion requires that c is not nil.
func (c *Config) GetRevocationVersion() RevocationVersion {
	return RevocationVersion{c.Table.GetTable().GetRevocationVersion(), c.tokens.Load().digest}
}

// IsNode reports whether p has no token.
func (p *Principal) IsNode() bool { return p == unrestrictedPrincipal }

// GetHash returns a value that identifies the token of p, or 0 for a node.
func (p *Principal) GetHash() uint64 { return binary.LittleEndian.Uint64(p.digest[:]) }

// IsIssued reports whether the token API has issued the token of p. Such tokens are too many for a metric each.
func (p *Principal) IsIssued() bool { return p.record != "" && !p.record.isFromFile() }

// IsIssuedName is Principal.IsIssued for the name in a forwarded request. It is also true for an unknown name, which
// may be that of a token that was revoked meanwhile.
func (c *Config) IsIssuedName(name string) bool {
	if c == nil || name == unrestrictedPrincipal.Name || c.tokens.Load().byName[name] != nil {
		return false
	}
	_, record := findName(c.Table.GetTable(), name)
	return !record.isFromFile()
}
