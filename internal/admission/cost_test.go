package admission

import "testing"

func TestOnlySmallSequencedCommitsCostLess(t *testing.T) {
	for size, expected := range map[int]int{0: 512, 200: 800, 1000: 3048, MaxChargedSize + 1: 2048} {
		if actual := GetSequencedCost(size); actual != expected {
			t.Errorf("size %d: cost = %d; expected %d", size, actual, expected)
		}
	}
}
