package backend

import (
	"cmp"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A change of a prefix takes its session ID plus ChangeOverhead bytes of memory. MaxChangesSize bounds a response.
const (
	ChangeOverhead = 192
	MaxChangesSize = 4 << 20
)

// maxPrefixCursorSize is above the size of the cursor of the largest cluster.
const maxPrefixCursorSize = 256 << 10

// ValidateWatchPrefix checks the prefix, and the size of the cursor.
func ValidateWatchPrefix(request *pb.WatchPrefixRequest) *pb.Error {
	if len(request.Cursor) > maxPrefixCursorSize {
		return NewTooLargeError("cursor", len(request.Cursor), maxPrefixCursorSize, "bytes")
	}
	return ValidateList(request.Prefix, 0)
}

// ValidateListChanges checks the prefix and the position.
func ValidateListChanges(request *pb.ListChangesRequest) *pb.Error {
	return cmp.Or(ValidateList(request.Prefix, 0), ValidateChangePosition(request.Position))
}

// ValidateChangePosition checks the order of both pairs of numbers.
func ValidateChangePosition(position *pb.ChangePosition) *pb.Error {
	if position == nil || position.FirstHash > position.LastHash || position.NextVersion > position.NextDeleteVersion {
		return NewInvalidArgumentError(
			"position is {%v}; expected first_hash <= last_hash and next_version <= next_delete_version", position)
	}
	return nil
}
