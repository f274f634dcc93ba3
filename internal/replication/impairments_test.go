package replication

import (
	"testing"
	"time"
)

func TestOnlyAPeerWithFewerImpairmentsIsPreferred(t *testing.T) {
	const healthy = impairmentsReported
	for _, test := range []struct {
		local, peer          Impairments
		duration             time.Duration
		isPreferred, isWorse bool
	}{
		{healthy | ImpairedFiles, healthy, diskHandoverDelay, true, false},
		{healthy | ImpairedStore, healthy, diskHandoverDelay, false, false},
		{healthy | ImpairedStore, healthy, storeHandoverDelay, true, false},
		{healthy | ImpairedStore, healthy | ImpairedStore, time.Hour, false, false},
		{healthy | ImpairedStore | ImpairedFiles, healthy | ImpairedStore, diskHandoverDelay, true, false},
		{healthy | ImpairedStore, healthy | ImpairedFiles, time.Hour, false, true},
		{healthy | ImpairedLog, healthy, diskHandoverDelay, true, false},
		{healthy, healthy | ImpairedLog, time.Hour, false, true},
		{healthy | ImpairedStore | ImpairedLog, healthy | ImpairedStore, diskHandoverDelay, true, false},
		{healthy | ImpairedStore, healthy | ImpairedLog, storeHandoverDelay, true, false},
		{healthy | ImpairedLog, 0, time.Hour, false, false},
		{healthy | ImpairedStore, 0, time.Hour, false, false},
	} {
		health := peerHealth{impairments: test.peer}
		health.compareImpairments(test.local, time.Second)
		health.compareImpairments(test.local, time.Second+test.duration)
		if health.isPreferred != test.isPreferred || health.isWorse != test.isWorse {
			t.Errorf("the result for %+v is %+v", test, health)
		}
	}
}
