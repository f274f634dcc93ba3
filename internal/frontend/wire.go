package frontend

import (
	"cmp"
	"iter"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A RequestBatch is decoded one request at a time, and repeated fields are counted before they are
// decoded. Otherwise 32 MiB of empty elements, 2 bytes each, would allocate gigabytes.

// Field numbers of sessions.proto.
const (
	batchRequestsField      protowire.Number = 1
	batchReservedField      protowire.Number = 2
	batchWatchedRoutesField protowire.Number = 3
	routesRoutesField       protowire.Number = 1
	routesHasGatewaysField  protowire.Number = 2
	requestIDField          protowire.Number = 1
	requestCommitField      protowire.Number = 2
	requestPrecedingField   protowire.Number = 8
	requestCommitV2Field    protowire.Number = 11
	requestCommitV3Field    protowire.Number = 16
	commitPayloadField      protowire.Number = 7
	commitMessagesField     protowire.Number = 2
)

// wireField is one field of an encoded message.
type wireField struct {
	number   protowire.Number
	wireType protowire.Type
	// value has neither the tag nor the length prefix.
	value []byte
}

// iterateFields yields the fields of data. At malformed input it yields a field with number 0 and stops.
func iterateFields(data []byte) iter.Seq[wireField] {
	return func(yield func(wireField) bool) {
		for len(data) > 0 {
			number, wireType, tagSize := protowire.ConsumeTag(data)
			valueSize := -1
			if tagSize > 0 {
				valueSize = protowire.ConsumeFieldValue(number, wireType, data[tagSize:])
			}
			if valueSize < 0 {
				yield(wireField{})
				return
			}
			value := data[tagSize : tagSize+valueSize]
			if wireType == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			if !yield(wireField{number: number, wireType: wireType, value: value}) {
				return
			}
			data = data[tagSize+valueSize:]
		}
	}
}

// countFields returns how often number occurs in data. Malformed input counts as the largest number
// of fields that its size permits, because the generated decoder is more lenient than protowire.
func countFields(data []byte, number protowire.Number) int {
	count := 0
	for field := range iterateFields(data) {
		switch field.number {
		case number:
			count++
		case 0:
			return len(data) / 2
		}
	}
	return count
}

// inspectBatch validates the framing of an encoded RequestBatch.
func inspectBatch(data []byte) (requestCount int, watchedRoutes []byte, err error) {
	for field := range iterateFields(data) {
		switch {
		case field.number == batchRequestsField && field.wireType == protowire.BytesType:
			requestCount++
		case field.number == batchReservedField && field.wireType == protowire.Fixed64Type:
			// A client may still send this field, which has no effect.
		case field.number == batchWatchedRoutesField && field.wireType == protowire.BytesType:
			watchedRoutes = field.value
		case field.number <= batchWatchedRoutesField:
			return 0, nil, backend.NewInvalidArgumentError(
				"the RequestBatch is not valid protobuf after %d requests", requestCount)
		}
	}
	return requestCount, watchedRoutes, nil
}

// EstimateWork returns the bytes that processing an encoded RequestBatch reads or decompresses, plus a
// charge for each request.
func EstimateWork(batch []byte) int {
	const requestCharge = 256
	work := len(batch) + requestCharge
	for request := range iterateFields(batch) {
		work += requestCharge + getRequestDecodedSize(request.value)
	}
	return work
}

// getRequestDecodedSize returns the decoded size of the payloads in an encoded Request. Each level of the message
// has its own function, because the compiler puts the closures of nested iterators on the heap.
func getRequestDecodedSize(request []byte) (size int) {
	for operation := range iterateFields(request) {
		switch operation.number {
		case requestCommitField, requestCommitV2Field, requestCommitV3Field:
			size += getCommitDecodedSize(operation.value)
		}
	}
	return size
}

func getCommitDecodedSize(commit []byte) (size int) {
	for field := range iterateFields(commit) {
		if field.number == commitPayloadField {
			payloadSize, _ := payload.GetDecodedSize(field.value) // An invalid header ends the validation too.
			size += payloadSize
		}
	}
	return size
}

// decodeRequest decodes a Request that aliases data, and moves a V2 operation to its plain field.
// After an error only request.Id is meaningful.
func decodeRequest(data []byte, request *pb.Request) *pb.Error {
	*request = pb.Request{}
	if len(data) > 2*backend.MaxMessageCount {
		messageCount := 0
		for field := range iterateFields(data) {
			switch field.number {
			case 0:
				return backend.NewInvalidArgumentError("the Request is not valid protobuf")
			case requestIDField:
				request.Id, _ = protowire.ConsumeVarint(field.value)
			case requestCommitField, requestCommitV2Field, requestCommitV3Field:
				messageCount += countFields(field.value, commitMessagesField)
			}
		}
		if messageCount > backend.MaxMessageCount {
			return backend.NewMessageCountError(messageCount)
		}
		if err := backend.ValidatePredecessorCount(countFields(data, requestPrecedingField)); err != nil {
			return err
		}
	}
	if err := request.UnmarshalVTUnsafe(data); err != nil {
		return backend.NewInvalidArgumentError("the Request is not valid protobuf: %v", err)
	}
	operationCount := 0
	for _, isSet := range [...]bool{request.Commit != nil, request.Delete != nil, request.Read != nil,
		request.Stat != nil, request.ListPartition != nil, request.FlushPartition != nil,
		request.CommitV3 != nil, request.DeleteV2 != nil,
		request.CommitV2 != nil, request.ReadV2 != nil, request.ListPartitionV2 != nil, request.DeletePrefix != nil,
		request.WatchPrefix != nil, request.ListChanges != nil} {
		if isSet {
			operationCount++
		}
	}
	if operationCount != 1 {
		return backend.NewInvalidArgumentError("the Request has %d operations; expected 1", operationCount)
	}
	backend.MoveFromVersionedField(request)
	request.Commit = cmp.Or(request.Commit, request.CommitV2)
	request.Read = cmp.Or(request.Read, request.ReadV2)
	request.ListPartition = cmp.Or(request.ListPartition, request.ListPartitionV2)
	request.CommitV2, request.ReadV2, request.ListPartitionV2 = nil, nil, nil
	return nil
}

// copyQuery returns the operation of a request that is not a write, without references to the
// receive buffer and without unknown fields.
func copyQuery(request *pb.Request) message {
	switch {
	case request.Read != nil:
		read := request.Read
		return &pb.ReadRequest{SessionId: strings.Clone(read.SessionId), FromIndex: read.FromIndex,
			LastCount: read.LastCount, Limit: read.Limit, AfterVersion: read.AfterVersion, WaitMs: read.WaitMs,
			SizeLimit:       read.SizeLimit,
			AcceptsPayloads: read.AcceptsPayloads, WithCommitTimes: read.WithCommitTimes, PushCredit: read.PushCredit,
			WithMetadata: read.WithMetadata, WithTruncations: read.WithTruncations, KnownVersion: read.KnownVersion}
	case request.WatchPrefix != nil || request.ListChanges != nil:
		return copyPrefixQuery(request)
	case request.Stat != nil:
		return &pb.StatRequest{SessionId: strings.Clone(request.Stat.SessionId)}
	case request.ListPartition != nil:
		list := request.ListPartition
		return &pb.ListPartitionRequest{FirstHash: list.FirstHash, Prefix: strings.Clone(list.Prefix),
			AfterSessionId: strings.Clone(list.AfterSessionId), Limit: list.Limit,
			AcceptsShortPage: list.AcceptsShortPage, Order: list.Order}
	case request.DeletePrefix != nil:
		deletion := request.DeletePrefix
		return &pb.DeletePrefixRequest{
			Prefix: strings.Clone(deletion.Prefix), Cursor: strings.Clone(deletion.Cursor), DryRun: deletion.DryRun,
		}
	default:
		return &pb.FlushPartitionRequest{FirstHash: request.FlushPartition.FirstHash}
	}
}

// getOperation returns the operation of a request that decodeRequest has accepted.
func getOperation(request *pb.Request) message {
	switch {
	case request.Commit != nil:
		return request.Commit
	case request.Delete != nil:
		return request.Delete
	case request.Read != nil:
		return request.Read
	case request.Stat != nil:
		return request.Stat
	case request.ListPartition != nil:
		return request.ListPartition
	case request.DeletePrefix != nil:
		return request.DeletePrefix
	case request.WatchPrefix != nil:
		return request.WatchPrefix
	case request.ListChanges != nil:
		return request.ListChanges
	default:
		return request.FlushPartition
	}
}

// getSessionID returns "" for an operation without a session.
func getSessionID(operation message) string {
	if request, hasSession := operation.(interface{ GetSessionId() string }); hasSession {
		return request.GetSessionId()
	}
	return ""
}

func getBooleanField(data []byte, number protowire.Number) bool {
	var value uint64
	for field := range iterateFields(data) {
		if field.number == number {
			value, _ = protowire.ConsumeVarint(field.value)
		}
	}
	return value != 0
}

// DecodeOperation decodes the protobuf request of a Call, which does not alias data.
func DecodeOperation(data []byte, operation backend.Message) error {
	if _, isCommit := operation.(*pb.CommitRequest); isCommit {
		if count := countFields(data, commitMessagesField); count > backend.MaxMessageCount {
			return backend.NewMessageCountError(count)
		}
	}
	if err := operation.UnmarshalVT(data); err != nil {
		return backend.NewInvalidArgumentError("the request is not valid protobuf: %v", err)
	}
	// Forwarded unknown fields could exceed the leader's frame limit, which ends a connection that callers share.
	operation.(proto.Message).ProtoReflect().SetUnknown(nil)
	return nil
}

// newResponse returns the response of a stream to a query. It ignores result after err.
func newResponse(id uint64, result message, err *pb.Error) *pb.Response {
	response := &pb.Response{Id: id, Error: err}
	if err == nil {
		response.Read, _ = result.(*pb.ReadResponse)
		response.Stat, _ = result.(*pb.StatResponse)
		response.ListPartition, _ = result.(*pb.ListPartitionResponse)
		response.FlushPartition, _ = result.(*pb.FlushPartitionResponse)
		response.DeletePrefix, _ = result.(*pb.DeletePrefixResponse)
		response.WatchPrefix, _ = result.(*pb.WatchPrefixResponse)
		response.ListChanges, _ = result.(*pb.ListChangesResponse)
	}
	return response
}

// getResult returns the result in a leader's response to anything but a read.
func getResult(response *pb.Response) message {
	switch {
	case response.GetCommit() != nil:
		return response.Commit
	case response.GetDelete() != nil:
		return response.Delete
	case response.GetStat() != nil:
		return response.Stat
	case response.GetListPartition() != nil:
		return response.ListPartition
	case response.GetListChanges() != nil:
		return response.ListChanges
	default:
		return response.GetFlushPartition()
	}
}
