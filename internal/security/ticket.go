package security

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A watch ticket lets a browser, which cannot send a header with an EventSource, watch one session for a short time:
//
//	qcw1.<digest of the issuing token>.<expiry in Unix milliseconds>.<HMAC-SHA-256 of these and the session ID>
//
// No node stores it. The HMAC key is the node's private key and not the token's digest, because whoever can read
// the token file must not gain access by that.

// IssueWatchTicket returns a ticket with the read access of principal, which comes from Authenticate, to sessionID.
// A nil Config needs no ticket and returns an empty one.
func (c *Config) IssueWatchTicket(principal *Principal, sessionID string, expiryTime time.Time) (string, error) {
	if c == nil {
		return "", nil
	}
	return c.formatTicket(principal.tokenDigest, expiryTime.UnixMilli(), sessionID)
}

func (c *Config) formatTicket(tokenDigest string, expiryMs int64, sessionID string) (string, error) {
	key, err := x509.MarshalPKCS8PrivateKey(c.certificate.Load().PrivateKey)
	if err != nil {
		return "", fmt.Errorf("encode %s: %w", NodeKeyFileName, err)
	}
	claims := fmt.Sprintf("qcw1.%s.%d.", tokenDigest, expiryMs)
	signature := hmac.New(sha256.New, key)
	signature.Write([]byte(claims + sessionID))
	return fmt.Sprintf("%s%x", claims, signature.Sum(nil)), nil
}

func parseTicket(ticket string) (tokenDigest string, expiryMs int64) {
	var fields [4]string
	copy(fields[:], strings.SplitN(ticket, ".", len(fields)))
	expiryMs, _ = strconv.ParseInt(fields[2], 10, 64)
	return fields[1], expiryMs
}

// GetTicketExpiry returns the end of a ticket that AuthenticateWatchTicket has accepted.
func GetTicketExpiry(ticket string) time.Time {
	_, expiryMs := parseTicket(ticket)
	return time.UnixMilli(expiryMs)
}

// AuthenticateWatchTicket returns the current principal of the token that issued ticket for sessionID.
// The caller must use it only to read that session.
func (c *Config) AuthenticateWatchTicket(ticket, sessionID string) (*Principal, *pb.Error) {
	if c == nil {
		return unrestrictedPrincipal, nil
	}
	tokenDigest, expiryMs := parseTicket(ticket) // A malformed field fails the comparison.
	expected, err := c.formatTicket(tokenDigest, expiryMs, sessionID)
	if err != nil || !hmac.Equal([]byte(ticket), []byte(expected)) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
			"the ticket is malformed, or was issued for another session_id or with another %s", NodeKeyFileName)
	}
	if expiryTime := time.UnixMilli(expiryMs); time.Now().After(expiryTime) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
			"the ticket expired at %s", expiryTime.UTC().Format(time.RFC3339))
	}
	return c.Authenticate(Credential{tokenDigest: tokenDigest})
}
