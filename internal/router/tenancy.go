package router

import (
	"context"
	"errors"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// executeForPrefix sends a request that any node can execute. The hash spreads different prefixes over the nodes.
func (r *Router) executeForPrefix(ctx context.Context, prefix string, request *call) (*pb.Response, error) {
	request.hash, request.class = uint64(keyspace.HashSessionID(prefix)), reads
	return r.dispatcher.execute(ctx, request)
}

// isThrottled reports whether a quota for the rate has refused a sequence, whose failure would end its writer.
func (call *call) isThrottled(details *pb.Error) bool {
	return details.Code == pb.ErrorCode_ERROR_CODE_QUOTA_EXCEEDED && details.RetryAfterMs > 0 &&
		call.request.Commit.GetSequence() != 0
}

// GetPolicy implements client.Client.GetPolicy.
func (r *Router) GetPolicy(ctx context.Context, request *pb.GetPolicyRequest) (*pb.Policy, error) {
	if err := policy.ValidatePrefix(request.Prefix); err != nil {
		return nil, NewRequestError(err)
	}
	response, err := r.executeForPrefix(ctx, request.Prefix, &call{request: pb.Request{GetPolicy: request.CloneVT()}})
	return response.GetPolicy(), err
}

// SetPolicy implements client.Client.SetPolicy. Each request expects the revision that was read before it. The one
// that succeeds ends that revision, so no delayed attempt can take effect after the call.
func (r *Router) SetPolicy(ctx context.Context, request *pb.SetPolicyRequest) (*pb.Policy, error) {
	if err := policy.ValidateChange(request); err != nil {
		return nil, NewRequestError(err)
	}
	if _, hasTimeout := sched.GetRemainingTime(ctx, r.dispatcher.runtime); !hasTimeout {
		var cancel context.CancelFunc
		ctx, cancel = sched.WithTimeout(ctx, r.dispatcher.runtime, min(r.dispatcher.options.Timeout, maxTimeout))
		defer cancel()
	}
	for isSent := false; ; {
		var response *pb.Response
		current, err := r.GetPolicy(ctx, &pb.GetPolicyRequest{Prefix: request.Prefix})
		if err == nil {
			change := request.CloneVT()
			change.ExpectedRevision, isSent = new(current.Revision), true
			response, err = r.executeForPrefix(ctx, request.Prefix, &call{request: pb.Request{SetPolicy: change}})
		}
		switch {
		case err == nil || !isSent || errors.Is(err, CodeError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)):
			return response.GetPolicy(), err
		case !errors.Is(err, CodeError(pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT)):
			details := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
				"the change of the policy may take effect; repeat it: %v", err)
			return nil, &requestError{details: details, cause: ctx.Err()}
		}
	}
}

// GetUsage implements client.Client.GetUsage.
func (r *Router) GetUsage(ctx context.Context, request *pb.GetUsageRequest) (*pb.Usage, error) {
	if err := backend.ValidateList(request.Prefix, 0); err != nil {
		return nil, NewRequestError(err)
	}
	response, err := r.executeForPrefix(ctx, request.Prefix, &call{request: pb.Request{GetUsage: request.CloneVT()}})
	return response.GetUsage(), err
}

// GetPrefixRange returns the hashes of the sessions with prefix, for a node whose router has the partition map.
func (r *Router) GetPrefixRange(prefix string) keyspace.Range {
	return r.GetScheme().GetPrefixRange(prefix)
}

// VisitPartitions is visitPartitions for a node.
func (r *Router) VisitPartitions(
	ctx context.Context, hashes keyspace.Range,
	visit func(context.Context, keyspace.Range) (lastHash uint64, err error),
) error {
	return r.visitPartitions(ctx, hashes, visit)
}

// QueryPartition sends a node's request to the leader of hash.
func (r *Router) QueryPartition(
	ctx context.Context, hash uint64, request *tenancypb.TenancyRequest,
) (*tenancypb.TenancyResponse, error) {
	body, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	response, err := r.ForwardQuery(ctx, &pb.NodeQuery{Hash: hash, Body: body})
	if err != nil {
		return nil, err
	}
	decoded := new(tenancypb.TenancyResponse)
	return decoded, decoded.UnmarshalVT(response.GetNodeQuery().GetBody())
}
