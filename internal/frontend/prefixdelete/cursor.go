package prefixdelete

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
)

const operationIDFormat = "d1-%016x-%016x"

// cursor is the whole state of an operation, so any node can continue it. Its text form is the operation ID,
// start and afterID, separated by periods. The last two are in URL-safe base64.
type cursor struct {
	prefixHash uint64
	// nonce distinguishes the operations on one prefix.
	nonce uint64
	// start has the versions at the operation's start. Sessions that were created later are not part of it.
	start backend.VersionBounds
	// clusterID is that of the cluster that assigned the versions of start, or 0 in a cursor of release 0.3.0. It is
	// encoded as a second bound for the last hash, which nodes of that release preserve and never use.
	clusterID uint64
	// afterID is the last session ID that is finished.
	afterID string
}

func (c cursor) formatOperationID() string {
	return fmt.Sprintf(operationIDFormat, c.prefixHash, c.nonce)
}

func (c cursor) formatText() string {
	bounds := slices.Clip(c.start)
	if c.clusterID != 0 {
		bounds = append(bounds, backend.VersionBound{LastHash: math.MaxUint64, NextVersion: c.clusterID})
	}
	start, _ := binary.Append(nil, binary.BigEndian, bounds) // It fails only for a type without a fixed size.
	encodeText := base64.RawURLEncoding.EncodeToString
	return c.formatOperationID() + "." + encodeText(start) + "." + encodeText([]byte(c.afterID))
}

func parseCursor(text, prefix string, clusterID uint64) (cursor, error) {
	var fields [3]string
	copy(fields[:], strings.SplitN(text, ".", len(fields)))
	// After any of the ignored errors, the comparison with the formatted cursor fails.
	start, _ := base64.RawURLEncoding.DecodeString(fields[1])
	afterID, _ := base64.RawURLEncoding.DecodeString(fields[2])
	boundCount := len(start) / binary.Size(backend.VersionBound{})
	c := cursor{start: make(backend.VersionBounds, boundCount), afterID: string(afterID)}
	_, _ = binary.Decode(start, binary.BigEndian, c.start)
	_, _ = fmt.Sscanf(fields[0], operationIDFormat, &c.prefixHash, &c.nonce)
	if c.formatText() != text || c.prefixHash != uint64(keyspace.HashSessionID(prefix)) {
		return c, backend.NewInvalidArgumentError("cursor is %.100q; expected one that delete_prefix has returned "+
			"for the prefix %q", text, prefix)
	}
	if boundCount >= 2 && c.start[boundCount-2].LastHash == math.MaxUint64 {
		c.start, c.clusterID = c.start[:boundCount-1], c.start[boundCount-1].NextVersion
	}
	if c.clusterID != 0 && c.clusterID != clusterID {
		return c, backend.NewInvalidArgumentError("cursor belongs to cluster %016x, but this is cluster %016x; "+
			"after a restore, start a new operation without a cursor", c.clusterID, clusterID)
	}
	return c, nil
}
