package frontend

import (
	"cmp"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// checkBatchDecoding compares the incremental decoder with the generated one.
func checkBatchDecoding(t rapid.TB, data []byte) {
	count, _, err := inspectBatch(data)
	if err != nil {
		return
	}
	var expected pb.RequestBatch
	isValid := expected.UnmarshalVT(data) == nil
	for field := range iterateFields(data) {
		// The generated decoder reads an unterminated varint beyond the end of its packed field, which is invalid.
		isPacked := field.number == batchCanceledIDsField && field.wireType == protowire.BytesType
		if isPacked && len(field.value) > 0 && field.value[len(field.value)-1] >= 0x80 {
			isValid, expected.Requests = false, nil
		}
	}
	if isValid && count != len(expected.Requests) {
		t.Fatalf("got %d requests, expected %v", count, &expected)
	}
	for _, request := range expected.Requests {
		request.Commit, request.CommitV2 = cmp.Or(request.Commit, request.CommitV2), nil
		request.Read, request.ReadV2 = cmp.Or(request.Read, request.ReadV2), nil
		request.ListPartition, request.ListPartitionV2 = cmp.Or(request.ListPartition, request.ListPartitionV2), nil
	}
	index := 0
	for field := range iterateFields(data) {
		if field.number != batchRequestsField {
			continue
		}
		var request pb.Request
		if decodeRequest(field.value, &request) == nil && isValid && !proto.Equal(&request, expected.Requests[index]) {
			t.Fatalf("request %d is %v, expected %v", index, &request, expected.Requests[index])
		}
		index++
	}
}

// addReservedClientID adds the field client_id, which the Go SDK of earlier releases sends.
func addReservedClientID(batch *pb.RequestBatch) *pb.RequestBatch {
	batch.ProtoReflect().SetUnknown(protowire.AppendFixed64(protowire.AppendTag(nil, 2, protowire.Fixed64Type), 7))
	return batch
}

func encodeExampleBatch() []byte {
	data, _ := addReservedClientID(&pb.RequestBatch{Requests: []*pb.Request{
		{Id: 1, Commit: &pb.CommitRequest{SessionId: "a", Messages: [][]byte{[]byte("message"), nil}}},
		{Id: 2, Read: &pb.ReadRequest{SessionId: "b", Limit: 3}},
	}}).MarshalVT()
	return data
}

func FuzzRequestBatch(f *testing.F) {
	f.Add([]byte("\n\x04\b\x01b\x00")) // a request with an empty read_v2
	f.Add(encodeExampleBatch())
	f.Fuzz(func(t *testing.T, data []byte) { checkBatchDecoding(t, data) })
}

func TestCorruptedBatchDecoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := encodeExampleBatch()
		data[rapid.IntRange(0, len(data)-1).Draw(t, "index")] ^= rapid.Byte().Draw(t, "mask")
		checkBatchDecoding(t, data)
	})
}
