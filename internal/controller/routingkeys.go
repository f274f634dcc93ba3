package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// routingKeyAttempt is what a controller leader knows of the last attempt to enable routing keys.
type routingKeyAttempt struct {
	step      uint32
	startTime time.Duration
	// failure is empty unless this leader has ended the attempt.
	failure string
}

// EnableRoutingKeys returns when every partition serves with routing keys. Its errors are gRPC statuses.
func (u *Upgrader) EnableRoutingKeys(
	ctx context.Context, _ *pb.EnableRoutingKeysRequest,
) (*pb.EnableRoutingKeysResponse, error) {
	clusterMap := u.agent.getMap()
	if _, active := clusterMap.GetFormatVersions(); active < clusterformat.RoutingKeys {
		return nil, channel.NewRefusal("nothing was changed, because routing keys need format version %d, and the "+
			"cluster has %d; run qcommit upgrade finalize first", clusterformat.RoutingKeys, active)
	}
	content := &controllerpb.ControlMessage_EnableRoutingKeys{EnableRoutingKeys: clusterMap.GetRoutingKeyStep()}
	if _, err := u.agent.callLeader(ctx, &message{Content: content}, timeouts.OperatorRequest); err != nil {
		return nil, err
	}
	return &pb.EnableRoutingKeysResponse{}, nil
}

// advanceRoutingKeys also ends an attempt that takes too long, because the other partitions refuse requests meanwhile.
func (l *leader) advanceRoutingKeys(draft *clustermap.Draft, now time.Duration) {
	attempt := &l.routingKeyAttempt
	if step := draft.GetRoutingKeyStep(); format.IsReservingStep(step) && step != attempt.step {
		*attempt = routingKeyAttempt{step: step, startTime: now}
	}
	refusing := draft.AdvanceRoutingKeys(l.observations)
	switch {
	case refusing != nil:
		attempt.failure = fmt.Sprintf("partition %016x has a session ID that starts with {key}; list them with "+
			"qcommit list --prefix '{'; a deleted one counts until it is erased", refusing.FirstHash)
	case !draft.GetHasRoutingKeys() && format.IsReservingStep(attempt.step) &&
		draft.GetRoutingKeyStep() == attempt.step && now-attempt.startTime > timeouts.RoutingKeyAttempt:
		draft.RaiseRoutingKeyStep(attempt.step + 1)
		attempt.failure = fmt.Sprintf("not every partition has published its consent within %v; see qcommit status",
			timeouts.RoutingKeyAttempt)
	}
}

// serveRoutingKeys starts or joins the attempt that follows seenStep, and answers when that has ended.
func (l *leader) serveRoutingKeys(draft *clustermap.Draft, seenStep uint32) *message {
	lacksRoutingKeys := func(group *clustermap.Group) bool {
		return !l.observations.GetLeaderReport(group).GetHasRoutingKeys()
	}
	switch step := seenStep | 1; {
	case l.clusterMap.GetHasRoutingKeys() && !slices.ContainsFunc(draft.GetPartitions(), lacksRoutingKeys):
		return &message{}
	case draft.GetHasRoutingKeys():
	case l.clusterMap.GetRoutingKeyStep() > step:
		return channel.NewErrorResponse(codes.FailedPrecondition, "routing keys remain off, because %s",
			cmp.Or(l.routingKeyAttempt.failure, "the attempt was interrupted; repeat the command"))
	default:
		draft.RaiseRoutingKeyStep(step)
	}
	return nil
}
