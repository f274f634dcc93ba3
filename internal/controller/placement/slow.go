package placement

// PlanSlowLeaderMoves moves each leadership of a slow node to a live replica that is not slow, if one
// exists, and applies the moves to the layout.
func (l *Layout) PlanSlowLeaderMoves() []Move {
	var moves []Move
	for index, partition := range l.partitions {
		if !l.nodes[partition.Leader].IsSlow {
			continue
		}
		if leader := l.chooseFastLeader(partition.Replicas); leader >= 0 {
			move := Move{Partition: index, Assignment: Assignment{Replicas: partition.Replicas, Leader: leader}}
			moves = append(moves, move)
			l.applyMove(move)
		}
	}
	return moves
}

// chooseFastLeader returns -1 if no replica is live and fast. It weighs load by latency, so that the additional
// load does not make the next node slow.
func (l *Layout) chooseFastLeader(replicas [ReplicaCount]int) int {
	getCost := func(node int) float64 { return l.getLeaderCost(node) * (l.nodes[node].Latency + epsilon) }
	best := -1
	for _, node := range replicas {
		if l.nodes[node].State == Live && !l.nodes[node].IsSlow && (best < 0 || getCost(node) < getCost(best)) {
			best = node
		}
	}
	return best
}

// isBetterLeader prefers a node that is not slow, and then the cheaper one.
func (l *Layout) isBetterLeader(node, other int) bool {
	if l.nodes[node].IsSlow != l.nodes[other].IsSlow {
		return l.nodes[other].IsSlow
	}
	return l.getLeaderCost(node) < l.getLeaderCost(other)
}

// isCopyCausedBySlowNode reports whether a copy would only even out the leaderships that slow nodes have given
// up. Those usually return within minutes. The usage must exclude the partition.
func (l *Layout) isCopyCausedBySlowNode(source, destination int) bool {
	getReplicaLoad := func(node int) float64 { return l.usage[node].Load - l.usage[node].LeaderLoad }
	hasSlowNode := len(l.fastNodes) < len(l.liveNodes)
	return hasSlowNode && getReplicaLoad(source)-getReplicaLoad(destination) < loadTolerance*l.meanLoad
}
