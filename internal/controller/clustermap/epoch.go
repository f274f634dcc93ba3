package clustermap

import "github.com/qcommit/qcommit/internal/replication"

// The high bits of an epoch are the generation of the last recovery, which the bucket orders, and the low bits count
// the controller's term gaps. The map of a recovered cluster is therefore newer than every map of its lost nodes, whose
// epochs no survivor needs to know.
const (
	generationShift = 32
	termMask        = 1<<generationShift - 1
)

// GetRecoveryEpoch returns an epoch above those of all histories before the recovery with generation.
func GetRecoveryEpoch(generation uint64) uint64 { return generation << generationShift }

// GetTermEpoch returns the lowest epoch of a controller leader in term, whose committed map has epoch.
func GetTermEpoch(epoch, term uint64) uint64 {
	termCount := term & termMask
	return max(epoch, term)&^termMask + termCount - termCount%replication.TermGap
}
