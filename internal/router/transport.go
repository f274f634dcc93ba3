package router

import (
	"context"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Transport opens connections to nodes. Package tcp and the simulation implement it.
type Transport interface {
	// Dial returns after the handshake, with the partition map if the Hello requests it. It resolves the name again,
	// and then takes at most timeouts.ClientHandshake. ctx bounds only this call. A node's refusal is a *pb.Error.
	Dial(ctx context.Context, request DialRequest) (Connection, *pb.Routes, error)
}

// DialRequest describes a new connection.
type DialRequest struct {
	Address string
	// RelayAddress, unless empty, is the node through which the connection leads.
	RelayAddress string
	Hello        *pb.Hello
	// ReadBufferSize is the size of a typical response batch.
	ReadBufferSize int
}

// Connection carries batches in order. One task may send while another receives.
type Connection interface {
	// SendBatch keeps no reference to batch. Its failure also fails ReceiveBatch. The caller holds a mutex of the
	// stream, so a simulated connection does not block here.
	SendBatch(batch *pb.RequestBatch) error
	// ReceiveBatch waits for the next batch, and appends to the slices of batch.
	ReceiveBatch(batch *pb.ResponseBatch) error
	// TakeNewInput reports whether any byte has arrived since the last call. The handshake counts for the first call.
	TakeNewInput() bool
	// Close makes the other methods return.
	Close()
}
