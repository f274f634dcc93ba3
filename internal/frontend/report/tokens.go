package report

import (
	"log/slog"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// RecordTokenIssue records a request that may have issued a token.
func (r *Reporter) RecordTokenIssue(origin *Origin, request *pb.IssueTokenRequest, err error) {
	r.recordTokenChange(origin, "token issued", err, slog.String("name", request.Name),
		slog.String("role", request.Role), slog.String("prefix", request.Prefix), slog.Uint64("ttl_ms", request.TtlMs))
}

// RecordTokenRevocation records a request that may have revoked a token.
func (r *Reporter) RecordTokenRevocation(origin *Origin, request *pb.RevokeTokenRequest, err error) {
	r.recordTokenChange(origin, "token revoked", err, slog.String("name", request.Name))
}

func (r *Reporter) recordTokenChange(origin *Origin, message string, err error, attributes ...slog.Attr) {
	if report := (Request{Operation: OperationToken, Err: backend.ConvertError(err)}); report.mayHaveSucceeded() {
		r.auditLog.addRecord(slog.LevelInfo, message, append(report.getAttributes(origin), attributes...)...)
	}
}
