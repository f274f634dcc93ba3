package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// ErrOutdated is wrapped by the error of an Export that has every published session, but some in an older state than
// the bucket's index files show.
var ErrOutdated = errors.New("the export is outdated")

// checkPublication reports the selected sessions that have unpublished changes, and then returns ErrOutdated.
func checkPublication(ctx context.Context, runtime sched.Runtime, store objstore.Store, options Options) error {
	unpublished, err := bucket.WaitForPublication(ctx, runtime, store, options.Shard)
	return cmp.Or(err, reportOutdatedSessions(unpublished, options))
}

func reportOutdatedSessions(unpublished []bucket.UnpublishedChanges, options Options) (err error) {
	var lastCause bucket.UnpublishedChanges
	sessionCount := 0
	for _, changes := range unpublished {
		if changes.HasUnknownSessions {
			err = fmt.Errorf("%w: %v", ErrOutdated, changes)
		}
		for _, sessionID := range changes.SessionIDs {
			if !strings.HasPrefix(sessionID, options.Prefix) || !options.Shard.ContainsSession(sessionID) {
				continue
			}
			lastCause = changes
			sessionCount++
			if options.OnOutdated != nil {
				options.OnOutdated(sessionID)
			}
		}
	}
	if sessionCount == 0 || err != nil {
		return err
	}
	return fmt.Errorf("%w for %d sessions; the last cause: %v", ErrOutdated, sessionCount, lastCause)
}
