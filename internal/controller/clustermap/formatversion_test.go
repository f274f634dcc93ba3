package clustermap

import (
	"testing"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

type nodeReports struct {
	Observations
	byID map[uint64]*controllerpb.NodeReport
}

func (r nodeReports) GetNodeReport(id uint64) *controllerpb.NodeReport { return r.byID[id] }

func TestRecoveredMapAdoptsTheFormatVersionsOfANode(t *testing.T) {
	for _, reportedActive := range []uint32{4, 5} {
		draft := (&Map{Nodes: []*Node{{Id: 1}, {Id: 2}}, Groups: []*Group{{FirstHash: ControllerID}}}).NewDraft()
		draft.AdvanceFormatVersion(nodeReports{byID: map[uint64]*controllerpb.NodeReport{
			2: {PreparedFormatVersion: 5, ActiveFormatVersion: reportedActive},
		}})
		if prepared, active := draft.GetFormatVersions(); prepared != 5 || uint32(active) != reportedActive {
			t.Errorf("the prepared and active versions are %d and %d, expected 5 and %d",
				prepared, active, reportedActive)
		}
	}
}
