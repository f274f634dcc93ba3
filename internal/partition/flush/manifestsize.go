package flush

import (
	"fmt"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// maintenanceReserve exceeds what a full delete list and a full quarantine add to a manifest.
const maintenanceReserve = 16 << 20

// This fails to compile unless the largest manifest is a valid checkpoint.
const _ = uint(replication.MaxStateSize - tree.DefaultManifestSizeLimit - maintenanceReserve)

// manifestSizeCheck caches its result, because the event loop asks in every iteration while a flush waits.
type manifestSizeCheck struct {
	manifest *format.Manifest
	err      error
}

// validateSize returns an error if no flush may add to manifest. Merges and collections continue and shrink it.
func (c *manifestSizeCheck) validateSize(manifest *format.Manifest, limit int) error {
	if manifest == c.manifest {
		return c.err
	}
	*c = manifestSizeCheck{manifest: manifest}
	if size := manifest.SizeVT(); size >= limit {
		c.err = fmt.Errorf("the manifest of %d bytes has reached its limit of %d, with %d runs, "+
			"%d delete batches and %d deduplication sections; allow DELETE in the store, or shorten dedup-window",
			size, limit, len(manifest.Runs), len(manifest.DeleteList), len(manifest.DedupSections))
	}
	return c.err
}

// validateEditSize refuses an edit before it is encoded, so that only its job fails.
func validateEditSize(edit *formatpb.Edit) error {
	if size := logentry.HeaderSize + edit.SizeVT(); size > replication.MaxEntrySize {
		return fmt.Errorf("the manifest edit of %d bytes exceeds the limit of %d", size, replication.MaxEntrySize)
	}
	return nil
}
