package admission

import (
	"os"
	"strconv"
)

// These variables select the prototypes that journal/fair-queue.md compares.
var (
	Sticky         = readOption("X_STICKY", 0)
	PauseDivisor   = readOption("X_DIV", 5)
	LagMs          = readOption("X_LAG", 100)
	UsesSeed       = readOption("X_SEED", 1)
	RefusesEarly   = readOption("X_EARLY", 1)
	FollowsLoop    = readOption("X_LOOP", 1)
	RoundLength    = readOption("X_ROUND", 64)
	Window         = readOption("X_WINDOW", 0)
	Rate           = readOption("X_RATE", 0)
	MaxActiveCount = readOption("X_CPU", 0)
)

func readOption(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}
