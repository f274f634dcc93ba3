package controller

import (
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// mayOmitLimits reports whether requested removes a limit, and can come from a client that knows only the durations.
func mayOmitLimits(committed, requested *pb.ClusterSettings) bool {
	removeLimits := func(values clustersettings.Values) clustersettings.Values {
		values.BufferLimitOverride, values.IndexLimit = 0, 0
		return values
	}
	current, next := clustersettings.FromProto(committed), clustersettings.FromProto(requested)
	return current != removeLimits(current) && next == removeLimits(next) && next != removeLimits(current)
}
