package clustermap

import (
	"fmt"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
)

// GetFormatVersions returns the cluster's format versions. prepared exceeds active only during a finalization.
func (m *Map) GetFormatVersions() (prepared, active clusterformat.Version) {
	record := m.GetGroup(ControllerID)
	active = max(clusterformat.Oldest, clusterformat.Version(record.GetActiveFormatVersion()))
	return max(active, clusterformat.Version(record.GetPreparedFormatVersion())), active
}

// CheckFormatSupport fails unless every node that can still take part in the cluster reports support for version.
func (m *Map) CheckFormatSupport(observed Observations, version clusterformat.Version) error {
	for _, node := range m.Nodes {
		switch report := observed.GetNodeReport(node.Id); {
		case IsExcluded(node):
		case report == nil:
			return fmt.Errorf("node %s does not report, so its release is unknown; start or decommission it",
				node.Address)
		case report.SupportedFormatVersion < uint32(version):
			return fmt.Errorf("node %s supports format version %d, expected %d; upgrade or decommission it",
				node.Address, report.SupportedFormatVersion, version)
		}
	}
	return nil
}

// PrepareFormatVersion asks every node to make its disk refuse the binaries that lack version.
func (d *Draft) PrepareFormatVersion(version clusterformat.Version) {
	if prepared, _ := d.GetFormatVersions(); version > prepared {
		d.EditGroup(d.GetGroup(ControllerID)).PreparedFormatVersion = uint32(version)
	}
}

// AdvanceFormatVersion activates the version that every node has prepared. It also adopts the versions of any single
// node, because a recovery can continue from a map that predates them.
func (d *Draft) AdvanceFormatVersion(observed Observations) {
	preparedByAll, previous := d.GetFormatVersions()
	active := previous
	for _, node := range d.Nodes {
		if report := observed.GetNodeReport(node.Id); !IsExcluded(node) {
			prepared := clusterformat.Version(report.GetPreparedFormatVersion())
			d.PrepareFormatVersion(prepared)
			preparedByAll = min(preparedByAll, prepared)
			active = max(active, clusterformat.Version(report.GetActiveFormatVersion()))
		}
	}
	if active = max(active, preparedByAll); active > previous {
		d.EditGroup(d.GetGroup(ControllerID)).ActiveFormatVersion = uint32(active)
	}
}
