package backup

import (
	"context"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
)

// A failed PUT of a record or of a catalog key can take effect at any later time. So a backup writes a pending marker
// first, which hides its record until it has a catalog key. A prune writes an aborted marker before it deletes any
// object. That marker hides the backup permanently.
const (
	pendingPrefix = catalogPrefix + "pending-"
	abortedPrefix = catalogPrefix + "aborted-"
)

// cutMarkerPrefix returns the backup ID of a marker, or else key.
func cutMarkerPrefix(key string) string {
	return strings.TrimPrefix(strings.TrimPrefix(key, pendingPrefix), abortedPrefix)
}

func (e *catalogEntry) isCompleted() bool {
	return !e.isAborted && (len(e.catalogKeys) > 0 || e.pendingMarker.Key == "")
}

// abortUnfinishedBackups returns the period, if any, in which unfinished backups have followed the last completed
// one. Its objects must stay: the next backup uses their keys again, and a failed delete can take effect after it.
func (p *pruner) abortUnfinishedBackups(ctx context.Context) (keptGaps []*recordGap, _ error) {
	entries, err := listEntries(ctx, p.repository)
	if err != nil {
		return nil, err
	}
	var lastCompletionTime time.Time
	for _, entry := range entries {
		if entry.isCompleted() && entry.storedTime.After(lastCompletionTime) {
			lastCompletionTime = entry.storedTime
		}
	}
	for _, entry := range entries {
		marker := entry.pendingMarker
		if marker.Key != "" && !entry.isCompleted() && !marker.ModifiedTime.Before(lastCompletionTime) {
			keptGaps = append(keptGaps, &recordGap{previous: &catalogEntry{storedTime: marker.ModifiedTime}})
			marker = objstore.ObjectInfo{}
		}
		if p.IsDryRun {
			continue
		}
		if err := p.resolveEntry(ctx, entry, marker.Key); err != nil {
			return nil, err
		}
	}
	return keptGaps, nil
}

// resolveEntry aborts entry unless it is completed, and then deletes obsoleteKey unless that is empty.
func (p *pruner) resolveEntry(ctx context.Context, entry *catalogEntry, obsoleteKey string) error {
	var keys []string
	if obsoleteKey != "" {
		keys = append(keys, obsoleteKey)
	}
	if entry.isCompleted() {
		return p.lease.deleteKeys(ctx, keys)
	}
	if !entry.isAborted {
		err := p.lease.runWhileValid(ctx, func(ctx context.Context) error {
			return writeJSON(ctx, p.repository, abortedPrefix+entry.id, entry.id)
		})
		if err != nil {
			return err
		}
	}
	if entry.hasRecord {
		keys = append(keys, recordPrefix+entry.id)
	}
	return p.lease.deleteKeys(ctx, append(keys, entry.catalogKeys...))
}
