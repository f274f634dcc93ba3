package placement

import (
	"cmp"
	"math"
	"slices"
)

// MaxIncomingCount is the number of replicas that one node copies at a time.
const MaxIncomingCount = 2

// The relative deviations from the mean beyond which a node is balanced.
const (
	loadTolerance       = 0.2
	leaderLoadTolerance = 0.35
)

// PlanRepairs moves replicas off leaving nodes, as far as live nodes can receive them, and applies
// the moves to the layout. A partition moves one replica per call.
func (l *Layout) PlanRepairs() []Move {
	var moves []Move
	for index := range l.partitions {
		partition := &l.partitions[index]
		position := slices.IndexFunc(partition.Replicas[:], func(node int) bool {
			return l.nodes[node].State == Leaving
		})
		if position < 0 || partition.IsLeaderless {
			continue
		}
		moves = append(moves, l.PlanReplacement(index, position)...)
	}
	return moves
}

// PlanReplacement moves the replica at position of the partition with index, if a live node can receive it, and
// applies the move to the layout.
func (l *Layout) PlanReplacement(index, position int) []Move {
	return l.planReplacementIf(index, position, func(Assignment) bool { return true })
}

// PlanHealthyReplacement is PlanReplacement, but only to a node that is neither impaired nor a failed destination, and
// only if the partition then covers at least minZoneCount zones.
func (l *Layout) PlanHealthyReplacement(index, position, minZoneCount int) []Move {
	return l.planReplacementIf(index, position, func(assignment Assignment) bool {
		return l.getPenalty(&l.partitions[index], assignment.Replicas[position]) == 0 &&
			l.countZones(assignment.Replicas[:]) >= minZoneCount
	})
}

func (l *Layout) planReplacementIf(index, position int, isAcceptable func(Assignment) bool) []Move {
	assignment, isFound := l.findReplacement(&l.partitions[index], position)
	if !isFound || !isAcceptable(assignment) {
		return nil
	}
	move := Move{Partition: index, Assignment: assignment}
	l.applyMove(move)
	return []Move{move}
}

// getPenalty orders the destinations of partition: healthy nodes (0), impaired nodes, and then the failed destinations,
// oldest first, so that a repair tries every node before it repeats one.
func (l *Layout) getPenalty(partition *Partition, node int) int {
	if index := slices.Index(partition.failedDestinations, node); index >= 0 {
		return 2 + index
	}
	if l.nodes[node].IsImpaired {
		return 1
	}
	return 0
}

// findReplacement returns the cheapest of the assignments that replace the replica at position, have the lowest penalty
// and then cover the most zones. It fails if all of their destinations are at MaxIncomingCount.
func (l *Layout) findReplacement(partition *Partition, position int) (best Assignment, isFound bool) {
	l.updateUsage(partition, -1)
	defer l.updateUsage(partition, 1)
	bestPenalty, bestZoneCount, bestCost := math.MaxInt, 0, math.Inf(1)
	for _, node := range l.liveNodes {
		if slices.Contains(partition.Replicas[:], node) {
			continue
		}
		candidate := partition.Assignment
		candidate.Replicas[position] = node
		penalty, zoneCount := l.getPenalty(partition, node), l.countZones(candidate.Replicas[:])
		order := cmp.Or(cmp.Compare(penalty, bestPenalty), cmp.Compare(bestZoneCount, zoneCount))
		if order < 0 {
			bestPenalty, bestZoneCount, bestCost, isFound = penalty, zoneCount, math.Inf(1), false
		}
		if order > 0 || l.usage[node].incomingCount >= MaxIncomingCount {
			continue
		}
		if candidate.Leader == partition.Replicas[position] {
			candidate.Leader = l.chooseLeader(candidate.Replicas)
		}
		if cost := l.getCost(candidate); cost < bestCost {
			best, bestCost, isFound = candidate, cost, true
		}
	}
	return best, isFound
}

// chooseLeader returns the best live node of replicas, or -1.
func (l *Layout) chooseLeader(replicas [ReplicaCount]int) int {
	best := -1
	for _, node := range replicas {
		if l.nodes[node].State == Live && (best < 0 || l.getLeaderCost(node) < l.getLeaderCost(best)) {
			best = node
		}
	}
	return best
}

// PlanBalancing spreads partitions over more zones, then plans at most one move for each node whose
// load is beyond the tolerance, and applies the moves to the layout.
func (l *Layout) PlanBalancing() []Move {
	moves := l.planZoneMoves()
	nodes := slices.Clone(l.liveNodes)
	getPriority := func(node int) float64 {
		excess, deficit := l.getImbalance(node)
		return max(excess, deficit)
	}
	slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(getPriority(b), getPriority(a)) })
	for _, node := range nodes {
		search := moveSearch{layout: l, bestGain: minimumGain * l.meanLoad}
		// A node can have both too many replicas and too few leaders.
		excess, deficit := l.getImbalance(node)
		if excess > 1 {
			search.searchMovesFrom(node)
		}
		if deficit > 1 {
			search.searchMovesTo(node)
		}
		if search.isFound {
			moves = append(moves, search.best)
			l.applyMove(search.best)
		}
	}
	return moves
}

// getImbalance returns how far a node's load or leader load is above and below the mean, in units of
// the tolerance.
func (l *Layout) getImbalance(node int) (excess, deficit float64) {
	if l.meanLoad == 0 {
		return 0, 0
	}
	load := (l.usage[node].Load/l.meanLoad - 1) / loadTolerance
	leaderLoad := (l.usage[node].LeaderLoad/l.meanLeaderLoad - 1) / leaderLoadTolerance
	return max(load, leaderLoad), -min(load, leaderLoad)
}

func (l *Layout) planZoneMoves() []Move {
	zones := map[string]bool{}
	for _, node := range l.liveNodes {
		zones[l.nodes[node].Zone] = true
	}
	var moves []Move
	for index := range l.partitions {
		partition := &l.partitions[index]
		zoneCount := l.countZones(partition.Replicas[:])
		if zoneCount >= min(len(zones), ReplicaCount) || !l.isMovable(partition) || !l.canStartCopy() {
			continue
		}
		redundant := -1 // The position of the most loaded replica that shares its zone.
		for position, node := range partition.Replicas {
			others := slices.Delete(slices.Clone(partition.Replicas[:]), position, position+1)
			if l.countZones(others) == zoneCount &&
				(redundant < 0 || l.usage[node].Load > l.usage[partition.Replicas[redundant]].Load) {
				redundant = position
			}
		}
		moves = append(moves, l.PlanHealthyReplacement(index, redundant, zoneCount+1)...)
	}
	return moves
}

func (l *Layout) isMovable(partition *Partition) bool {
	return !partition.IsBusy && !partition.IsLeaderless &&
		!slices.ContainsFunc(partition.Replicas[:], func(node int) bool { return l.nodes[node].State != Live })
}

// canStartCopy limits the balancing copies in the whole cluster, which all read from one store.
func (l *Layout) canStartCopy() bool {
	return l.copyCount < max(6, len(l.liveNodes)/4)
}

// moveSearch finds the move with the highest gain.
type moveSearch struct {
	layout   *Layout
	best     Move
	bestGain float64
	isFound  bool

	// The partition under consideration, whose usage is subtracted from the layout.
	index       int
	currentCost float64
}

func (s *moveSearch) searchMovesFrom(source int) {
	for _, index := range s.layout.usage[source].partitions {
		s.searchPartition(index, func(current Assignment) {
			if current.Leader == source {
				s.evaluateAssignment(Assignment{
					Replicas: current.Replicas, Leader: s.layout.chooseLeader(current.Replicas),
				}, 0)
			}
			position := slices.Index(current.Replicas[:], source)
			for _, destination := range s.layout.liveNodes {
				s.evaluateCopy(current, position, destination)
			}
		})
	}
}

func (s *moveSearch) searchMovesTo(destination int) {
	for index := range s.layout.partitions {
		s.searchPartition(index, func(current Assignment) {
			if slices.Contains(current.Replicas[:], destination) {
				s.evaluateAssignment(Assignment{Replicas: current.Replicas, Leader: destination}, 0)
			}
			for position := range ReplicaCount {
				s.evaluateCopy(current, position, destination)
			}
		})
	}
}

func (s *moveSearch) searchPartition(index int, considerMoves func(current Assignment)) {
	partition := &s.layout.partitions[index]
	if partition.Weight == 0 || !s.layout.isMovable(partition) {
		return
	}
	s.layout.updateUsage(partition, -1)
	s.index, s.currentCost = index, s.layout.getCost(partition.Assignment)
	considerMoves(partition.Assignment)
	s.layout.updateUsage(partition, 1)
}

// evaluateCopy evaluates replacing the replica at position by one on destination.
func (s *moveSearch) evaluateCopy(current Assignment, position, destination int) {
	layout := s.layout
	if !layout.canStartCopy() || layout.usage[destination].incomingCount >= MaxIncomingCount ||
		slices.Contains(current.Replicas[:], destination) {
		return
	}
	if layout.nodes[destination].IsFull || layout.getPenalty(&layout.partitions[s.index], destination) > 0 {
		return
	}
	candidate := current
	candidate.Replicas[position] = destination
	if layout.countZones(candidate.Replicas[:]) < layout.countZones(current.Replicas[:]) {
		return
	}
	if current.Leader != current.Replicas[position] {
		s.evaluateAssignment(candidate, copyCost)
	}
	candidate.Leader = layout.chooseLeader(candidate.Replicas)
	s.evaluateAssignment(candidate, copyCost)
}

func (s *moveSearch) evaluateAssignment(candidate Assignment, moveCost float64) {
	gain := s.currentCost - s.layout.getCost(candidate) - moveCost*s.layout.meanLoad
	if gain > s.bestGain+epsilon {
		s.best, s.bestGain, s.isFound = Move{Partition: s.index, Assignment: candidate}, gain, true
	}
}
