package grpcwire

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func checkRoundTrip(t rapid.TB, message, decoded proto.Message) {
	data, err := Codec{}.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	defer data.Free()
	if expected, _ := proto.Marshal(message); !bytes.Equal(data.Materialize(), expected) {
		t.Fatal("the encoding differs from that of the standard library")
	}
	err = Codec{}.Unmarshal(data, decoded)
	for _, buffer := range data {
		clear(buffer.ReadOnlyData()) // The decoded message must not alias the pooled buffer.
	}
	if err != nil || !proto.Equal(message, decoded) {
		t.Fatalf("the decoded message differs (error %v)", err)
	}
}

func TestRoundTrip(t *testing.T) {
	checkRoundTrip(t, &grpc_health_v1.HealthCheckRequest{Service: "s"}, &grpc_health_v1.HealthCheckRequest{})
	rapid.Check(t, func(t *rapid.T) {
		payload := bytes.Repeat([]byte{rapid.Byte().Draw(t, "value")}, rapid.IntRange(0, 100_000).Draw(t, "size"))
		checkRoundTrip(t, &pb.RequestBatch{
			Requests: []*pb.Request{{Id: 1, Commit: &pb.CommitRequest{Payload: payload}}},
		}, &pb.RequestBatch{})
	})
}

func FuzzUnmarshal(f *testing.F) {
	f.Add([]byte("\x0a\x06\x08\x01\x12\x02\x08\x07"))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_ = Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, &pb.RequestBatch{})
		_ = Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, &pb.ResponseBatch{})
	})
}
