package simulation

import (
	"math"
	"math/rand/v2"
	"time"
)

// generator draws the simulation's own decisions.
type generator struct{ *rand.Rand }

func (g generator) drawChance(probability float64) bool { return g.Float64() < probability }

// drawDuration is log-uniform, so that every order of magnitude in the range is equally likely.
func (g generator) drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), g.Float64()))
}

func drawElement[T any](g generator, elements ...T) T { return elements[g.IntN(len(elements))] }
