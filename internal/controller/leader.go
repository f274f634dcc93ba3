package controller

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/controller/slownodes"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// leaderEnvironment is all that a leader uses of its node. It outlives the terms.
type leaderEnvironment struct {
	runtime         sched.Runtime
	logger          *slog.Logger
	metrics         *metrics
	endpoint        *channel.Endpoint
	formats         *clusterformat.Gate
	address         string
	deadNodeTimeout time.Duration
	// postToLoop runs a callback on the event loop.
	postToLoop         func(callback func())
	getClusterID       func() uint64
	loadBucketSettings func() *bucketSettings
	agent              leaderAgent
	status             *statusCollector
	// erasureProbeCount counts the running tasks of respondWithStatus.
	erasureProbeCount atomic.Int32
}

// leaderAgent is what every node can do, and the leader does too.
type leaderAgent interface {
	agentIntervals
	newReportReply(report *controllerpb.NodeReport) *controllerpb.ReportReply
	sendReportReply(report *controllerpb.NodeReport, reply *controllerpb.ReportReply)
}

// leader is the controller leader's soft state for one term. It belongs to the agent's task.
//
// Each step derives a draft of the next map from the committed map and the latest reports, and
// proposes it if it differs. No decision is remembered anywhere else.
type leader struct {
	*leaderEnvironment
	machine *stateMachine
	term    uint64
	// clusterMap is the committed map.
	clusterMap   *clustermap.Map
	observations *observations
	liveness     liveness
	erasure      erasureTracker
	slowNodes    slownodes.Detector
	leaderships  leaderships
	requests     []pendingRequest
	bucketState  controllerpb.BucketState
	// lastManifestKey is the last publication that a node has reported.
	lastManifestKey string
	// joinTimes holds, by node ID, when this leader first saw each joining node.
	joinTimes map[uint64]time.Duration
	// waitingLearners holds, by replica ID, the learners that wait for a snapshot or for entries.
	waitingLearners map[uint64]learnerWait
	// failedDestinations is indexed by group ID.
	failedDestinations map[uint64]failedDestinations

	// hintEpoch distinguishes this leader's hint versions from those of any other.
	hintEpoch, hintVersion uint64
	hints                  map[uint64]versionedHint

	startTime, lastStep, nextRepair, nextBalancing, nextComparison time.Duration
}

type versionedHint struct{ nodeID, version uint64 }

func newLeader(environment *leaderEnvironment, state *machineState) *leader {
	now := environment.runtime.Elapsed()
	environment.logger.Info("leading the controller", "term", state.leaderTerm, "map_version", state.clusterMap.Version)
	return &leader{
		leaderEnvironment: environment, machine: state.machine, term: state.leaderTerm, clusterMap: state.clusterMap,
		observations: newObservations(), liveness: newLiveness(now), erasure: newErasureTracker(),
		hintEpoch: environment.runtime.Uint64() | 1, hints: map[uint64]versionedHint{},
		leaderships: newLeaderships(), startTime: now, lastStep: now, nextBalancing: now + timeouts.BalancingDelay,
		bucketState: controllerpb.BucketState_BUCKET_UNCHECKED, failedDestinations: map[uint64]failedDestinations{},
	}
}

// setMap takes a newly committed map and logs how it differs.
func (l *leader) setMap(next *clustermap.Map) {
	previous, logger := l.clusterMap, l.logger
	if next == previous {
		return
	}
	l.clusterMap = next
	if len(next.Nodes) != len(previous.Nodes) || len(next.Groups) != len(previous.Groups) {
		l.nextBalancing = max(l.nextBalancing, l.runtime.Elapsed()+timeouts.SettlingDelay)
	}
	changes := next.GetUpdate(next.Epoch, previous.Version)
	for _, node := range changes.Nodes {
		logger.Info("node changed", "node", clustermap.FormatID(node.Id), "address", node.Address,
			"state", node.State.String(), "is_joining", node.IsJoining, "slow_reason", node.SlowReason,
			"is_saturated", node.IsSaturated)
	}
	for _, group := range changes.Groups {
		old := previous.GetGroup(group.FirstHash)
		if old == nil {
			l.metrics.splits.Inc()
			logger.Info("partition split", "new_partition", clustermap.FormatID(group.FirstHash), "depth", group.Depth)
		} else if targets := describeTargets(next, group); targets != describeTargets(previous, old) {
			l.metrics.moves.Inc()
			logger.Info("target changed", "group", clustermap.FormatGroupID(group.FirstHash), "target", targets)
		}
	}
	l.pushMap(changes.Groups)
}

// describeTargets lists the target addresses, with the leader's marked by an asterisk.
func describeTargets(clusterMap *clustermap.Map, group *clustermap.Group) (description string) {
	for _, id := range group.TargetNodeIds {
		description += " " + clusterMap.GetNode(id).Address
		if id == group.TargetLeaderId {
			description += "*"
		}
	}
	return description[1:]
}

// recordReport notes a node's report and completes the reply.
func (l *leader) recordReport(report *controllerpb.NodeReport, reply *controllerpb.ReportReply) {
	l.metrics.reports.Inc()
	reply.LastManifestKey = l.exchangeLastManifestKey(report)
	reply.Challenge = l.recordContact(report)
	reply.HasRecordedErasureHolders = l.erasure.hasRecordedHolders
	l.addHints(report, reply)
}

// addHints adds the state of the bucket, and the leader hints that the sender of report lacks.
func (l *leader) addHints(report *controllerpb.NodeReport, reply *controllerpb.ReportReply) {
	reply.HintEpoch, reply.HintVersion, reply.BucketState = l.hintEpoch, l.hintVersion, l.bucketState
	knownVersion := report.HintVersion
	if report.HintEpoch != l.hintEpoch {
		knownVersion = 0
	}
	if knownVersion == l.hintVersion {
		return
	}
	for _, group := range l.clusterMap.GetPartitions() {
		if hint := l.hints[group.FirstHash]; hint.version > knownVersion {
			reply.Hints = append(reply.Hints, &controllerpb.LeaderHint{FirstHash: group.FirstHash, NodeId: hint.nodeID})
		}
	}
}

func (l *leader) takeStep() {
	now := l.runtime.Elapsed()
	elapsed := now - l.lastStep
	l.lastStep = now
	draft := l.clusterMap.NewDraft()
	l.followTermGaps(draft)
	l.updateNodes(draft, now, elapsed)
	l.observations.followReports(draft)
	l.observations.trackReplicaLag(&draft.Map, now, getLagTimeout(l.agent))
	l.bucketState = l.observations.getBucketState(&draft.Map)
	l.observations.smoothRates(&draft.Map, elapsed)
	l.completeJoins(draft, now)
	l.updateHints()
	l.reconcileSettings(draft)
	draft.AdvanceFormatVersion(l.observations)
	l.serveRequests(draft, now)
	l.updateSlowNodes(draft, now)
	l.redirectStalledMoves(draft, now)
	l.planMoves(draft, now)
	l.balanceLeaderships(draft, now, elapsed)
	l.trackErasures(draft, now)
	l.metrics.setLeader(l)
	if !draft.IsChanged {
		return
	}
	base := l.clusterMap
	update := draft.GetUpdate(base.Epoch, base.Version)
	if _, err := base.ApplyUpdate(update); err != nil {
		l.logger.Error("dropped an invalid cluster map change", "error", err)
		return
	}
	data := clustermap.EncodeRecord(update)
	l.postToLoop(func() { l.machine.proposeUpdate(base, data) })
}

// followTermGaps starts a new epoch after each start of an unverified quorum. Its disks may be old, and the absent
// voter may then return with a higher version of the map, which every node would prefer to this controller's.
func (l *leader) followTermGaps(draft *clustermap.Draft) {
	if epoch := clustermap.GetTermEpoch(draft.Epoch, l.term); epoch > draft.Epoch {
		draft.Epoch, draft.IsChanged = epoch, true
	}
}

// updateHints keeps a former leader as the hint while it is reachable, because it redirects.
func (l *leader) updateHints() {
	for _, group := range l.clusterMap.GetPartitions() {
		hint := l.hints[group.FirstHash]
		nodeID := l.observations.GetLeaderReport(group).GetLeaderNodeId()
		if nodeID != hint.nodeID && (nodeID != 0 || l.observations.reports[hint.nodeID] == nil) {
			l.hintVersion++
			l.hints[group.FirstHash] = versionedHint{nodeID: nodeID, version: l.hintVersion}
		}
	}
}

// planMoves repairs first, then splits, and balances only when neither has anything to do.
func (l *leader) planMoves(draft *clustermap.Draft, now time.Duration) {
	if now >= l.nextRepair && l.removeEmptyNodes(draft) {
		l.nextRepair = now + timeouts.RepairInterval
		if moves := l.getLayout(draft).PlanRepairs(); len(moves) > 0 {
			draft.ApplyMoves(moves)
			return
		}
	}
	if now < l.nextBalancing || l.liveness.isMassOutage {
		return
	}
	l.nextBalancing = now + timeouts.BalancingInterval
	splits := placement.PlanSplits(draft.GetRanges(l.observations), draft.CountLiveNodes(l.observations))
	for _, index := range splits {
		draft.EditGroup(draft.Groups[index]).IsSplitRequested = true
	}
	if len(splits) == 0 {
		draft.ApplyMoves(l.getLayout(draft).PlanBalancing())
	}
}

// removeEmptyNodes gives a final state to each leaving node that no group names. It reports whether
// any node is not active and still named by a group.
func (l *leader) removeEmptyNodes(draft *clustermap.Draft) (needsRepair bool) {
	var replicaCounts map[uint64]int
	for _, node := range draft.Nodes {
		if node.State == controllerpb.NodeState_ACTIVE || clustermap.HasLeft(node) {
			continue
		}
		if replicaCounts == nil {
			replicaCounts = draft.CountReplicas()
		}
		switch {
		case replicaCounts[node.Id] > 0:
			needsRepair = true
		case node.State == controllerpb.NodeState_DEAD:
		case node.State != controllerpb.NodeState_DECOMMISSIONING:
			draft.EditNode(node).State = controllerpb.NodeState_REMOVED
		default:
			l.completeDecommission(draft, node)
		}
	}
	return needsRepair
}
