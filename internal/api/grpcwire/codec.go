// Package grpcwire has the gRPC codec and the connection options of qcommit's clients and servers. The codec writes
// standard protobuf with the generated vtprotobuf methods, which use no reflection, into pooled buffers.
package grpcwire

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// Codec is passed to grpc.ForceCodecV2 or grpc.ForceServerCodecV2. Messages without vtprotobuf
// methods, such as health checks, use gRPC's default codec. Unmarshaled messages own their bytes.
type Codec struct{}

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Name returns the content subtype, which is that of the default codec.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return encoding.GetCodecV2(proto.Name).Marshal(value)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buffer := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(buffer)
		return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
	}
	buffer := BufferPool.Get(size)
	if _, err := message.MarshalToSizedBufferVT(*buffer); err != nil {
		BufferPool.Put(buffer)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, BufferPool)}, nil
}

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, value)
	}
	buffer := data.MaterializeToBuffer(BufferPool)
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
