package http

import (
	"mime"
	"net/http"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// protobufContentType selects the messages of sessions.proto for a request, its response and its error.
	protobufContentType = "application/protobuf"
	// encodingProtobuf is the messageEncoding of such a request.
	encodingProtobuf messageEncoding = "protobuf"
)

func getMediaType(request *http.Request) string {
	mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
	return mediaType
}

// newProtobufDecoder returns the decoder for the operation of decodeJSON.
func newProtobufDecoder(decodeJSON requestDecoder) requestDecoder {
	emptyRequest, _, _ := decodeJSON(nil)
	requestType := emptyRequest.(proto.Message).ProtoReflect().Type()
	fields := requestType.Descriptor().Fields()
	return func(body []byte) (backend.Message, messageEncoding, error) {
		// As in JSON, a request is never applied without a condition that this node does not know.
		for rest := body; ; {
			number, _, size := protowire.ConsumeField(rest)
			if size < 0 {
				break // DecodeOperation reports a malformed field.
			}
			if fields.ByNumber(number) == nil {
				return nil, encodingProtobuf, backend.NewInvalidArgumentError("field %d of %s is unknown",
					number, requestType.Descriptor().Name())
			}
			rest = rest[size:]
		}
		request := requestType.New().Interface().(backend.Message)
		return request, encodingProtobuf, frontend.DecodeOperation(body, request)
	}
}

// encodeProtobufError omits the route, because a client of HTTP cannot use its addresses.
func encodeProtobufError(err *pb.Error) []byte {
	err = err.CloneVT()
	err.Route = nil
	body, _ := err.MarshalVT()
	return body
}
