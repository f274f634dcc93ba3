package report

import (
	"fmt"
	"log/slog"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// IsExecutedByAnyNode reports whether a gateway executes operation itself.
func IsExecutedByAnyNode(operation string) bool {
	switch operation {
	case OperationDeletePrefix, OperationToken, OperationPolicy, OperationUsage:
		return true
	}
	return false
}

// RecordPolicyChange records an authorized set_policy and its result err. The record has the hash of the prefix, as
// that of a prefix delete has.
func (r *Reporter) RecordPolicyChange(origin *Origin, request *pb.SetPolicyRequest, err error) {
	report, change := Request{Operation: OperationPolicy, Err: backend.ConvertError(err)}, request.CloneVT()
	change.Prefix, change.ExpectedRevision = "", nil
	r.auditLog.addRecord(slog.LevelInfo, "policy change", append(report.getAttributes(origin),
		slog.String("prefix_hash", fmt.Sprintf("%016x", keyspace.HashSessionID(request.Prefix))),
		slog.String("change", prototext.MarshalOptions{}.Format(change)))...)
}
