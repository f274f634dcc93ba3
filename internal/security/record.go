package security

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"time"
	"unsafe"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
)

// The table has these keys for a token. Revoking an issued token removes them, because no later table can have its
// digest again. Revoking that of a file leaves revokedRecord, because the file still has it.
//
//	tenanttable.KindToken      digest: tokenRecord
//	tenanttable.KindTokenName  name: digest
//	kindFileToken              digest: "1", only for a token that was imported from a file
const kindFileToken tenanttable.Kind = 'f'

// tokenRecord is empty for an unknown token. Otherwise it is revokedRecord, or has this layout:
//
//	role, plus fromFileFlag (1) | expiry in Unix microseconds, or 0 (8, little-endian) | salt (16) |
//	name (field) | prefix
type tokenRecord string

const revokedRecord tokenRecord = tenanttable.RevokedToken

const (
	fromFileFlag     = 0x80
	saltOffset       = 9
	recordHeaderSize = 25
)

// salt is the part of an issued token's secret that its issuer does not choose. It is zero for a token of a file.
type salt [recordHeaderSize - saltOffset]byte

func (r tokenRecord) getSalt() salt { return salt([]byte(r[saltOffset:recordHeaderSize])) }

func encodeRecord(principal *Principal, flags byte, random salt) tokenRecord {
	data := binary.LittleEndian.AppendUint64([]byte{byte(principal.Role) | flags}, uint64(getExpiryMicros(principal)))
	data = append(binary.AppendUvarint(append(data, random[:]...), uint64(len(principal.Name))), principal.Name...)
	return tokenRecord(append(data, principal.Prefix...))
}

func getExpiryMicros(principal *Principal) int64 {
	if principal.ExpiryTime.IsZero() {
		return 0
	}
	// A file can have the Unix epoch as an expiry, which must not mean "never".
	return max(1, principal.ExpiryTime.UnixMicro())
}

func getRecord(table *tenanttable.Table, key *digest) tokenRecord {
	return tokenRecord(table.GetValue(tenanttable.KindToken, unsafe.String(&key[0], len(key))))
}

// findName returns an empty record if no token has name.
func findName(table *tenanttable.Table, name string) (key digest, _ tokenRecord) {
	if copy(key[:], table.GetValue(tenanttable.KindTokenName, name)) == 0 {
		return key, ""
	}
	return key, getRecord(table, &key)
}

func (r tokenRecord) isFromFile() bool { return r != "" && r[0]&fromFileFlag != 0 }

// getExpiryTime returns the zero time for a record without one.
func (r tokenRecord) getExpiryTime() time.Time {
	if len(r) >= recordHeaderSize {
		if micros := binary.LittleEndian.Uint64([]byte(r[1:saltOffset])); micros != 0 {
			return time.UnixMicro(int64(micros)).UTC()
		}
	}
	return time.Time{}
}

func (r tokenRecord) isExpired(now time.Time) bool {
	expiryTime := r.getExpiryTime()
	return !expiryTime.IsZero() && now.After(expiryTime)
}

// decode returns a principal that aliases r, which is neither empty nor revokedRecord.
func (r tokenRecord) decode() *Principal {
	name, prefix, _ := tenanttable.CutField(string(r[recordHeaderSize:]))
	return &Principal{
		Name: name, Role: Role(r[0] &^ fromFileFlag), Prefix: prefix, ExpiryTime: r.getExpiryTime(), record: r,
	}
}

// newTokenChanges adds the keys of a token, or removes them if record is empty or revokedRecord.
func newTokenChanges(key digest, name string, record tokenRecord, isFromFile bool) []tenanttable.Change {
	changes := []tenanttable.Change{
		{Kind: tenanttable.KindToken, Key: string(key[:]), Value: string(record)},
		{Kind: tenanttable.KindTokenName, Key: name},
		{Kind: kindFileToken, Key: string(key[:])},
	}
	if record != "" && record != revokedRecord {
		changes[1].Value, changes[2].Value = string(key[:]), "1"
	}
	if !isFromFile {
		return changes[:2]
	}
	return changes
}

// tokenOrigin tells a node that does not know a token whether it has missed the token's issue. It grants nothing. In a
// token it follows the secret and a period, as hexadecimal digits:
//
//	low half of the cluster's origin ID (8) | table version (any number) | low half of their CRC-32 (4)
type tokenOrigin struct {
	originID uint32
	version  uint64
}

const (
	// secretSize is that of tokenPrefix and 26 digits of base 32.
	secretSize         = 30
	originClusterSize  = 8
	originChecksumSize = 4
)

func appendOrigin(secret string, origin tokenOrigin) string {
	text := fmt.Sprintf("%08x%x", origin.originID, origin.version)
	return fmt.Sprintf("%s.%s%04x", secret, text, computeOriginChecksum(text))
}

func computeOriginChecksum(text string) uint64 {
	return uint64(uint16(crc32.ChecksumIEEE(unsafe.Slice(unsafe.StringData(text), len(text)))))
}

// cutOrigin returns all of a token without a valid origin as its secret.
func cutOrigin(token string) (secret string, _ tokenOrigin) {
	if len(token) <= secretSize+1+originClusterSize+originChecksumSize || token[secretSize] != '.' ||
		token[:len(tokenPrefix)] != tokenPrefix {
		return token, tokenOrigin{}
	}
	text := token[secretSize+1 : len(token)-originChecksumSize]
	checksum, checksumError := strconv.ParseUint(token[len(token)-originChecksumSize:], 16, 16)
	originID, clusterError := strconv.ParseUint(text[:originClusterSize], 16, 32)
	version, versionError := strconv.ParseUint(text[originClusterSize:], 16, 64)
	if checksumError != nil || clusterError != nil || versionError != nil || checksum != computeOriginChecksum(text) {
		return token, tokenOrigin{}
	}
	return token[:secretSize], tokenOrigin{uint32(originID), version}
}
