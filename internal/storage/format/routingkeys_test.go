package format

import "testing"

func TestRestoreCompletesOnlyASwitchThatCanHaveAcceptedRoutingKeys(t *testing.T) {
	for _, test := range []struct {
		first, second *Manifest
		expected      bool
	}{
		{&Manifest{}, &Manifest{}, false},
		{&Manifest{RoutingKeyStep: 1}, &Manifest{}, false},
		{&Manifest{RoutingKeyStep: 1}, &Manifest{RoutingKeyStep: 3}, false},
		{&Manifest{RoutingKeyStep: 2}, &Manifest{RoutingKeyStep: 2}, false},
		{&Manifest{RoutingKeyStep: 3}, &Manifest{RoutingKeyStep: 3}, false},
		{&Manifest{}, &Manifest{RoutingKeyStep: 1, HasRoutingKeys: true}, true},
	} {
		test.second.LastVersion = 7
		UnifyRoutingKeys([]*Manifest{test.first, test.second}, false)
		if test.first.HasRoutingKeys != test.expected || test.second.HasRoutingKeys != test.expected ||
			test.first.RoutingKeyStep != 0 || (test.first.RoutingKeyVersion == 7) != test.expected {
			t.Errorf("the result is %+v", test)
		}
	}
}
