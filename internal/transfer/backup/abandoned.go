package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// lastRestoreKey exists in a repository from a restore until the operator confirms that the source is still in use.
const lastRestoreKey = "last-restore.json"

var errAbandonedSource = errors.New("--store seems abandoned: a cluster was restored from these backups, " +
	"and the source no longer changes. Back up the restored cluster's store to a new --to, or pass " +
	"--confirm-source once if this source is still in use")

// RecordRestore makes later backups to repository fail if their source has stopped changing. Otherwise a timer would
// keep reporting backups of the old store, while the restored cluster has none.
func RecordRestore(ctx context.Context, repository objstore.Store, id string) error {
	return writeJSON(ctx, repository, lastRestoreKey, id)
}

// checkSourceIsInUse returns errAbandonedSource after RecordRestore if the source isUnchanged since the previous
// backup, or has published nothing since the restore. An idle cluster writes nothing, so only the operator can
// distinguish it from an abandoned one.
func checkSourceIsInUse(ctx context.Context, source, repository objstore.Store, isUnchanged, isConfirmed bool) error {
	restores, _, err := repository.List(ctx, lastRestoreKey, "")
	switch {
	case err != nil || len(restores) == 0:
		return err
	case isConfirmed:
		return repository.Delete(ctx, []string{lastRestoreKey})
	case isUnchanged:
		return errAbandonedSource
	}
	publicationTime, err := readPublicationTime(ctx, source)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	if publicationTime.Before(restores[0].ModifiedTime) {
		return errAbandonedSource
	}
	return nil
}

// readPublicationTime returns the time of the last PUT of a manifest, by the store's clock.
func readPublicationTime(ctx context.Context, source objstore.Store) (publicationTime time.Time, err error) {
	err = objstore.ListAll(ctx, source, format.ManifestPrefix, func(object objstore.ObjectInfo) error {
		if object.ModifiedTime.After(publicationTime) {
			publicationTime = object.ModifiedTime
		}
		return nil
	})
	return publicationTime, err
}
