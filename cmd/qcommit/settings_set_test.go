package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// failingSettingsAdmin fails ChangeSettings with code.
type failingSettingsAdmin struct {
	pb.UnimplementedAdminServer
	code  codes.Code
	nodes []*pb.NodeStatus
}

func (a failingSettingsAdmin) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.ClusterStatus, error) {
	values := clustersettings.Values{EraseDeadline: time.Hour, DedupWindow: time.Minute}
	return &pb.ClusterStatus{Settings: values.ToProto(1), Nodes: a.nodes}, nil
}

func (a failingSettingsAdmin) ChangeSettings(context.Context, *pb.ChangeSettingsRequest) (*pb.ClusterSettings, error) {
	return nil, status.Error(a.code, "injected failure")
}

func TestSettingsSetReportsAnUnknownOutcome(t *testing.T) {
	for code, isOutcomeUnknown := range map[codes.Code]bool{
		codes.Unavailable: true, codes.DeadlineExceeded: true, codes.Canceled: true,
		codes.FailedPrecondition: false, codes.PermissionDenied: false,
	} {
		err := runWithAdminServer(t, failingSettingsAdmin{code: code}, "settings", "set", "--dedup-window=2m")
		if err == nil || !strings.Contains(err.Error(), "injected failure") ||
			strings.Contains(err.Error(), "can take effect") != isOutcomeUnknown {
			t.Errorf("error for %v = %v; expected the cause, and unknown outcome = %t", code, err, isOutcomeUnknown)
		}
	}
}
