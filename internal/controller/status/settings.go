package status

import (
	"slices"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
)

// inspectSettingFlags finds the flags that were given to a node and differ from the cluster's settings.
func (f findings) inspectSettingFlags(input Input) {
	if input.Settings == nil {
		return
	}
	clusterValues := clustersettings.FromProto(input.Settings)
	for _, node := range input.Map.Nodes {
		flags := input.Observations.GetNodeReport(node.Id).GetSettingFlags()
		flagValues := clustersettings.FromProto(flags.GetValues())
		for _, definition := range clustersettings.Definitions {
			flagValue, clusterValue := *definition.GetField(&flagValues), *definition.GetField(&clusterValues)
			if flagValue != clusterValue && slices.Contains(flags.GetExplicitNames(), definition.Name) {
				f.addSubject("flag_ignored", clustermap.FormatID(node.Id),
					"%s has --%s %s, the cluster has %s", node.Address, definition.Name,
					clustersettings.FormatDuration(flagValue), clustersettings.FormatDuration(clusterValue))
			}
		}
	}
}
