// Package prefixcursor defines the cursor of a prefix watch, which has a position in each partition. Its text form is
//
//	p1-<XXH64 of the prefix, 16 hexadecimal digits>-<cluster ID, 16 digits>-<the positions in URL-safe base64>
//
// A position is three uvarints: the reversed bits of the hash after its range, next_version, and next_delete_version
// minus that. A partition starts at a multiple of a large power of two, so the first number is small.
package prefixcursor

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	headerFormat = "p1-%016x-%016x-"
	// maxPositionCount is above the number of partitions of any cluster.
	maxPositionCount = 16384
)

// Cursor is the position of a prefix watch.
type Cursor struct {
	// ClusterID is that of the cluster that assigned the versions, or 0 if it is unknown.
	ClusterID uint64
	// Positions is sorted and covers every hash.
	Positions []*pb.ChangePosition
}

// Format returns the text form of c.
func (c Cursor) Format(prefix string) string {
	var data []byte
	for _, position := range c.Positions {
		data = binary.AppendUvarint(data, bits.Reverse64(position.LastHash+1))
		data = binary.AppendUvarint(data, position.NextVersion)
		data = binary.AppendUvarint(data, position.NextDeleteVersion-position.NextVersion)
	}
	header := fmt.Appendf(nil, headerFormat, uint64(keyspace.HashSessionID(prefix)), c.ClusterID)
	return string(base64.RawURLEncoding.AppendEncode(header, data))
}

// Parse accepts only a result of Format for prefix.
func Parse(text, prefix string) (c Cursor, _ *pb.Error) {
	// After any of the ignored errors, the comparison with the formatted cursor fails.
	var prefixHash uint64
	var encoded string
	_, _ = fmt.Sscanf(text, headerFormat+"%s", &prefixHash, &c.ClusterID, &encoded)
	data, _ := base64.RawURLEncoding.DecodeString(encoded)
	takeNumber := func() uint64 {
		number, size := binary.Uvarint(data)
		data = data[max(size, 0):]
		return number
	}
	isValid, isComplete := true, false
	for firstHash := uint64(0); isValid && !isComplete; {
		position := &pb.ChangePosition{FirstHash: firstHash, LastHash: bits.Reverse64(takeNumber()) - 1}
		position.NextVersion = takeNumber()
		position.NextDeleteVersion = position.NextVersion + takeNumber()
		c.Positions, firstHash = append(c.Positions, position), position.LastHash+1
		isValid = backend.ValidateChangePosition(position) == nil && len(c.Positions) <= maxPositionCount
		isComplete = position.LastHash == math.MaxUint64
	}
	if !isValid || c.Format(prefix) != text {
		return c, backend.NewInvalidArgumentError(
			"cursor is %.100q; expected one from a watch of the prefix %q", text, prefix)
	}
	return c, nil
}
