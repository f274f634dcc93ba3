package backend

import (
	"unicode"
	"unicode/utf8"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// DefaultListLimit applies to a list request whose limit is 0.
	DefaultListLimit = 1000
	// maxDeleteCursorSize covers a session ID and the version bounds of 49,000 partitions, in base64.
	maxDeleteCursorSize = 1 << 20
)

// ValidateSessionID checks that id is 1 to MaxSessionIDSize bytes of UTF-8 without control characters.
func ValidateSessionID(id string) *pb.Error {
	if id == "" {
		return NewInvalidArgumentError("session_id is missing or empty; expected 1 to %d bytes", MaxSessionIDSize)
	}
	return validateIdentifier("session_id", id, MaxSessionIDSize)
}

// validateIdentifier checks that value is at most sizeLimit bytes of UTF-8 without control characters.
func validateIdentifier(field, value string, sizeLimit int) *pb.Error {
	if len(value) > sizeLimit {
		return NewTooLargeError(field, len(value), sizeLimit, "bytes")
	}
	for offset, character := range value {
		if character >= ' ' && character <= '~' {
			continue
		}
		if _, size := utf8.DecodeRuneInString(value[offset:]); character == utf8.RuneError && size == 1 {
			return NewInvalidArgumentError("%s %.100q has invalid UTF-8 at byte %d", field, value, offset)
		}
		if unicode.IsControl(character) {
			return NewInvalidArgumentError("%s %.100q has the control character %U at byte %d",
				field, value, character, offset)
		}
	}
	return nil
}

// ValidateRead checks the session ID and the combination of options.
func ValidateRead(request *pb.ReadRequest) *pb.Error {
	if err := ValidateSessionID(request.SessionId); err != nil {
		return err
	}
	switch {
	case request.FromIndex != nil && request.LastCount != nil:
		return NewInvalidArgumentError("from_index (%d) and last_count (%d) are mutually exclusive",
			*request.FromIndex, *request.LastCount)
	case request.WaitMs > MaxWaitMilliseconds:
		return NewInvalidArgumentError("wait_ms is %d; the limit is %d", request.WaitMs, MaxWaitMilliseconds)
	case request.WaitMs > 0 && request.AfterVersion == nil:
		return NewInvalidArgumentError("wait_ms is %d but after_version is missing; a long poll requires both",
			request.WaitMs)
	}
	return nil
}

// ValidateList checks the prefix and the limit of a list request.
func ValidateList(prefix string, limit uint32) *pb.Error {
	if limit > MaxListLimit {
		return NewInvalidArgumentError("limit is %d; the limit is %d", limit, MaxListLimit)
	}
	return validateIdentifier("prefix", prefix, MaxSessionIDSize)
}

// ValidateDeletePrefix checks the prefix, and the size of the cursor.
func ValidateDeletePrefix(request *pb.DeletePrefixRequest) *pb.Error {
	if request.Prefix == "" {
		return NewInvalidArgumentError("prefix is missing or empty, which would select every session")
	}
	if len(request.Cursor) > maxDeleteCursorSize {
		return NewTooLargeError("cursor", len(request.Cursor), maxDeleteCursorSize, "bytes")
	}
	return validateIdentifier("prefix", request.Prefix, MaxSessionIDSize)
}

// ValidateListPartition checks the prefix, the order, the lower bound and the limit.
func ValidateListPartition(request *pb.ListPartitionRequest) *pb.Error {
	if err := ValidateList(request.Prefix, request.Limit); err != nil {
		return err
	}
	if request.Order != pb.ListOrder_LIST_ORDER_UNSPECIFIED {
		return ValidateCursor(request.Order, request.AfterSessionId)
	}
	if isRecentCursor(request.AfterSessionId, request.Prefix) {
		return newCursorError(request.AfterSessionId)
	}
	return validateIdentifier("after_session_id", request.AfterSessionId, MaxSessionIDSize)
}

// ValidateMessages checks the count and the total size of a commit's messages.
func ValidateMessages(messages [][]byte) *pb.Error {
	if len(messages) > MaxMessageCount {
		return NewMessageCountError(len(messages))
	}
	size := 0
	for _, message := range messages {
		size += len(message)
	}
	if size > MaxCommitSize {
		return NewTooLargeError("messages", size, MaxCommitSize, "bytes")
	}
	return nil
}

// ValidateMetadataSize does not check the content of metadata.
func ValidateMetadataSize(metadata []byte) *pb.Error {
	if len(metadata) > MaxMetadataSize {
		return NewTooLargeError("metadata", len(metadata), MaxMetadataSize, "bytes")
	}
	return nil
}
