// Package experiment holds the switches of prototypes that are being measured.
package experiment

import (
	"os"
	"time"
)

// HasFastPath lets the holder of a session commit in two hops. Every node and every Go client of a cluster needs
// the same value. It is off because it is a prototype that breaks some promises (journal/fast-path.md).
var HasFastPath = os.Getenv("QCOMMIT_EXPERIMENT_FAST_PATH") == "1"

// OmitsDirectAck makes a leader name no voters, which saves the followers' packets to clients and costs a hop.
var OmitsDirectAck = os.Getenv("QCOMMIT_EXPERIMENT_NO_DIRECT_ACK") == "1"

// RoundInterval, unless it is nil, is the time between the intake's passes at every load. A longer one saves
// packets and syncs, and adds half of itself to the median latency.
var RoundInterval = parseDuration("QCOMMIT_EXPERIMENT_ROUND_INTERVAL")

func parseDuration(variable string) *time.Duration {
	if os.Getenv(variable) == "" {
		return nil
	}
	duration, err := time.ParseDuration(os.Getenv(variable))
	if err != nil {
		panic(variable + ": " + err.Error())
	}
	return &duration
}
