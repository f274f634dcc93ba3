package timeouts

import (
	"testing"
	"time"
)

func TestControllerTimeoutsAreOrdered(t *testing.T) {
	for _, relation := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{2 * AgentPollInterval, ReportInterval, "a node that searches for a leader reports no more often than others"},
		{2 * LargeClusterReportInterval, PeerRefusalExpiry, "status forgets a refused node after one lost report"},
		{3*LargeClusterReportInterval + AgentPollInterval, BalancingDelay, "a new leader balances onto silent nodes"},
		{5 * LargeClusterReportInterval, OperatorRequest, "the reports of a finalization outlast its command"},
		{LargeClusterReportInterval, SettlingDelay, "a new partition is placed before its first report"},
		{AgentPollInterval, RepairInterval, "every step of the leader plans repairs"},
		{2 * AgentPollInterval, ControlRequestLifetime, "a request expires between its proposal and the next step"},
		{ErasureProbe, ControllerCall, "one silent node makes the leader's status time out"},
		{ControlResendInterval, PeerRead, "one lost message fails a read from another replica"},
		{ControlResendInterval, LocationProbeInterval, "one lost message fails a round of probes"},
		{2 * ControlResendInterval, LossProbe, "recover takes a node for silent after two lost messages"},
		{2 * ControlResendInterval, TakeoverProbe, "init takes a node for silent after two lost messages"},
		{LossProbe + AbandonmentStepInterval, WriteSuspension, "a node accepts writes between two steps of a recovery"},
		{ControlResendInterval, AbandonmentDelay, "a node restarts before it can repeat a lost response"},
	} {
		if relation.shorter >= relation.longer {
			t.Errorf("%v is not below %v, so %s", relation.shorter, relation.longer, relation.otherwise)
		}
	}
}
