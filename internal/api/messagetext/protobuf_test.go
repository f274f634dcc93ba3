package messagetext

import (
	"encoding/json"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestConvertKeepsNumbersAndZeroValues(t *testing.T) {
	const expected = `{"addresses":[],"groups":[{"cause":"","last_index":7,"name":"","survivor_address":""}],` +
		`"lost_addresses":[],"lost_node_ids":[],"waiting_groups":[]}`
	actual, err := json.Marshal(ConvertProtobuf(&pb.RecoverResponse{Groups: []*pb.RecoveredGroup{{LastIndex: 7}}}))
	if err != nil || string(actual) != expected {
		t.Errorf("got %s, %v; expected %s", actual, err, expected)
	}
}
