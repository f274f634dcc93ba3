package messagetext

import (
	"bytes"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// ParseMetadata returns the JSON value text without line breaks and surrounding whitespace. Every list and export can
// therefore embed it, and no session can make the page of the others unreadable. The result does not alias text.
func ParseMetadata(text []byte) ([]byte, *pb.Error) {
	if err := backend.ValidateMetadataSize(text); err != nil {
		return nil, err
	}
	value, err := JSON.Parse(text)
	switch {
	case err != nil:
		return nil, backend.NewInvalidArgumentError("metadata %.60q is not a JSON value: %v", text, err)
	case hasLoneSurrogate(value):
		return nil, backend.NewInvalidArgumentError("metadata %.60q has a lone surrogate", text)
	case string(value) == "null":
		return nil, backend.NewInvalidArgumentError("metadata is null; expected any other JSON value")
	}
	return removeLineBreaks(value), nil
}

// AppendMetadataMember continues a JSON object with a result of ParseMetadata, unless that is empty.
func AppendMetadataMember(object, metadata []byte) []byte {
	if len(metadata) == 0 {
		return object
	}
	return append(append(object, `,"metadata":`...), metadata...)
}

// removeLineBreaks copies valid JSON, in which a line break is insignificant whitespace.
func removeLineBreaks(value []byte) []byte {
	return bytes.ReplaceAll(bytes.ReplaceAll(value, []byte("\r"), nil), []byte("\n"), nil)
}
