package backend

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// sortPrefixSize is the number of hexadecimal digits in SessionSummary.sort_prefix.
const sortPrefixSize = 16

const (
	// RecentCursorMarker precedes the sort key in the cursor of a list by recency. No session ID contains it, so a list
	// by ID refuses that cursor.
	RecentCursorMarker = "\x01"
	// legacyRecentCursorPrefix starts the sort keys of the years 1970 to 2112, which release 0.3.0 returns as cursors.
	legacyRecentCursorPrefix = "7ff"
)

// RecentKey is a position in the order by recency.
type RecentKey struct {
	UpdateTime int64
	SessionID  string
}

// Compare orders keys as their sort keys are ordered.
func (k RecentKey) Compare(other RecentKey) int {
	if k.UpdateTime != other.UpdateTime {
		return cmp.Compare(other.UpdateTime, k.UpdateTime)
	}
	return strings.Compare(k.SessionID, other.SessionID)
}

// FormatSortPrefix returns text that ascends as the update time descends, so that clients merge every order alike.
func (k RecentKey) FormatSortPrefix() string {
	return fmt.Sprintf("%0*x", sortPrefixSize, math.MaxInt64-k.UpdateTime)
}

// ParseRecentCursor decodes a sort key. The empty one precedes every session.
func ParseRecentCursor(cursor string) (RecentKey, *pb.Error) {
	if cursor == "" {
		return RecentKey{UpdateTime: math.MaxInt64}, nil
	}
	prefixSize := min(len(cursor), sortPrefixSize)
	complement, err := strconv.ParseUint(cursor[:prefixSize], 16, 63)
	if err != nil || ValidateSessionID(cursor[prefixSize:]) != nil {
		return RecentKey{}, newCursorError(cursor)
	}
	return RecentKey{math.MaxInt64 - int64(complement), cursor[prefixSize:]}, nil
}

// ValidateCursor checks order, and that cursor is empty or one of its sort keys.
func ValidateCursor(order pb.ListOrder, cursor string) *pb.Error {
	switch {
	case order == pb.ListOrder_LIST_ORDER_RECENT:
		_, err := ParseRecentCursor(cursor)
		return err
	case order != pb.ListOrder_LIST_ORDER_UNSPECIFIED:
		return NewInvalidArgumentError("order is %d; expected a ListOrder", order)
	case cursor != "" && ValidateSessionID(cursor) != nil:
		return newCursorError(cursor)
	}
	return nil
}

// ParseListCursor checks order, and returns the sort key in the cursor of a ListRequest.
func ParseListCursor(order pb.ListOrder, cursor string) (string, *pb.Error) {
	if order != pb.ListOrder_LIST_ORDER_RECENT || cursor == "" {
		return cursor, ValidateCursor(order, cursor)
	}
	sortKey, hasMarker := strings.CutPrefix(cursor, RecentCursorMarker)
	if sortKey == "" || !hasMarker && !strings.HasPrefix(cursor, legacyRecentCursorPrefix) {
		return "", newCursorError(cursor)
	}
	return sortKey, ValidateCursor(order, sortKey)
}

// isRecentCursor reports whether cursor can only come from a list of prefix by recency. It is also a valid session ID,
// so a list by ID would repeat or omit sessions.
func isRecentCursor(cursor, prefix string) bool {
	if cursor == "" || strings.HasPrefix(cursor, prefix) {
		return false
	}
	key, err := ParseRecentCursor(cursor)
	return err == nil && strings.HasPrefix(key.SessionID, prefix)
}

func newCursorError(cursor string) *pb.Error {
	return NewInvalidArgumentError("cursor %.100q is invalid; expected the cursor of a list response with this order",
		cursor)
}

// ParseListOrder takes the name of an order in the HTTP API and the command line.
func ParseListOrder(name string) (pb.ListOrder, error) {
	switch name {
	case "id":
		return pb.ListOrder_LIST_ORDER_UNSPECIFIED, nil
	case "recent":
		return pb.ListOrder_LIST_ORDER_RECENT, nil
	default:
		return 0, NewInvalidArgumentError(`order is %.60q; expected "id" or "recent"`, name)
	}
}
