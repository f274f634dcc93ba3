// Package framing has the wire format of the framed client protocol, which docs/framed-protocol.md describes.
package framing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// Magic starts with a byte that starts neither HTTP, TLS nor the peer protocol, and ends with the version.
	Magic = "\xc8QC1"
	// relayMagic replaces Magic in the request of DialRelay, whose Hello is followed by a Route to the target.
	relayMagic = "\xc8QR1"
	// HeaderSize is the size of the little-endian length before each message.
	HeaderSize = 4
	// MaxHelloSize bounds the client's first message, and maxHelloResponseSize the node's.
	MaxHelloSize         = 16 << 10
	maxHelloResponseSize = 16 << 20
)

// ErrHandshake is wrapped by the error of Dial if the address accepts connections, but not this protocol.
var ErrHandshake = errors.New("the handshake of the framed protocol failed")

// Message is a protobuf message with generated vtprotobuf methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// AppendFrame appends the length and the encoding of message to buffer.
func AppendFrame(buffer []byte, message Message) []byte {
	size := message.SizeVT()
	buffer = binary.LittleEndian.AppendUint32(slices.Grow(buffer, HeaderSize+size), uint32(size))
	buffer = buffer[:len(buffer)+size]
	_, _ = message.MarshalToSizedBufferVT(buffer) // It fills the end of buffer, and cannot fail for these messages.
	return buffer
}

// CutFrame returns the message of the first frame of input, or false if that frame is incomplete.
func CutFrame(input []byte) (message []byte, isComplete bool) {
	if len(input) < HeaderSize || uint64(len(input)-HeaderSize) < uint64(binary.LittleEndian.Uint32(input)) {
		return nil, false
	}
	return input[HeaderSize:][:binary.LittleEndian.Uint32(input)], true
}

// ReadSize reads the header of a frame. A size above sizeLimit gives TOO_LARGE.
func ReadSize(source io.Reader, sizeLimit int) (int, error) {
	var header [HeaderSize]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return 0, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > uint32(sizeLimit) {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "the frame has %d bytes; the limit is %d",
			size, sizeLimit)
	}
	return int(size), nil
}

// ReadFrame returns the message of the next frame in a new buffer.
func ReadFrame(source io.Reader, sizeLimit int) ([]byte, error) {
	size, err := ReadSize(source, sizeLimit)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(source, data)
	return data, err
}

// ReadMessage decodes the next frame into message.
func ReadMessage(source io.Reader, sizeLimit int, message Message) error {
	data, err := ReadFrame(source, sizeLimit)
	if err != nil {
		return err
	}
	return message.UnmarshalVT(data)
}

// ReadMagic fails unless source continues with Magic.
func ReadMagic(source io.Reader) error {
	isRelayRequest, err := ReadRequestMagic(source)
	if isRelayRequest {
		return fmt.Errorf("magic is %q, expected %q", relayMagic, Magic)
	}
	return err
}

// ReadRequestMagic is ReadMagic for a node, which also accepts the connections of DialRelay.
func ReadRequestMagic(source io.Reader) (isRelayRequest bool, err error) {
	magic := make([]byte, len(Magic))
	if _, err := io.ReadFull(source, magic); err != nil {
		return false, err
	}
	if string(magic) != Magic && string(magic) != relayMagic {
		return false, fmt.Errorf("magic is %q, expected %q", magic, Magic)
	}
	return string(magic) == relayMagic, nil
}
