package rollback

import (
	"testing"

	"google.golang.org/protobuf/proto"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

func TestEveryBitFlipInAPositionRecordIsDetected(t *testing.T) {
	expected := &rpb.Position{BootId: 77, Sequence: 12345}
	data := encodePositionRecord(expected)
	if actual, err := DecodePositionRecord(data); err != nil || !proto.Equal(actual, expected) {
		t.Fatalf("decoded %v with error %v, expected %v", actual, err, expected)
	}
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if _, err := DecodePositionRecord(data); err == nil {
			t.Errorf("flipping bit %d gave no error", bit)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzDecodePositionRecord(f *testing.F) {
	f.Add(encodePositionRecord(&rpb.Position{BootId: 1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if position, err := DecodePositionRecord(data); err != nil && position != nil {
			t.Fatalf("returned the position %v with the error %v", position, err)
		}
	})
}
