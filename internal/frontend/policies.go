package frontend

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/security"
	"github.com/qcommit/qcommit/internal/tenancy/usage"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// getPolicyOperation returns the operation of request if it is one of this file, and otherwise nil.
func getPolicyOperation(request *pb.Request) message {
	switch {
	case request.SetPolicy != nil:
		return request.SetPolicy
	case request.GetPolicy != nil:
		return request.GetPolicy
	case request.GetUsage != nil:
		return request.GetUsage
	case request.NodeQuery != nil:
		return request.NodeQuery
	}
	return nil
}

// copyPolicyQuery is copyQuery for the operations of this file.
func copyPolicyQuery(request *pb.Request) message {
	switch {
	case request.SetPolicy != nil:
		change := request.SetPolicy
		return &pb.SetPolicyRequest{
			Prefix: strings.Clone(change.Prefix), RetentionMs: change.RetentionMs, ReadOnly: change.ReadOnly,
			Hold: change.Hold, MaxBytes: change.MaxBytes, MaxCommitsPerS: change.MaxCommitsPerS,
			ExpectedRevision: change.ExpectedRevision,
		}
	case request.GetPolicy != nil:
		return &pb.GetPolicyRequest{Prefix: strings.Clone(request.GetPolicy.Prefix)}
	case request.GetUsage != nil:
		return &pb.GetUsageRequest{Prefix: strings.Clone(request.GetUsage.Prefix)}
	default:
		return &pb.NodeQuery{Hash: request.NodeQuery.Hash, Body: slices.Clone(request.NodeQuery.Body)}
	}
}

// checkPolicyQuery is checkQuery for the operations of this file.
func checkPolicyQuery(principal *security.Principal, request any) *pb.Error {
	switch request := request.(type) {
	case *pb.SetPolicyRequest:
		return cmp.Or(principal.AuthorizeCluster(security.RoleAdmin), policy.ValidateChange(request))
	case *pb.GetPolicyRequest:
		return cmp.Or(principal.AuthorizeCluster(security.RoleAdmin), policy.ValidatePrefix(request.Prefix))
	case *pb.GetUsageRequest:
		return cmp.Or(principal.AuthorizeSessions(security.RoleReadOnly, "prefix", request.Prefix),
			backend.ValidateList(request.Prefix, 0))
	default:
		return principal.AuthorizeCluster(security.RoleAdmin)
	}
}

func (q *query) getPolicy(ctx context.Context, request *pb.GetPolicyRequest) (message, error) {
	table, err := q.getTenantEditor().ReadTable(ctx)
	if err != nil {
		return nil, err
	}
	return policy.DescribePolicy(table, policy.FindPolicy(table, request.Prefix)), nil
}

// setPolicy returns once no write that was evaluated with the old policy can still take effect.
func (q *query) setPolicy(ctx context.Context, request *pb.SetPolicyRequest) (message, error) {
	p, durability := q.caller.pipeline, tenanttable.InBucket
	if policy.ChangesOnlyQuotas(request) {
		durability = tenanttable.OnDisks
	}
	var response *pb.Policy
	edit := func(table *tenanttable.Table) ([]tenanttable.Change, error) {
		changed, changes, err := policy.PrepareChange(table, request)
		if err == nil {
			response = policy.DescribePolicy(table, changed)
			response.Revision = 0
		}
		return changes, err
	}
	err := q.getTenantEditor().EditTable(ctx, durability, edit)
	if err == nil && !policy.ChangesOnlyQuotas(request) {
		err = p.awaitWrites(ctx, request.Prefix)
	}
	p.Reporter.RecordPolicyChange(q.getOrigin(), request, err)
	return response, err
}

// awaitWrites waits for the writes to prefix that leaders have proposed and not yet applied.
func (p *Pipeline) awaitWrites(ctx context.Context, prefix string) error {
	cluster := p.routers.entry
	err := cluster.VisitPartitions(ctx, cluster.GetPrefixRange(prefix),
		func(ctx context.Context, hashes keyspace.Range) (uint64, error) {
			response, err := cluster.QueryPartition(ctx, hashes.First, &tenancypb.TenancyRequest{AwaitsWrites: true})
			return response.GetLastHash(), err
		})
	if err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"the policy is stored, but a partition may still complete earlier writes; repeat the request: %v", err)
	}
	return nil
}

func (q *query) getUsage(ctx context.Context, request *pb.GetUsageRequest) (message, error) {
	p := q.caller.pipeline
	if len(p.Options.GetRoutes().GetRoutes()) == 0 {
		return nil, errUninitialized
	}
	count, err := q.waitForPool(ctx, p.Limiter.UsageCounts, capacity.WaitingRequestSize+q.size)
	if err != nil {
		return nil, err
	}
	defer count.Release()
	ctx = backend.WithTokenName(ctx, q.token.Name)
	results, err := usage.CountPrefixes(ctx, p.runtime, p.routers.entry, []string{request.Prefix},
		usage.Limits{MeasureCount: usage.NoMeasureLimit})
	if err != nil {
		return nil, err
	}
	result := results[0]
	return &pb.Usage{
		SessionCount: result.SessionCount, SizeBytes: result.SizeBytes, DamagedSessionCount: result.DamagedCount,
		OverheadBytes: result.OverheadBytes,
	}, result.Err
}

// answerNodeQuery runs on the leader of request.Hash, or returns NOT_LEADER.
func (q *query) answerNodeQuery(ctx context.Context, request *pb.NodeQuery) (message, error) {
	p, decoded, response := q.caller.pipeline, new(tenancypb.TenancyRequest), new(tenancypb.TenancyResponse)
	err := decoded.UnmarshalVT(request.Body)
	switch {
	case err != nil:
		return nil, backend.NewInvalidArgumentError("the body of the NodeQuery is not valid protobuf: %v", err)
	case decoded.ScanUsage != nil:
		var scan capacity.Grant
		defer scan.Release()
		acquireScan := func() (err error) {
			// The scan waits in the queue of the token that has asked, although a node has sent it.
			key := admission.Key{Token: q.token.Name, Group: q.caller.connection}
			scan, err = q.caller.hop.Lists.Acquire(ctx, admission.Request{Key: key, Cost: 1, Size: q.size})
			return err
		}
		response, err = p.Options.Backend.ScanUsage(backend.WithScanLimiter(ctx, acquireScan), request.Hash,
			decoded.ScanUsage)
	default:
		response.LastHash, err = p.Options.Backend.AwaitWrites(ctx, request.Hash)
	}
	if err == nil && decoded.RemovedPrefix != "" {
		err = p.checkLocalHolds(decoded.RemovedPrefix)
	}
	if err != nil {
		return nil, err
	}
	if decoded.QuotaReport != nil && p.quotas != nil {
		response.QuotaDecisions = p.quotas.HandleReport(decoded.QuotaReport)
	}
	body, err := response.MarshalVT()
	return &pb.NodeQuery{Body: body}, err
}

// checkPrefixHold refuses a prefix delete before it has deleted the sessions beside the held ones. It asks a leader,
// because only a barrier proves that a node has the current policies.
func (q *query) checkPrefixHold(ctx context.Context, prefix string) error {
	cluster := q.caller.pipeline.routers.entry
	_, err := cluster.QueryPartition(backend.WithTokenName(ctx, q.token.Name), cluster.GetPrefixRange(prefix).First,
		&tenancypb.TenancyRequest{RemovedPrefix: prefix})
	if backend.ConvertError(err).GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
		return nil // The leader runs release 0.4.0, so the cluster is not finalized and has no policy.
	}
	return err
}

// checkLocalHolds follows a barrier.
func (p *Pipeline) checkLocalHolds(prefix string) error {
	if p.Options.Tenants.IsStale() {
		return tenanttable.ErrStale
	}
	if held, isHeld := policy.FindOverlappingHold(p.Options.Tenants.GetTable(), prefix); isHeld {
		return held.NewHoldError()
	}
	return nil
}
