package server

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/server/prefixdelete"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// prefixDeleteCapacity bounds the pages that a node deletes at once, and with them the requests that they add to the
// forwarding client. They do not use the capacity for lists, because they wait for writes while they hold it.
const prefixDeleteCapacity = 8

// deletePrefix executes an admitted request of any protocol. The node need not lead a partition.
func (s *Server) deletePrefix(
	ctx context.Context, c *caller, request *pb.DeletePrefixRequest,
) (*pb.DeletePrefixResponse, error) {
	if len(s.options.GetRoutes().GetRoutes()) == 0 {
		return nil, errUninitialized
	}
	page, err := s.prefixDeletes.acquire(ctx, admission.Request{
		Key: c.getConnectionKey(), Cost: 1, Size: waitingRequestSize + request.SizeVT(),
	})
	if err != nil {
		return nil, err
	}
	defer page.release()
	response, err := prefixdelete.DeletePage(ctx, s.forwarder, s.options.GetRoutes().GetClusterId(), request)
	report := requestReport{operation: operationDeletePrefix, err: backend.ConvertError(err)}
	if !request.DryRun && report.mayHaveSucceeded() {
		s.auditLog.addRecord(slog.LevelInfo, "delete prefix", append(report.getAttributes(c),
			slog.String("prefix_hash", fmt.Sprintf("%016x", keyspace.HashSessionID(request.Prefix))),
			slog.Uint64("deleted_count", response.GetDeletedCount()))...)
	}
	return response, err
}
