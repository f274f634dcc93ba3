package prefixdelete

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
)

const operationIDFormat = "d1-%016x-%d-%016x"

// cursor is the whole state of an operation, so any node can continue it. Its text form is the operation ID,
// a period, and afterID in URL-safe base64.
type cursor struct {
	prefixHash uint64
	// startTime is in Unix microseconds. Sessions that were created later are not part of the operation.
	startTime int64
	// nonce distinguishes operations with equal start times.
	nonce uint64
	// afterID is the last session ID that is finished.
	afterID string
}

func (c cursor) formatOperationID() string {
	return fmt.Sprintf(operationIDFormat, c.prefixHash, c.startTime, c.nonce)
}

func (c cursor) formatText() string {
	return c.formatOperationID() + "." + base64.RawURLEncoding.EncodeToString([]byte(c.afterID))
}

func parseCursor(text, prefix string) (cursor, error) {
	var c cursor
	operationID, encodedID, _ := strings.Cut(text, ".")
	// After either error, the comparison with the formatted cursor fails.
	_, _ = fmt.Sscanf(operationID, operationIDFormat, &c.prefixHash, &c.startTime, &c.nonce)
	afterID, _ := base64.RawURLEncoding.DecodeString(encodedID)
	c.afterID = string(afterID)
	if c.formatText() != text || c.prefixHash != backend.HashSessionID(prefix) {
		return c, backend.NewInvalidArgumentError("cursor is %.100q; expected one that delete_prefix has returned "+
			"for the prefix %q", text, prefix)
	}
	return c, nil
}
