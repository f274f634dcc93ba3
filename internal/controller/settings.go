package controller

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The cluster's settings are part of the map. The bucket and each node's log hold a copy. Only
// ChangeSettings creates a revision after the first. A restore or a recovery discards map versions, so
// the leader always adopts the highest revision among all copies.

// settingsConfirmation holds values that the cluster had at some time after requestedAt.
type settingsConfirmation struct {
	values      clustersettings.Values
	requestedAt time.Duration
}

// followSettings passes the settings in the node's map to the node, unless it has a higher revision.
func (a *Agent) followSettings() {
	settings, applied := a.getMap().GetSettings(), a.options.Settings.GetRecord()
	if settings != nil && settings.Revision >= applied.GetRevision() && !proto.Equal(settings, applied) {
		a.options.ApplySettings(settings)
	}
}

// ConfirmSettings returns nil if a quorum of the controller had these values within
// timeouts.SettingsConfirmationLifetime. A node that was stopped or disconnected may have missed a change.
func (a *Agent) ConfirmSettings(ctx context.Context, values clustersettings.Values) error {
	confirmation, now := a.confirmation.Load(), a.options.Runtime.Elapsed()
	if confirmation == nil || confirmation.values != values ||
		now-confirmation.requestedAt > timeouts.SettingsConfirmationLifetime {
		content := &controllerpb.ControlMessage_GetSettings{GetSettings: &controllerpb.GetSettingsRequest{}}
		response, err := a.callLeader(ctx, &message{Content: content}, timeouts.OperatorRequest)
		if err != nil {
			return fmt.Errorf("confirm the cluster settings: %w", err)
		}
		clusterValues := clustersettings.FromProto(response.GetClusterSettings())
		confirmation = &settingsConfirmation{values: clusterValues, requestedAt: now}
		a.confirmation.Store(confirmation)
	}
	if confirmation.values != values {
		return fmt.Errorf("the node has the settings %+v, but the cluster has %+v", values, confirmation.values)
	}
	return nil
}

// ChangeSettings replaces the cluster's settings. Its errors are gRPC statuses.
func (a *Agent) ChangeSettings(ctx context.Context, request *pb.ChangeSettingsRequest) (*pb.ClusterSettings, error) {
	if err := clustersettings.FromProto(request.GetSettings()).Validate(); err != nil {
		return nil, grpcstatus.Error(codes.InvalidArgument, err.Error())
	}
	content := &controllerpb.ControlMessage_ChangeSettings{ChangeSettings: request}
	response, err := a.callLeader(ctx, &message{Content: content}, timeouts.SettingsChange)
	if grpcstatus.Code(err) == codes.Unavailable && proto.Equal(a.getMap().GetSettings(), request.Settings) {
		return nil, grpcstatus.Errorf(codes.Unavailable,
			"settings revision %d is in effect, but its copy in the bucket is not confirmed, "+
				"so a restore could lose it; the controller retries the upload", request.Settings.Revision)
	} else if grpcstatus.Code(err) == codes.Unavailable {
		return nil, grpcstatus.Errorf(codes.Unavailable, "%s; settings revision %d may have been applied",
			grpcstatus.Convert(err).Message(), request.Settings.GetRevision())
	}
	return response.GetClusterSettings(), err
}

func newSettingsResponse(settings *pb.ClusterSettings) *message {
	if settings == nil {
		return channel.NewErrorResponse(codes.Unavailable, "the cluster has not adopted its first settings")
	}
	return &message{Content: &controllerpb.ControlMessage_ClusterSettings{ClusterSettings: settings}}
}

// serveSettings answers only with the newest settings. A recovered controller may lack a revision that is
// in the bucket, and a deposed leader one that its successor has committed.
func (l *leader) serveSettings(request *message) {
	machine, inBucket := l.machine, l.getBucketSettings()
	if inBucket == nil || inBucket.settings.GetRevision() > l.clusterMap.GetSettings().GetRevision() {
		refusal := channel.NewErrorResponse(codes.Unavailable, "the controller has not read the bucket's settings")
		l.endpoint.Respond(request, refusal)
		return
	}
	l.postToLoop(func() {
		machine.group.Barrier(func(isConfirmed bool) {
			response := newNotLeaderResponse(l.address)
			if isConfirmed {
				response = newSettingsResponse(machine.clusterMap.GetSettings())
			}
			l.endpoint.Respond(request, response)
		})
	})
}

// serveSettingsChange answers once the requested revision is committed and in the bucket.
func (l *leader) serveSettingsChange(draft *clustermap.Draft, request *pb.ChangeSettingsRequest) *message {
	committed, requested := l.clusterMap.GetSettings(), request.GetSettings()
	oldRetention := clustersettings.FromProto(committed).Retention
	newRetention := clustersettings.FromProto(requested).Retention
	switch {
	case committed == nil || !proto.Equal(draft.GetSettings(), committed):
	case proto.Equal(committed, requested):
		if proto.Equal(l.getBucketSettings().getIntactSettings(), committed) {
			return newSettingsResponse(committed)
		}
	case requested.GetRevision() > 1 && requested.GetRevision() < committed.Revision:
		// The map has only the last revision, and this request may have created an earlier one.
		return channel.NewErrorResponse(codes.Aborted,
			"settings.revision is %d, and another change has created revision %d; this change may have been applied "+
				"before that one, so check the values with qcommit settings", requested.Revision, committed.Revision)
	case requested.GetRevision() != committed.Revision+1:
		return channel.NewErrorResponse(codes.Aborted,
			"settings.revision is %d, expected %d; another change came first, and this one had no effect",
			requested.GetRevision(), committed.Revision+1)
	case mayOmitLimits(committed, requested) && !request.IsLimitRemovalConfirmed:
		return channel.NewErrorResponse(codes.FailedPrecondition,
			"this change would also remove the buffer limit and the index limit, and is_limit_removal_confirmed is "+
				"false; use the qcommit command of the nodes' version")
	case clustersettings.IsRetentionShorter(newRetention, oldRetention) && !request.IsDeletionConfirmed:
		return channel.NewErrorResponse(codes.FailedPrecondition,
			"a retention of %s deletes sessions that the cluster now keeps, and is_deletion_confirmed is false",
			clustersettings.FormatDuration(newRetention))
	default:
		draft.SetSettings(requested)
		l.recordEraseTransition(draft, committed, requested)
	}
	return nil
}

// recordEraseTransition lets a shortened erase deadline count from the change for earlier removals.
func (l *leader) recordEraseTransition(draft *clustermap.Draft, previous, next *pb.ClusterSettings) {
	previousDeadline := clustersettings.FromProto(previous).EraseDeadline
	nextDeadline := clustersettings.FromProto(next).EraseDeadline
	if nextDeadline >= previousDeadline {
		return
	}
	now, record := l.getClusterTime(), draft.EditGroup(draft.GetGroup(GroupID))
	record.PreviousEraseDeadlineMs = status.GetOverdueAge(l.clusterMap, previousDeadline, now).Milliseconds()
	record.EraseTransitionEndTime = now.Add(nextDeadline).UnixMicro()
}

// reconcileSettings adopts the highest revision among the map, the bucket and the nodes. If there is
// none, because the cluster was initialized by a release without them, it creates the first from the flags.
func (l *leader) reconcileSettings(draft *clustermap.Draft) {
	inBucket := l.getBucketSettings()
	newest := draft.GetSettings()
	for _, node := range draft.Nodes {
		if reported := l.observations.reports[node.Id].GetSettings(); reported.GetRevision() > newest.GetRevision() {
			newest = reported
		}
	}
	switch {
	case inBucket == nil:
	case inBucket.settings.GetRevision() > newest.GetRevision():
		newest = inBucket.settings
	case newest == nil:
		newest = l.chooseInitialSettings(draft)
	}
	if newest != draft.GetSettings() {
		draft.SetSettings(newest)
	}
}

// chooseInitialSettings returns nil until enough nodes have reported their flags.
func (l *leader) chooseInitialSettings(draft *clustermap.Draft) *pb.ClusterSettings {
	var reported []clustersettings.Values
	nodeCount := 0
	for _, node := range draft.Nodes {
		if !clustermap.OccupiesAddress(node) {
			continue
		}
		nodeCount++
		if flags := l.observations.reports[node.Id].GetSettingFlags(); flags != nil {
			reported = append(reported, clustersettings.FromProto(flags.Values))
		}
	}
	return clustersettings.ChooseInitial(reported, nodeCount)
}
