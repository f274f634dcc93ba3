package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/history"
)

// selectMetadata has its own generator, so that the other settings of a seed do not depend on it.
func selectMetadata(s *settings, seed uint64) {
	random := generator{rand.New(rand.NewPCG(seed, 2))}
	s.usesMetadata = random.drawChance(0.5)
}

// drawMetadata returns a JSON string with a marker.
func (sim *simulatedCluster) drawMetadata() []byte {
	sim.lastMarker++
	padding := strings.Repeat("m", drawElement(sim.random, 0, 50, 1000))
	return fmt.Appendf(nil, `"%s%s"`, padding, appendMarker(nil, sim.lastMarker))
}

// addMetadata adds the metadata of commit if it cannot outlive the acknowledged write removal.
func (r removals) addMetadata(removal, commit *history.Operation, metadata []byte) {
	isDeleted := removal.Kind == history.KindDelete && commit.ReturnTime <= removal.CallTime
	isReplaced := removal.Request.Metadata != nil && commit.Result.Version < removal.Result.Version
	if isDeleted || isReplaced {
		for value := range findMarkers(metadata) {
			recordEarliest(r.messages, value, time.Duration(removal.ReturnTime))
		}
	}
}
