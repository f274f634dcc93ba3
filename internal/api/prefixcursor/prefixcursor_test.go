package prefixcursor

import (
	"math"
	"strings"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestOnlyFormattedCursorOfThePrefixIsAccepted(t *testing.T) {
	first := &pb.ChangePosition{LastHash: 1<<63 - 1, NextVersion: 5, NextDeleteVersion: 9}
	second := &pb.ChangePosition{FirstHash: 1 << 63, LastHash: math.MaxUint64, NextDeleteVersion: 1 << 52}
	text := Cursor{ClusterID: 7, Positions: []*pb.ChangePosition{first, second}}.Format("a/")
	parsed, err := Parse(text, "a/")
	if err != nil || parsed.ClusterID != 7 || parsed.Positions[0].String() != first.String() ||
		parsed.Positions[1].String() != second.String() {
		t.Errorf("cursor %q = %v, %v", text, parsed, err)
	}
	for _, invalid := range []string{
		"", "p1", text + "A", text[:len(text)-3], " " + text, strings.Replace(text, "p1", "p2", 1),
		Cursor{Positions: parsed.Positions}.Format("b/"), Cursor{Positions: parsed.Positions[:1]}.Format("a/"),
		Cursor{Positions: []*pb.ChangePosition{first, first, second}}.Format("a/"),
	} {
		if _, err := Parse(invalid, "a/"); err.GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			t.Errorf("cursor %q: error = %v; expected invalid_argument", invalid, err)
		}
	}
}
