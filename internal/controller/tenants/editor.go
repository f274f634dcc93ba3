package tenants

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// withEditTimeout ends before ctx, so that the caller's client receives the cause of a failure.
func (s *Service) withEditTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := timeouts.OperatorRequest
	if remainingTime, hasTimeout := sched.GetRemainingTime(ctx, s.options.Runtime); hasTimeout {
		timeout = min(timeout, remainingTime-remainingTime/10)
	}
	return sched.WithTimeout(ctx, s.options.Runtime, timeout)
}

// ReadTable implements tenanttable.Editor.
func (s *Service) ReadTable(ctx context.Context) (*tenanttable.Table, error) {
	if s.options.Formats.GetPreparedVersion() < clusterformat.TenantTable {
		// No table can exist until this node has prepared the format, and the controller may run release 0.4.0.
		return s.options.Current.GetTable(), nil
	}
	ctx, cancel := s.withEditTimeout(ctx)
	defer cancel()
	return s.readTable(ctx)
}

func (s *Service) readTable(ctx context.Context) (*tenanttable.Table, error) {
	for {
		content := &request{Type: controllerpb.TenantRequest_GET_VERSION, Version: s.replica.getVersion()}
		answer, err := s.callLeader(ctx, content)
		if err != nil {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"tokens and policies need the controller, which has not answered: %s",
				grpcstatus.Convert(err).Message())
		}
		if s.replica.obtainVersion(ctx, answer.GetVersion(), answer.GetData(),
			s.options.Agent.GetControllerAddress()) == nil {
			return s.options.Current.GetTable(), nil
		}
		if sched.Sleep(ctx, s.options.Runtime, timeouts.TenantRetryInterval) != nil {
			return nil, tenanttable.ErrStale
		}
	}
}

func (s *Service) callLeader(ctx context.Context, content *request) (*response, error) {
	answer, err := s.options.Agent.CallLeader(ctx, newMessage(content), time.Hour) // ctx has the timeout.
	return answer.GetTenantResponse(), err
}

// EditTable implements tenanttable.Editor. The node's own table has the changes when it returns nil.
func (s *Service) EditTable(
	ctx context.Context, durability tenanttable.Durability, edit func(*tenanttable.Table) ([]tenanttable.Change, error),
) error {
	if s.options.Formats.GetPreparedVersion() < clusterformat.TenantTable && s.options.Agent.GetMap().Version != 0 {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the cluster cannot store tokens and policies until \"qcommit upgrade finalize\" has run")
	}
	ctx, cancel := s.withEditTimeout(ctx)
	defer cancel()
	for isSent := false; ; isSent = true {
		table, err := s.readTable(ctx)
		if err != nil && isSent {
			return newUnconfirmedError(durability) // A former leader may have committed the previous attempt.
		} else if err != nil {
			return err
		}
		changes, err := edit(table)
		if err != nil {
			return err
		}
		answer, err := s.callLeader(ctx, &request{
			Type: controllerpb.TenantRequest_EDIT, EditId: s.options.Runtime.Uint64(), AwaitsBucket: bool(durability),
			Batch: tenanttable.NewBatch(table.GetVersion(), 0, changes).GetEncoding(),
		})
		switch {
		case grpcstatus.Code(err) == codes.ResourceExhausted:
			return pb.NewError(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "%s", grpcstatus.Convert(err).Message())
		case err != nil:
			return newUnconfirmedError(durability)
		case !answer.GetHasConflict() &&
			s.replica.obtainVersion(ctx, answer.GetVersion(), nil, s.options.Agent.GetControllerAddress()) == nil:
			return nil
		}
	}
}

func newUnconfirmedError(durability tenanttable.Durability) error {
	needed := "the controller, and a leader for each partition that has a silent replica"
	if durability == tenanttable.InBucket {
		needed = "the object store, " + needed
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the change may be in effect, but is not confirmed; "+
		"that needs %s, and qcommit status names the cause", needed)
}
