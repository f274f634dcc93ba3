package daemon

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"
)

func TestPositionFileIsRemovedOnlyAtRetirement(t *testing.T) {
	nodeID := rand.Uint64()
	for _, isRetired := range []bool{false, true} {
		file, err := openPositionFile(nodeID)
		if err != nil {
			t.Skip(err)
		}
		closePositionFile(file, isRetired)
		if _, err := os.Stat(file.Name()); errors.Is(err, os.ErrNotExist) != isRetired {
			t.Errorf("isRetired is %t, and Stat returned %v", isRetired, err)
		}
	}
}
