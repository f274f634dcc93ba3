package controller

import (
	"cmp"
	"context"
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
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// searchInterval is the period of reports while the controller leader is unknown.
	searchInterval = 2 * pollInterval
	// maxStoreProbeCount bounds the store reads that probes cause at a time.
	maxStoreProbeCount = 4
)

// reporter is the state of the exchange with the controller leader.
type reporter struct {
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
	return &message{Content: &controllerpb.ControlMessage_Report{Report: a.describeErasure(&controllerpb.NodeReport{
		Node: a.describeNode(), Groups: a.local.groups, BufferFill: a.local.bufferFill, Latency: a.local.latency,
		MapEpoch: clusterMap.Epoch, MapVersion: clusterMap.Version, AbandonedLogs: a.joiner.GetOldLogs().AbandonedNames,
		HintEpoch: a.reporter.hintEpoch, HintVersion: a.reporter.hintVersion, Challenge: a.reporter.challenge,
		Version: a.options.Version, StoreReadError: a.options.StoreHealth.GetReadError(),
		SettingFlags: a.options.SettingFlags, Settings: a.options.Settings.GetRecord(), Process: a.describeProcess(),
		Utilization: a.local.utilization.value, Disk: a.local.disk,
		IsStoreUnconfirmed:     !a.options.Guard.IsStoreConfirmed(),
		MaxBucketFormatVersion: cmp.Or(a.options.MaxBucketFormatVersion, format.EncryptedVersion),
	})}}
}

func (a *Agent) setControllerAddress(address string) {
	if a.view.Load().controllerAddress != address {
		a.updateView(func(next *view) { next.controllerAddress = address })
	}
}

func (a *Agent) sendReportIfDue() {
	now := a.options.Runtime.Elapsed()
	if now < a.reporter.nextReport {
		return
	}
	interval := a.getReportInterval()
	if now-a.reporter.lastReply > 2*interval+pollInterval {
		a.setControllerAddress("")
	}
	address := a.findControllerLeader()
	if address == "" {
		address, interval = a.chooseSearchAddress(), min(interval, searchInterval)
	}
	if a.local.utilization.value > balancer.BusyUtilization {
		interval /= 2 // The balancer must see a backlog before its requests time out.
	}
	a.reporter.nextReport = now + interval - pollInterval/2
	if address != "" {
		a.endpoint.Send(address, a.newReportMessage())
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
func (a *Agent) chooseSearchAddress() string {
	if address := a.reporter.redirectAddress; address != "" {
		a.reporter.redirectAddress = ""
		return address
	}
	clusterMap := a.getMap()
	var addresses []string
	if group := clusterMap.GetGroup(GroupID); group != nil {
		addresses = clusterMap.GetRoute(group, 0).Addresses
		addresses = append(addresses,
			clusterMap.Nodes[a.options.Runtime.Uint64()%uint64(len(clusterMap.Nodes))].Address)
	}
	if seeds := a.options.Seeds; len(seeds) > 0 {
		addresses = append(addresses, seeds[a.options.Runtime.Uint64()%uint64(len(seeds))])
	}
	if address := a.reporter.joinRequesterAddress; address != "" {
		addresses = append(addresses, address)
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == a.options.Address })
	if len(addresses) == 0 {
		return ""
	}
	a.reporter.searchCount++
	return addresses[a.reporter.searchCount%len(addresses)]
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

func (a *Agent) handleReportReply(fromAddress string, reply *controllerpb.ReportReply) {
	r := &a.reporter
	if reply.Update != nil {
		if next, err := a.getMap().ApplyUpdate(reply.Update); err != nil {
			a.options.Logger.Error("refused a cluster map update", "from", fromAddress, "error", err)
		} else {
			a.adoptMap(next)
		}
	}
	if reply.HintEpoch == 0 {
		if fromAddress == a.view.Load().controllerAddress {
			a.setControllerAddress("")
		}
		r.redirectAddress = reply.RedirectAddress
		if r.redirectAddress != "" {
			r.nextReport = 0
		}
		return
	}
	a.setControllerAddress(fromAddress)
	r.lastReply, r.redirectAddress = a.options.Runtime.Elapsed(), ""
	r.hintEpoch, r.hintVersion = reply.HintEpoch, reply.HintVersion
	if len(reply.Hints) > 0 {
		hints := make(map[uint64]uint64, len(a.getMap().Groups))
		maps.Copy(hints, a.view.Load().hints)
		for _, hint := range reply.Hints {
			hints[hint.FirstHash] = hint.NodeId
		}
		a.updateView(func(next *view) { next.hints = hints })
	}
	if reply.Challenge != 0 && reply.Challenge != r.challenge {
		r.challenge = reply.Challenge
		a.endpoint.Send(fromAddress, a.newReportMessage())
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
