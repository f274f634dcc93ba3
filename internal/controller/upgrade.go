package controller

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/shard"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Upgrader applies the cluster's format version to the node. Its exported methods are safe for concurrent use.
type Upgrader struct {
	formats  *clusterformat.Gate
	host     *shard.Set
	endpoint *channel.Endpoint
	agent    interface {
		getMap() *clustermap.Map
		callLeader(ctx context.Context, request *message, timeout time.Duration) (*message, error)
	}
}

// followMap stores the versions of the node's map, unless the binary does not support them.
func (u *Upgrader) followMap() {
	prepared, active := u.agent.getMap().GetFormatVersions()
	isNewer := prepared > u.formats.GetPreparedVersion() || active > u.formats.GetActiveVersion()
	if isNewer && prepared <= u.formats.GetSupportedVersion() {
		u.host.Post(func() { u.host.Identity().RaiseFormatVersions(prepared, active, u.host.AfterSync) })
	}
}

// CheckPeer fails unless requests may be forwarded to address. The client protocols announce no version, so it asks
// the node. That is unnecessary in a finalized cluster, in which no older binary can have a replica.
func (u *Upgrader) CheckPeer(ctx context.Context, address string) error {
	if u.formats.GetActiveVersion() > clusterformat.Oldest {
		return nil
	}
	_, err := u.endpoint.CallNode(ctx, address, channel.NewProbe(0, ""), timeouts.ControllerCall)
	return err
}

// FinalizeUpgrade activates the newest format version of the nodes' release. Its errors are gRPC statuses.
func (u *Upgrader) FinalizeUpgrade(
	ctx context.Context, request *pb.FinalizeUpgradeRequest,
) (*pb.FinalizeUpgradeResponse, error) {
	_, previous := u.agent.getMap().GetFormatVersions()
	content := &controllerpb.ControlMessage_FinalizeUpgrade{FinalizeUpgrade: request}
	response, err := u.agent.callLeader(ctx, &message{Content: content}, timeouts.OperatorRequest)
	if grpcstatus.Code(err) == codes.Unimplemented {
		return nil, channel.NewRefusal("the controller's leader runs release 0.4.0, and nothing was changed; " +
			"upgrade every node first")
	} else if err != nil {
		return nil, err
	}
	return &pb.FinalizeUpgradeResponse{
		PreviousFormatVersion: uint32(previous), FormatVersion: response.GetFinalization().GetFormatVersion(),
		DryRun: request.DryRun,
	}, nil
}

// serveFinalization only starts the preparation, which Draft.AdvanceFormatVersion completes even without the caller.
// It answers once the version is active on every node that reports.
func (l *leader) serveFinalization(draft *clustermap.Draft, request *pb.FinalizeUpgradeRequest) *message {
	target := l.formats.GetSupportedVersion()
	prepared, active := l.clusterMap.GetFormatVersions()
	if err := draft.CheckFormatSupport(l.observations, target); err != nil && active < target {
		if l.runtime.Elapsed()-l.startTime < l.agent.getUnreachableTimeout() {
			return nil // A healthy node may not have reported to this leader yet.
		}
		if prepared == target {
			return channel.NewErrorResponse(codes.FailedPrecondition,
				"the finalization has started and cannot be undone, but it waits, because %v", err)
		}
		return channel.NewErrorResponse(codes.FailedPrecondition, "nothing was changed, because %v", err)
	}
	isLagging := func(node *clustermap.Node) bool {
		report := l.observations.GetNodeReport(node.Id)
		return report != nil && !clustermap.IsExcluded(node) && report.ActiveFormatVersion < uint32(target)
	}
	if !request.GetDryRun() && (active < target || slices.ContainsFunc(draft.Nodes, isLagging)) {
		draft.PrepareFormatVersion(target)
		return nil
	}
	return &message{Content: &controllerpb.ControlMessage_Finalization{
		Finalization: &pb.FinalizeUpgradeResponse{FormatVersion: uint32(target)},
	}}
}
