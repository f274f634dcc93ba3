package timeouts

import "time"

// The durations of the Helm chart's rollout controller.
const (
	// RolloutInterval is the pause between two iterations, each of which probes every node once.
	RolloutInterval = time.Second
	// RolloutStopCheck covers the last two rounds of probes of one node's answer.
	RolloutStopCheck = 3 * ControllerCall
	// RolloutIteration bounds the age of the state on which an iteration acts.
	RolloutIteration = 30 * time.Second
)
