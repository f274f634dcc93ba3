package simulation

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// harmfulFlags would break the history check or the erasure check if they had an effect.
var harmfulFlags = clustersettings.Values{
	Retention: time.Second, EraseDeadline: 1000 * time.Hour, DedupWindow: time.Second,
}

// changeSettings is qcommit settings set, with confirmation, through target.
func (sim *simulatedCluster) changeSettings(target *machine, change func(*clustersettings.Values)) error {
	_, err := callMachine(sim, target, 20*time.Second, func(ctx context.Context) (*pb.ClusterSettings, error) {
		agent := target.node.Agent()
		status, err := agent.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		values := clustersettings.FromProto(status.Settings)
		change(&values)
		return agent.ChangeSettings(ctx, &pb.ChangeSettingsRequest{
			Settings: values.ToProto(status.Settings.GetRevision() + 1), IsDeletionConfirmed: true,
		})
	})
	return err
}

// changeRetention restarts all compactions and collections. No session is old enough to expire.
func (sim *simulatedCluster) changeRetention(target *machine) {
	const year = 365 * 24 * time.Hour
	retention := time.Duration(1+sim.random.IntN(50)) * year
	// Other faults may prevent the change.
	if sim.changeSettings(target, func(values *clustersettings.Values) { values.Retention = retention }) == nil {
		sim.countEvent("settings changed")
	}
}

// restartWithHarmfulFlags keeps the flags for all later processes of target.
func (sim *simulatedCluster) restartWithHarmfulFlags(target *machine) {
	target.flags = &harmfulFlags
	sim.crashMachines(false, target)
}
