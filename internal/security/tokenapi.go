package security

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	maxTokenNameSize                       = 256
	maxTokenPageSize                       = 1000
	minRetrySecretSize, maxRetrySecretSize = 22, 128
	maxTokenTTL                            = 36500 * 24 * time.Hour
)

var errNoSecurity = backend.NewInvalidArgumentError(
	"the node runs without --credentials-dir, so it checks no token; qcommit dev --secure starts a cluster that does")

// parseIssueRequest returns the principal that request describes.
func (c *Config) parseIssueRequest(request *pb.IssueTokenRequest) (*Principal, *pb.Error) {
	principal := &Principal{Name: request.Name, Prefix: request.Prefix}
	switch name := request.Name; {
	case name == "" || len(name) > maxTokenNameSize || !utf8.ValidString(name) ||
		strings.ContainsFunc(name, unicode.IsControl):
		return nil, backend.NewInvalidArgumentError(
			"name is %.300q; expected 1 to %d bytes of UTF-8 without control characters", name, maxTokenNameSize)
	case name == unrestrictedPrincipal.Name:
		return nil, backend.NewInvalidArgumentError("name %q is reserved for the requests of the cluster's nodes", name)
	case request.RetrySecret != "" &&
		(len(request.RetrySecret) < minRetrySecretSize || len(request.RetrySecret) > maxRetrySecretSize):
		return nil, backend.NewInvalidArgumentError("retry_secret has %d bytes; expected %d to %d",
			len(request.RetrySecret), minRetrySecretSize, maxRetrySecretSize)
	case request.TtlMs > uint64(maxTokenTTL.Milliseconds()):
		return nil, backend.NewInvalidArgumentError("ttl_ms is %d; the limit is %d",
			request.TtlMs, maxTokenTTL.Milliseconds())
	case request.TtlMs > 0:
		principal.ExpiryTime = c.GetTime().Add(time.Duration(request.TtlMs) * time.Millisecond)
	}
	if err := cmp.Or(principal.Role.UnmarshalText([]byte(request.Role)), principal.validateRights()); err != nil {
		return nil, backend.NewInvalidArgumentError("%v", err)
	}
	return principal, nil
}

// findFileName returns nil unless the node's file has a token with name that is not revoked.
func (c *Config) findFileName(table *tenanttable.Table, name string) *Principal {
	principal := c.tokens.Load().byName[name]
	if principal != nil && getRecord(table, &principal.digest) != revokedRecord {
		return principal
	}
	return nil
}

// IssueToken returns once every serving node accepts the token. The caller has authorized request.
func (c *Config) IssueToken(
	ctx context.Context, editor tenanttable.Editor, request *pb.IssueTokenRequest,
) (*pb.IssueTokenResponse, error) {
	if c == nil {
		return nil, errNoSecurity
	}
	principal, refusal := c.parseIssueRequest(request)
	if refusal != nil {
		return nil, refusal
	}
	retrySecret, random := cmp.Or(request.RetrySecret, c.GenerateSecret()), computeDigest(c.GenerateSecret())
	var record tokenRecord
	if err := editor.EditTable(ctx, tenanttable.OnDisks, func(table *tenanttable.Table) ([]tenanttable.Change, error) {
		record = encodeRecord(principal, 0, salt(random[:]))
		key := computeDigest(deriveSecret(retrySecret, request, record))
		changes := newTokenChanges(key, principal.Name, record, false)
		switch ownerKey, owner := findName(table, principal.Name); {
		case owner == "" && c.findFileName(table, principal.Name) == nil:
			return changes, nil
		case owner == "" || owner.isFromFile():
		case ownerKey == computeDigest(deriveSecret(retrySecret, request, owner)):
			record = owner // An earlier attempt has taken effect.
			return nil, nil
		case owner.isExpired(c.GetTime()):
			return append(changes, tenanttable.Change{Kind: tenanttable.KindToken, Key: string(ownerKey[:])}), nil
		}
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT,
			"token %q exists; revoke it first, or choose another name", principal.Name)
	}); err != nil {
		return nil, err
	}
	origin := tokenOrigin{uint32(c.GetOriginID()), c.Table.GetTable().GetVersion()}
	token := appendOrigin(deriveSecret(retrySecret, request, record), origin)
	return &pb.IssueTokenResponse{Token: token, ExpiryTime: getExpiryMicros(record.decode())}, nil
}

// deriveSecret gives all attempts of a call the same token. An attempt that arrives after the token's revocation has a
// new salt, so it cannot revive that token.
func deriveSecret(retrySecret string, request *pb.IssueTokenRequest, record tokenRecord) string {
	derivation := hmac.New(sha256.New, []byte(retrySecret))
	fmt.Fprintf(derivation, "%x %q %q %q %d",
		record.getSalt(), request.Name, request.Role, request.Prefix, request.TtlMs)
	return (tokenPrefix + base32.StdEncoding.EncodeToString(derivation.Sum(nil)))[:secretSize]
}

// RevokeToken returns once no node serves the token, and a restore would not revive it. A repetition for a token that
// is already revoked waits for the same. The caller has authorized request.
func (c *Config) RevokeToken(
	ctx context.Context, editor tenanttable.Editor, request *pb.RevokeTokenRequest,
) (*pb.RevokeTokenResponse, error) {
	if c == nil {
		return nil, errNoSecurity
	} else if request.Name == "" {
		return nil, backend.NewInvalidArgumentError("name is empty")
	}
	if request.DryRun {
		table, err := editor.ReadTable(ctx)
		if err != nil {
			return nil, err
		}
		changes, tokenID := c.listRevocationChanges(table, request.Name)
		return &pb.RevokeTokenResponse{Revoked: len(changes) > 0, TokenId: tokenID}, nil
	}
	response, expectedID := &pb.RevokeTokenResponse{}, request.TokenId
	err := editor.EditTable(ctx, tenanttable.InBucket, func(table *tenanttable.Table) ([]tenanttable.Change, error) {
		changes, tokenID := c.listRevocationChanges(table, request.Name)
		if expectedID = cmp.Or(expectedID, tokenID); tokenID != expectedID {
			return nil, nil
		}
		response.Revoked = response.Revoked || len(changes) > 0
		return changes, nil
	})
	return response, err
}

// listRevocationChanges covers the table's token with name, and that of the node's file, which may not be imported.
// tokenID identifies the issued one, so that it is the same on all nodes. The tokens of files all have one ID.
func (c *Config) listRevocationChanges(
	table *tenanttable.Table, name string,
) (changes []tenanttable.Change, tokenID string) {
	tokenID = "none"
	key, record := findName(table, name)
	if record.isFromFile() {
		changes = newTokenChanges(key, name, revokedRecord, true)
	} else if record != "" {
		changes = newTokenChanges(key, name, "", false)
		tokenID = strconv.FormatUint(binary.BigEndian.Uint64(key[:]), 16)
	}
	inFile := c.findFileName(table, name)
	if inFile == nil || inFile.digest == key {
		return changes, tokenID
	} else if imported := getRecord(table, &inFile.digest); imported != "" {
		// The table has the token under the name that it had in an earlier file.
		return append(changes, newTokenChanges(inFile.digest, imported.decode().Name, revokedRecord, true)...), tokenID
	}
	return append(changes, tenanttable.Change{
		Kind: tenanttable.KindToken, Key: string(inFile.digest[:]), Value: string(revokedRecord),
	}), tokenID
}

// ListTokens merges the table's tokens with those of the node's file. The caller has authorized request.
func (c *Config) ListTokens(
	ctx context.Context, editor tenanttable.Editor, request *pb.ListTokensRequest,
) (*pb.ListTokensResponse, error) {
	if c == nil {
		return nil, errNoSecurity
	} else if request.Limit > maxTokenPageSize {
		return nil, backend.NewInvalidArgumentError("limit is %d; the limit is %d", request.Limit, maxTokenPageSize)
	}
	table, err := editor.ReadTable(ctx)
	if err != nil {
		return nil, err
	}
	limit, file := int(cmp.Or(request.Limit, maxTokenPageSize)), c.tokens.Load()
	byName := map[string]*Principal{}
	for name := range table.ListValues(tenanttable.KindTokenName, request.Cursor+"\x00") {
		if _, record := findName(table, name); !record.isFromFile() || !file.exists {
			if byName[name] = tokenRecord(strings.Clone(string(record))).decode(); len(byName) > limit {
				break
			}
		}
	}
	for name := range file.byName {
		if principal := c.findFileName(table, name); principal != nil && name > request.Cursor {
			byName[name] = principal
		}
	}
	response := &pb.ListTokensResponse{}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if len(response.Tokens) == limit {
			response.Cursor = response.Tokens[limit-1].Name
			break
		}
		principal := byName[name]
		response.Tokens = append(response.Tokens, &pb.TokenSummary{
			Name: principal.Name, Role: principal.Role.String(), Prefix: principal.Prefix,
			ExpiryTime: getExpiryMicros(principal),
		})
	}
	return response, nil
}
