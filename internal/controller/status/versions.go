package status

import "github.com/qcommit/qcommit/internal/controller/clustermap"

// inspectFormatVersions finds the nodes that were downgraded, or have joined with an older binary.
func (f findings) inspectFormatVersions(input Input) {
	version := input.Map.GetFormatVersion()
	for _, node := range input.Map.Nodes {
		if report := input.Observations.GetNodeReport(node.Id); clustermap.LacksFormatVersion(node, report, version) {
			f.addSubject("node_outdated", clustermap.FormatID(node.Id), "%s (format version %d, expected %d)",
				node.Address, report.MaxBucketFormatVersion, version)
		}
	}
}
