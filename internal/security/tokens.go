package security

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	jsonv2 "github.com/go-json-experiment/json"

	"github.com/qcommit/qcommit/internal/api/backend"
)

const (
	tokenFileVersion = 1
	// extendedTokenFileVersion is written only while a token has an expiry or RoleMetrics.
	extendedTokenFileVersion = 2
	// tokenPrefix lets secret scanners recognize a token.
	tokenPrefix = "qct_"
)

// tokenFile is the content of TokensFileName.
type tokenFile struct {
	Version int           `json:"version"`
	Tokens  []tokenRecord `json:"tokens"`
}

type tokenRecord struct {
	Principal
	// Digest is the hexadecimal SHA-256 of the token. A token has 130 random bits, so it needs
	// neither a salt nor a slow hash.
	Digest string `json:"sha256"`
}

// hashRights covers everything that decides which requests the token may make.
func (r *tokenRecord) hashRights() uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %q %d", r.Digest, r.Role, r.Prefix, r.ExpiryTime.Unix()))
	return binary.LittleEndian.Uint64(digest[:])
}

func hashToken(token string) string {
	digest := sha256.Sum256([]byte(token))
	return hex.EncodeToString(digest[:])
}

// parseTokenFile rejects unknown, repeated and empty fields. Each of these mistakes in "prefix" would grant every
// session, and in "expiry_time" an unlimited lifetime.
func parseTokenFile(data []byte) (*tokenFile, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	var file tokenFile
	if err := jsonv2.Unmarshal(data, &file, jsonv2.RejectUnknownMembers(true)); err != nil {
		return nil, err
	}
	var untyped struct {
		Tokens []map[string]any `json:"tokens"`
	}
	if err := jsonv2.Unmarshal(data, &untyped); err != nil {
		return nil, err
	}
	for index, fields := range untyped.Tokens {
		for name, value := range fields {
			if value == nil || value == "" {
				return nil, fmt.Errorf("token %q: field %q is empty; set a value or omit the field",
					file.Tokens[index].Name, name)
			}
		}
	}
	return &file, file.validate()
}

func (f *tokenFile) validate() error {
	if f.Version != tokenFileVersion && f.Version != extendedTokenFileVersion {
		return fmt.Errorf("version is %d; expected %d or %d", f.Version, tokenFileVersion, extendedTokenFileVersion)
	}
	names, digests := map[string]bool{}, map[string]bool{}
	for _, record := range f.Tokens {
		if err := record.validate(); err != nil {
			return fmt.Errorf("token %q: %w", record.Name, err)
		}
		if names[record.Name] || digests[record.Digest] {
			return fmt.Errorf("token %q already exists; names and digests are unique", record.Name)
		}
		names[record.Name], digests[record.Digest] = true, true
	}
	return nil
}

func (r *tokenRecord) validate() error {
	digest, err := hex.DecodeString(r.Digest)
	switch {
	case r.Name == "":
		return errors.New("name is empty")
	case r.Role.String() == "":
		return errors.New("role is missing")
	case (r.Role == RoleAdmin || r.Role == RoleMetrics) && r.Prefix != "":
		return fmt.Errorf("prefix is %q, but role %s cannot be limited to a prefix", r.Prefix, r.Role)
	case err != nil || len(digest) != sha256.Size || hex.EncodeToString(digest) != r.Digest:
		return errors.New("sha256 is not 64 lowercase hexadecimal digits")
	}
	if err := backend.ValidateList(r.Prefix, 0); err != nil {
		return errors.New(err.Message)
	}
	return nil
}

func readTokenFile(directory string) (*tokenFile, error) {
	path := filepath.Join(directory, TokensFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := parseTokenFile(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func writeTokenFile(directory string, file *tokenFile) error {
	file.Version = tokenFileVersion
	for _, record := range file.Tokens {
		if record.Role == RoleMetrics || !record.ExpiryTime.IsZero() {
			file.Version = extendedTokenFileVersion
		}
	}
	if err := file.validate(); err != nil {
		return err
	}
	data, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(directory, TokensFileName, append(data, '\n'), privateFileMode)
}

// updateTokenFile locks directory, so that concurrent commands do not lose an update.
func updateTokenFile(directory string, update func(*tokenFile) error) error {
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory, err)
	}
	file, err := readTokenFile(directory)
	if err != nil {
		return err
	}
	if err := update(file); err != nil {
		return err
	}
	return writeTokenFile(directory, file)
}

// AddToken generates a token for principal and stores its digest in directory.
func AddToken(directory string, principal Principal) (string, error) {
	if principal.Name == unrestrictedPrincipal.Name {
		return "", fmt.Errorf("token name %q is reserved for the requests of the cluster's nodes", principal.Name)
	}
	token := tokenPrefix + rand.Text()
	return token, updateTokenFile(directory, func(file *tokenFile) error {
		file.Tokens = append(file.Tokens, tokenRecord{Principal: principal, Digest: hashToken(token)})
		return nil
	})
}

// RevokeToken removes the token called name from directory.
func RevokeToken(directory, name string) error {
	return updateTokenFile(directory, func(file *tokenFile) error {
		index := slices.IndexFunc(file.Tokens, func(record tokenRecord) bool { return record.Name == name })
		if index < 0 {
			return fmt.Errorf("token %q does not exist in %s", name, filepath.Join(directory, TokensFileName))
		}
		file.Tokens = slices.Delete(file.Tokens, index, index+1)
		return nil
	})
}

// ListTokens returns the principals of the tokens in directory.
func ListTokens(directory string) ([]Principal, error) {
	file, err := readTokenFile(directory)
	if err != nil {
		return nil, err
	}
	principals := make([]Principal, len(file.Tokens))
	for index, record := range file.Tokens {
		principals[index] = record.Principal
	}
	return principals, nil
}
