package status

import "github.com/qcommit/qcommit/internal/controller/clustermap"

// inspectFormatVersions finds the nodes that are refused for their release, or that delay a finalization.
func (f findings) inspectFormatVersions(input Input) {
	const subject = "%s (format version %d, expected %d)"
	prepared, _ := input.Map.GetFormatVersions()
	nodeIDs := map[string]string{}
	for _, node := range input.Map.Nodes {
		if !clustermap.OccupiesAddress(node) {
			continue
		}
		nodeIDs[node.Address] = clustermap.FormatID(node.Id)
		report := input.Observations.GetNodeReport(node.Id)
		if version := report.GetSupportedFormatVersion(); version != 0 && version < uint32(prepared) {
			f.addSubject("node_outdated", nodeIDs[node.Address], subject, node.Address, version, prepared)
		}
	}
	for _, peer := range input.RefusedPeers {
		f.addSubject("node_outdated", nodeIDs[peer.Address], subject, peer.Address, peer.Announced, peer.Required)
	}
}
