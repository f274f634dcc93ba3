// Package transport carries messages between nodes.
package transport

// Channel separates traffic: each has its own connection, queue and Handler.
type Channel uint8

// The channels.
const (
	// Replication carries Raft messages and liveness between nodes that share a group.
	Replication Channel = iota
	// Control carries traffic to and from the controller.
	Control
	// ChannelCount is the number of channels.
	ChannelCount
)

// MaxMessageSize bounds an encoded Message. It leaves room for the rest of a frame beside a snapshot of 64 MiB.
const MaxMessageSize = 66 << 20

// Message is a protobuf message with generated vtprotobuf methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Handler receives one channel's traffic. Its methods are called concurrently.
type Handler interface {
	// HandleMessage takes ownership of data. It must not block.
	HandleMessage(data []byte)
	// HandleDisconnect reports that the outgoing connection to address was closed by the peer or
	// could not be established, and that messages may have been lost.
	HandleDisconnect(address string)
}

// Network delivers messages at most once, in order within one connection.
type Network interface {
	// Send never blocks. It connects on demand and drops message if the peer is unreachable or the
	// bounded queue is full. Both are counted, and logged when they begin. The caller keeps message
	// within MaxMessageSize, and does not modify it afterwards.
	Send(channel Channel, address string, message Message)
	// SetHandler installs the receiver of a channel. Messages without a handler are dropped.
	SetHandler(channel Channel, handler Handler)
}
