package partition

import (
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// GetEntryVersion implements replication.StateMachine.
func (*partition) GetEntryVersion(data []byte) uint32 { return uint32(data[0]) }

// GetCheckpointVersion implements replication.StateMachine.
func (p *partition) GetCheckpointVersion() uint32 {
	version := getReaderVersion(p.published.GetRuns()...)
	if p.tree != nil {
		version = max(version, getReaderVersion(p.tree.Manifest().Runs...))
	}
	return uint32(version)
}

func getEditVersion(edit *formatpb.Edit) byte {
	version := getReaderVersion(edit.GetFlush().GetRun(), edit.GetCompaction().GetOutput())
	if len(edit.Relocations) > 0 {
		return max(version, logentry.RelocationVersion)
	}
	return version
}

// getReaderVersion returns the entry version that a node announces if it can read runs.
func getReaderVersion(runs ...*formatpb.Run) byte {
	switch format.GetRunsVersion(runs...) {
	case format.MetadataVersion:
		return logentry.MetadataVersion
	case format.EncryptedVersion:
		return logentry.RelocationVersion
	default:
		return 1
	}
}
