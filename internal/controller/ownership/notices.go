package ownership

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// The controller leader notifies up to maxNoticeCount addresses of replaced clusters in each
	// timeouts.FenceNoticeInterval, until timeouts.FenceNoticeLifetime after the restore.
	maxNoticeCount = 16
)

func (m *Monitor) sendFenceNotice(address string, notice *controllerpb.FenceNotice) {
	if address != m.options.Address {
		m.endpoint.Send(address, &channel.Message{
			Content: &controllerpb.ControlMessage_FenceNotice{FenceNotice: notice},
		})
	}
}

func (m *Monitor) notifyPeers(notice *controllerpb.FenceNotice) {
	for _, address := range listAddresses(m.options.GetMap().Nodes) {
		m.sendFenceNotice(address, notice)
	}
}

// NotifyIfReplaced answers a message from a replaced cluster with a fence notice.
func (m *Monitor) NotifyIfReplaced(address string, clusterID uint64) {
	hasID := func(record *clusterRecord) bool { return record.ClusterId == clusterID }
	if slices.ContainsFunc(m.guard.getState().Predecessors, hasID) {
		m.sendFenceNotice(address, m.guard.newNotice(clusterID, m.options.GetClusterID()))
	}
}

func needsNotices(replaced *clusterRecord, now time.Time) bool {
	return now.Sub(time.UnixMicro(replaced.ReplacementTime)) < timeouts.FenceNoticeLifetime
}

// NotifyReplacedClusters fences their nodes if they start while they cannot read the store.
func (m *Monitor) NotifyReplacedClusters(ctx context.Context) {
	type recipient struct {
		address string
		cluster *clusterRecord
	}
	var recipients []recipient
	for _, cluster := range m.guard.getState().Predecessors {
		for _, address := range cluster.Addresses {
			recipients = append(recipients, recipient{address, cluster})
		}
	}
	runtime := m.runtime
	for offset := 0; len(recipients) > 0 &&
		sched.Sleep(ctx, runtime, timeouts.FenceNoticeInterval) == nil; offset += maxNoticeCount {
		for index := 0; index < min(len(recipients), maxNoticeCount) && m.options.IsControllerLeader(); index++ {
			next := recipients[(offset+index)%len(recipients)]
			if needsNotices(next.cluster, runtime.Now()) {
				m.NotifyIfReplaced(next.address, next.cluster.ClusterId)
			}
		}
	}
}
