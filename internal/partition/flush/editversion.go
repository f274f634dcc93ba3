package flush

import (
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func getEditVersion(edit *formatpb.Edit) byte {
	version := getReaderVersion(edit.GetFlush().GetRun(), edit.GetCompaction().GetOutput())
	if len(edit.Relocations) > 0 {
		return max(version, logentry.RelocationVersion)
	}
	return version
}

// getReaderVersion returns the version of an entry that adds runs.
func getReaderVersion(runs ...*formatpb.Run) byte {
	switch format.GetRunsVersion(runs...) {
	case format.ExtensionsVersion:
		return logentry.ExtensionsVersion
	case format.MetadataVersion:
		return logentry.MetadataVersion
	case format.EncryptedVersion:
		return logentry.RelocationVersion
	default:
		return 1
	}
}
