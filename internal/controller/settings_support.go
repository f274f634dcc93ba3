package controller

import (
	"fmt"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// checkSettingsSupport fails if a node may ignore the change from the settings of clusterMap to requested. The map's
// format version covers the silent nodes, and reports, which may be nil, the downgraded ones.
func checkSettingsSupport(
	clusterMap *clustermap.Map, reports map[uint64]*controllerpb.NodeReport, requested *pb.ClusterSettings,
) error {
	current, next := clustersettings.FromProto(clusterMap.GetSettings()), clustersettings.FromProto(requested)
	if current == next {
		return nil
	}
	version, release := uint32(format.PlainVersion), "0.2"
	if current.BufferLimitOverride != next.BufferLimitOverride || current.IndexLimit != next.IndexLimit {
		version, release = format.MetadataVersion, "0.3.0"
	}
	const refusal = "this change is refused until every node has version %s or later; upgrade or decommission %s"
	if clusterMap.GetFormatVersion() < version {
		return fmt.Errorf(refusal, release, "the others")
	}
	for _, node := range clusterMap.Nodes {
		if clustermap.LacksFormatVersion(node, reports[node.Id], version) {
			return fmt.Errorf(refusal, release, node.Address)
		}
	}
	return nil
}

// mayOmitLimits reports whether requested removes a limit, and can come from a client that knows only the durations.
func mayOmitLimits(committed, requested *pb.ClusterSettings) bool {
	removeLimits := func(values clustersettings.Values) clustersettings.Values {
		values.BufferLimitOverride, values.IndexLimit = 0, 0
		return values
	}
	current, next := clustersettings.FromProto(committed), clustersettings.FromProto(requested)
	return current != removeLimits(current) && next == removeLimits(next) && next != removeLimits(current)
}
