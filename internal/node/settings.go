package node

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// settingsKey is the log metadata that holds the cluster's settings, for a start without the controller.
const settingsKey = "cluster-settings"

// getEraseInterval returns the part of the erase deadline for the log and the cache. Removed bytes first
// wait for a flush, and then leave the log, the cache and the bucket in parallel.
func (n *Node) getEraseInterval() time.Duration { return n.settings.Get().GetEraseSchedule().DiskStage }

// GetClusterSettings returns the values that apply on this node.
func (n *Node) GetClusterSettings() clustersettings.Values { return n.settings.Get() }

// loadSettings applies the settings in the log, if it has any. It runs before the cache is created.
func (n *Node) loadSettings() error {
	data := n.log.GetMetadata(settingsKey)
	if data == nil {
		return nil
	}
	settings, err := clustermap.DecodeSettings(data)
	if err != nil {
		return err
	}
	n.activateSettings(settings)
	n.log.SetEraseInterval(n.getEraseInterval())
	return nil
}

// applySettings stores and applies settings from the controller.
func (n *Node) applySettings(settings *pb.ClusterSettings) {
	n.log.SetMetadata(settingsKey, clustermap.EncodeSettings(settings))
	n.activateSettings(settings)
	n.updateEraseInterval()
}

func (n *Node) activateSettings(settings *pb.ClusterSettings) {
	n.settings.Set(settings)
	values := n.settings.Get()
	n.config.Logger.Info("applied the cluster settings", "revision", settings.Revision,
		"retention", clustersettings.FormatDuration(values.Retention),
		"erase_deadline", clustersettings.FormatDuration(values.EraseDeadline),
		"dedup_window", clustersettings.FormatDuration(values.DedupWindow))
}

func (s Settings) describeFlags() *controllerpb.SettingFlags {
	return &controllerpb.SettingFlags{Values: s.ToProto(0), ExplicitNames: s.ExplicitFlagNames}
}
