package status

import "testing"

func TestSharedZoneIsAProblemOnlyWithThreeLiveZones(t *testing.T) {
	for zones, hasProblem := range map[string]bool{"abc": false, "aabb": false, "aaaabc": true} {
		status := buildTestStatus(len(zones), func(o *fakeObservations) {
			for _, node := range o.clusterMap.Nodes {
				node.Zone = zones[node.Id-1 : node.Id]
			}
		})
		if status.IsHealthy == hasProblem || hasProblem && status.Problems[0].Code != "zone_shared" {
			t.Errorf("zones %s: got the problems %v, expected zone_shared: %t", zones, status.Problems, hasProblem)
		}
	}
}
