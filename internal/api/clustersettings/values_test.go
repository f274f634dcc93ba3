package clustersettings

import (
	"testing"
	"time"
)

func TestChooseInitial(t *testing.T) {
	short := Values{Retention: time.Second, EraseDeadline: 5 * time.Second, DedupWindow: time.Second}
	long := Values{Retention: time.Hour, EraseDeadline: 48 * time.Hour, DedupWindow: time.Hour}
	safest := Values{Retention: 0, EraseDeadline: 5 * time.Second, DedupWindow: time.Hour}
	undecided := Values{}
	for name, test := range map[string]struct {
		reported  []Values
		nodeCount int
		expected  Values
	}{
		"one different node":      {[]Values{short, long, long}, 3, long},
		"one node without flags":  {[]Values{GetDefaults(), short, short}, 3, short},
		"no majority":             {[]Values{short, long, GetDefaults()}, 3, safest},
		"first upgraded node":     {[]Values{short}, 3, undecided},
		"half of the nodes":       {[]Values{short, short}, 4, undecided},
		"upgraded nodes disagree": {[]Values{short, long}, 3, undecided},
		"upgraded majority":       {[]Values{long, long}, 3, long},
	} {
		if actual := FromProto(ChooseInitial(test.reported, test.nodeCount)); actual != test.expected {
			t.Errorf("%s: got %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestFlagsWeakenNothingBeforeSettingsArrive(t *testing.T) {
	flags := Values{Retention: time.Second, EraseDeadline: 100 * time.Hour, DedupWindow: time.Second}
	if actual := NewCurrent(flags).Get(); actual != GetDefaults() {
		t.Errorf("got %+v, expected the defaults", actual)
	}
}
