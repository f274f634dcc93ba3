package simulation

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// RunRoutingKeySeed is RunSeed with sessions of skewed routing keys. The hottest key spans two partitions. Every second
// cluster starts without routing keys, and its operator tries to enable them while the first such sessions appear.
func RunRoutingKeySeed(seed uint64, logOutput io.Writer) (Report, error) {
	return runScript(seed, logOutput, func(sim *simulatedCluster) {
		isUpgraded := seed%2 == 1
		sim.settings.partitionCount, sim.settings.oldBinaryProbability = 3, 0
		if isUpgraded {
			sim.settings.oldBinaryProbability = 1
		}
		sim.runRandomFaults(seed, func() {
			sim.assignRoutingKeys()
			if isUpgraded {
				sim.advanceUpgrade(sim.machines[0])
				sim.startRoutingKeySwitch()
			}
		})
	})
}

// findKeyOfHash returns a prefix with a routing key whose range contains hash.
func findKeyOfHash(hash uint64) string {
	for number := 0; ; number++ {
		if prefix := fmt.Sprintf("{%d}/", number); keyspace.Keyed.GetPrefixRange(prefix).ContainsHash(hash) {
			return prefix
		}
	}
}

// assignRoutingKeys gives half of the sessions one key, and a quarter another or their own.
func (sim *simulatedCluster) assignRoutingKeys() {
	hotPrefix := findKeyOfHash(math.MaxUint64 / 3)
	for index, renamed := range sim.sessions {
		switch {
		case index%2 == 0:
			renamed.id = fmt.Sprint(hotPrefix, index)
		case index%8 == 1:
			renamed.id = fmt.Sprint("{b}/", index)
		case index%8 == 5:
			renamed.id = fmt.Sprintf("{%d}/", index)
		}
	}
}

// startRoutingKeySwitch returns at about the time of the switch, so that the workload's first commits race with it.
func (sim *simulatedCluster) startRoutingKeySwitch() {
	sim.main.Go(func() {
		for range 5 {
			if sim.enableRoutingKeys(drawElement(sim.random, sim.machines...)) == nil {
				sim.countEvent("enabled routing keys")
				return
			}
			sim.countEvent("failed attempt to enable routing keys")
			sim.sleep(sim.random.drawDuration(100*time.Millisecond, 5*time.Second))
		}
	})
	sim.sleep(sim.random.drawDuration(100*time.Millisecond, 2*time.Second))
}

func (sim *simulatedCluster) enableRoutingKeys(target *machine) error {
	_, err := callMachine(sim, target, 20*time.Second,
		func(ctx context.Context) (*pb.EnableRoutingKeysResponse, error) {
			return target.node.Agent().Upgrader().EnableRoutingKeys(ctx, &pb.EnableRoutingKeysRequest{})
		})
	return err
}

// getGroupPrefix returns a session ID up to its first slash, which follows any routing key.
func getGroupPrefix(sessionID string) string {
	return sessionID[:max(2, strings.IndexByte(sessionID, '/')+1)]
}

// getRoutingHash uses the partition map of m, which is running.
func (m *machine) getRoutingHash(sessionID string) uint64 {
	return uint64(keyspace.GetScheme(m.node.Agent().GetRoutes()).GetRoutingHash(sessionID))
}
