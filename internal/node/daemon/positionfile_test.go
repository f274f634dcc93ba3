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

func TestRetiredCopyKeepsPositionFileOfRunningNode(t *testing.T) {
	nodeID := rand.Uint64()
	runningFile, err := openPositionFile(nodeID)
	if err != nil {
		t.Skip(err)
	}
	defer closePositionFile(runningFile, true)
	retiredFile, err := openPositionFile(nodeID)
	if err != nil {
		t.Fatal(err)
	}
	closePositionFile(retiredFile, true)
	if _, err := os.Stat(runningFile.Name()); err != nil {
		t.Errorf("Stat returned %v, expected the position file of the running node", err)
	}
}
