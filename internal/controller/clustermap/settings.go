package clustermap

import (
	"fmt"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const settingsFormatVersion = 1

// GetSettings returns nil until the cluster has adopted its first settings.
func (m *Map) GetSettings() *pb.ClusterSettings { return m.GetGroup(ControllerID).GetSettings() }

// SetSettings replaces the cluster's settings.
func (d *Draft) SetSettings(settings *pb.ClusterSettings) {
	d.EditGroup(d.GetGroup(ControllerID)).Settings = settings
}

// EncodeSettings returns the form of settings in the bucket and in a node's log.
func EncodeSettings(settings *pb.ClusterSettings) []byte {
	return EncodeRecord(&controllerpb.StoredSettings{FormatVersion: settingsFormatVersion, Settings: settings})
}

// DecodeSettings reverses EncodeSettings. Its error wraps format.ErrCorrupt, unless data is intact and
// has a newer format version.
func DecodeSettings(data []byte) (*pb.ClusterSettings, error) {
	stored := &controllerpb.StoredSettings{}
	if err := DecodeRecord(data, stored); err != nil {
		return nil, fmt.Errorf("%w: cluster settings: %w", format.ErrCorrupt, err)
	}
	if version := stored.FormatVersion; version > settingsFormatVersion {
		return nil, fmt.Errorf("cluster settings have format version %d, expected %d", version, settingsFormatVersion)
	}
	if err := clustersettings.FromProto(stored.Settings).Validate(); err != nil {
		return nil, fmt.Errorf("%w: cluster settings: %w", format.ErrCorrupt, err)
	}
	return stored.Settings, nil
}
