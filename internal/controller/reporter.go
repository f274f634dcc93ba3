package controller

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/qcommit/qcommit/internal/controller/balancer"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// searchInterval is the period of reports while the controller leader is unknown.
	searchInterval = 2 * timeouts.AgentPollInterval
	// maxStoreProbeCount bounds the store reads that probes cause at a time.
	maxStoreProbeCount = 4
)

// reporter finds the controller leader, decides when the node reports to it, and applies its replies to the view.
type reporter struct {
	runtime sched.Runtime
	logger  *slog.Logger
	address string
	seeds   []string
	views   *viewStore
	agent   interface {
		getReportInterval() time.Duration
		findControllerLeader() string
		sendReport(address string)
	}

	nextReport time.Duration
	// lastReply is when the leader last answered.
	lastReply time.Duration
	// redirectAddress is where the next report goes while the leader is unknown.
	redirectAddress string
	// joinRequesterAddress is the sender of the last join request.
	joinRequesterAddress string
	searchCount          int

	hintEpoch, hintVersion, challenge uint64
}

func (a *Agent) describeNode() *clustermap.Node {
	return &clustermap.Node{
		Id: a.nodeID, Address: a.options.Address, HttpAddress: a.options.HTTPAddress, Zone: a.options.Zone,
	}
}

func (a *Agent) newReportMessage() *message {
	clusterMap := a.getMap()
	report := a.erasure.describeErasure(&controllerpb.NodeReport{
		Node: a.describeNode(), Groups: a.local.groups, BufferFill: a.local.bufferFill, Latency: a.local.latency,
		MapEpoch: clusterMap.Epoch, MapVersion: clusterMap.Version, AbandonedLogs: a.joiner.GetOldLogs().AbandonedNames,
		HintEpoch: a.reporter.hintEpoch, HintVersion: a.reporter.hintVersion, Challenge: a.reporter.challenge,
		Version: a.options.Version, StoreReadError: a.options.StoreHealth.GetReadError(),
		SettingFlags: a.options.SettingFlags, Settings: a.options.Settings.GetRecord(), Process: a.describeProcess(),
		Utilization: a.local.utilization.value, Disk: a.local.disk,
		LastManifestKey:        a.options.Partitions.GetLastManifestKey(),
		IsStoreUnconfirmed:     !a.options.Guard.IsStoreConfirmed(),
		SupportedFormatVersion: uint32(a.options.Formats.GetSupportedVersion()),
		PreparedFormatVersion:  uint32(a.options.Formats.GetPreparedVersion()),
		ActiveFormatVersion:    uint32(a.options.Formats.GetActiveVersion()),
	})
	return &message{Content: &controllerpb.ControlMessage_Report{Report: report}}
}

func (a *Agent) sendReport(address string) { a.endpoint.Send(address, a.newReportMessage()) }

func (r *reporter) sendReportIfDue(utilization float64) {
	now := r.runtime.Elapsed()
	if now < r.nextReport {
		return
	}
	interval := r.agent.getReportInterval()
	if now-r.lastReply > 2*interval+timeouts.AgentPollInterval {
		r.views.setControllerAddress("")
	}
	address := r.agent.findControllerLeader()
	if address == "" {
		address, interval = r.chooseSearchAddress(), min(interval, searchInterval)
	}
	if utilization > balancer.BusyUtilization {
		interval /= 2 // The balancer must see a backlog before its requests time out.
	}
	r.nextReport = now + interval - timeouts.AgentPollInterval/2
	if address != "" {
		r.agent.sendReport(address)
	}
}

// findControllerLeader returns the leader's address according to the local controller replica or
// the last reply, or "".
func (a *Agent) findControllerLeader() string {
	if count := len(a.local.groups); count > 0 && a.local.groups[count-1].FirstHash == GroupID {
		replica := a.local.groups[count-1]
		if replica.LeaderNodeId == a.nodeID {
			return a.options.Address
		}
		if replica.LeaderNodeId != 0 {
			return a.getMap().GetRoute(&clustermap.Group{Membership: replica.Membership},
				replica.LeaderNodeId).LeaderAddress
		}
	}
	return a.view.Load().controllerAddress
}

// chooseSearchAddress follows a redirect, or else takes the next of the controller's members, the
// seeds and a random node, any of which may know the leader.
func (r *reporter) chooseSearchAddress() string {
	if address := r.redirectAddress; address != "" {
		r.redirectAddress = ""
		return address
	}
	clusterMap := r.views.getMap()
	var addresses []string
	if group := clusterMap.GetGroup(GroupID); group != nil {
		addresses = clusterMap.GetRoute(group, 0).Addresses
		addresses = append(addresses,
			clusterMap.Nodes[r.runtime.Uint64()%uint64(len(clusterMap.Nodes))].Address)
	}
	if seeds := r.seeds; len(seeds) > 0 {
		addresses = append(addresses, seeds[r.runtime.Uint64()%uint64(len(seeds))])
	}
	if address := r.joinRequesterAddress; address != "" {
		addresses = append(addresses, address)
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == r.address })
	if len(addresses) == 0 {
		return ""
	}
	r.searchCount++
	return addresses[r.searchCount%len(addresses)]
}

func (a *Agent) handleDisconnect(address string) {
	if address == a.view.Load().controllerAddress {
		a.setControllerAddress("")
		a.reporter.nextReport = 0
	}
	if a.leader != nil {
		a.leader.handleDisconnect(address)
	}
}

// handleReport answers with the map changes that the sender lacks. Any node can supply those, but
// only the leader records the report.
func (a *Agent) handleReport(report *controllerpb.NodeReport) {
	if report.Node.GetId() == 0 || report.Node.Address == "" {
		return
	}
	known := a.getMap().GetNode(report.Node.Id)
	if known != nil && known.Address != report.Node.Address && a.leader == nil {
		// If all controller members have moved, they reach each other only through their seeds.
		a.options.Host.Post(func() { a.options.Host.TryAddress(report.Node.Id, report.Node.Address) })
	}
	reply := a.newReportReply(report)
	if a.leader != nil {
		a.leader.recordReport(report, reply)
	} else {
		reply.RedirectAddress = a.findControllerLeader()
	}
	a.sendReportReply(report, reply)
}

// announceLeadership redirects all nodes to this one. Those without a replica of the controller would otherwise report
// to a silent former leader for seconds, in which none of them could take over a part of its load.
func (l *leader) announceLeadership() {
	for _, node := range l.clusterMap.Nodes {
		if node.Address != l.address && clustermap.OccupiesAddress(node) {
			l.agent.sendReportReply(
				&controllerpb.NodeReport{Node: node}, &controllerpb.ReportReply{RedirectAddress: l.address})
		}
	}
}

func (a *Agent) newReportReply(report *controllerpb.NodeReport) *controllerpb.ReportReply {
	reply := &controllerpb.ReportReply{}
	if clusterMap := a.getMap(); clusterMap.IsNewerThan(report.MapEpoch, report.MapVersion) {
		reply.Update = clusterMap.GetUpdate(report.MapEpoch, report.MapVersion)
	}
	return reply
}

func (a *Agent) sendReportReply(report *controllerpb.NodeReport, reply *controllerpb.ReportReply) {
	content := &controllerpb.ControlMessage_ReportReply{ReportReply: reply}
	a.endpoint.Send(report.Node.Address, &message{ToNodeId: report.Node.Id, Content: content})
}

func (r *reporter) handleReportReply(fromAddress string, reply *controllerpb.ReportReply) {
	if reply.Update != nil {
		if next, err := r.views.getMap().ApplyUpdate(reply.Update); err != nil {
			r.logger.Error("refused a cluster map update", "from", fromAddress, "error", err)
		} else {
			r.views.adoptMap(next)
		}
	}
	if reply.HintEpoch == 0 {
		if fromAddress == r.views.view.Load().controllerAddress || fromAddress == reply.RedirectAddress {
			r.views.setControllerAddress("")
		}
		r.redirectAddress = reply.RedirectAddress
		if r.redirectAddress != "" {
			r.nextReport = 0
		}
		return
	}
	r.views.setControllerAddress(fromAddress)
	r.lastReply, r.redirectAddress = r.runtime.Elapsed(), ""
	r.hintEpoch, r.hintVersion = reply.HintEpoch, reply.HintVersion
	if len(reply.Hints) > 0 {
		hints := make(map[uint64]uint64, len(r.views.getMap().Groups))
		maps.Copy(hints, r.views.view.Load().hints)
		for _, hint := range reply.Hints {
			hints[hint.FirstHash] = hint.NodeId
		}
		r.views.updateView(func(next *view) { next.hints = hints })
	}
	if reply.Challenge != 0 && reply.Challenge != r.challenge {
		r.challenge = reply.Challenge
		r.agent.sendReport(fromAddress)
	}
}

// handleProbe answers with a current report, after reading the requested key in another task.
func (a *Agent) handleProbe(ctx context.Context, tasks *sched.Group, request *message) {
	if a.exchangeWithGroups(ctx) != nil {
		return
	}
	response, key := a.newReportMessage(), request.GetProbe().GetStoreKey()
	response.StoreLocation = a.options.Guard.GetStoreLocation()
	response.JoinPermit = a.ownership.IssueJoinPermit(request.GetProbe().GetJoiningNodeId())
	if key == "" {
		a.endpoint.Respond(request, response)
		return
	}
	// A takeover must not count a node as stopped that has read the old marker and is about to serve.
	if a.joiner.IsJoining() || a.storeProbeCount.Load() >= maxStoreProbeCount {
		return
	}
	a.storeProbeCount.Add(1)
	tasks.Go(func() error {
		defer a.storeProbeCount.Add(-1)
		if _, err := a.options.Store.Get(ctx, key, 0, objstore.WholeObject); err != nil {
			response = channel.NewErrorResponse(codes.FailedPrecondition,
				"cannot read %s, which %s has just written; all nodes need the same --store: %v",
				key, request.FromAddress, err)
		}
		a.endpoint.Respond(request, response)
		return nil
	})
}
