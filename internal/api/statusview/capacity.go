package statusview

import (
	"fmt"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// formatCapacity says whether the survivors of a failure would have enough CPU for the present load.
func formatCapacity(capacity *pb.Capacity) string {
	if capacity == nil {
		return "unknown"
	}
	text := fmt.Sprintf("%.0f%% used, %s",
		100*capacity.Utilization, formatLoss("node", capacity.UtilizationAfterNodeLoss))
	if capacity.UtilizationAfterZoneLoss > 0 {
		text += ", " + formatLoss("zone", capacity.UtilizationAfterZoneLoss)
	}
	return text
}

func formatLoss(unit string, utilization float64) string {
	verdict := "enough"
	if utilization > 1 {
		verdict = "NOT enough"
	}
	return fmt.Sprintf("%s to lose a %s (%.0f%%)", verdict, unit, 100*utilization)
}
