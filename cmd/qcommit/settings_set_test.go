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

func TestSettingsSetSendsNoLimitThatANodeIgnores(t *testing.T) {
	for _, testCase := range []struct{ version, flag, expectedError string }{
		{"0.2.0-dev+51fb73e", "--buffer-limit=64MiB", "upgrade or decommission second"},
		{"0.2.0-dev", "--index-limit=1GiB", "upgrade or decommission second"},
		{"0.2.0-dev", "--dedup-window=2m", "injected failure"},
		{"0.3.0", "--buffer-limit=64MiB", "injected failure"},
		{"", "--buffer-limit=64MiB", "injected failure"},
	} {
		admin := failingSettingsAdmin{code: codes.Aborted, nodes: []*pb.NodeStatus{
			{Address: "first", Version: "0.3.0"}, {Address: "second", Version: testCase.version},
		}}
		err := runWithAdminServer(t, admin, "settings", "set", testCase.flag)
		if err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("error for %+v = %v", testCase, err)
		}
	}
}
