package backup

import (
	"context"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
)

// A failed PUT of a record or of a catalog key can take effect at any later time. So a backup writes a pending marker
// first, which hides its record until it has a catalog key. A prune writes an aborted marker before it deletes any
// object. That marker hides the backup permanently, and so a deleted backup gets one too.
const (
	pendingPrefix = catalogPrefix + "pending-"
	abortedPrefix = catalogPrefix + "aborted-"
)

// cutMarkerPrefix returns the backup ID of a marker, or else key.
func cutMarkerPrefix(key string) string {
	return strings.TrimPrefix(strings.TrimPrefix(key, pendingPrefix), abortedPrefix)
}

func (l *lease) writeMarker(ctx context.Context, prefix, name string) error {
	return l.runWhileValid(ctx, func(ctx context.Context) error {
		return writeJSON(ctx, l.repository, prefix+name, name)
	})
}

func (e *catalogEntry) isCompleted() bool {
	return !e.isAborted && (len(e.catalogKeys) > 0 || e.pendingMarker.Key == "")
}

// abortUnfinishedBackups returns the period since the start of the last completed backup. Its objects must stay,
// whichever process copied them: the next backup may use their keys again, and a failed delete can take effect later.
func (p *pruner) abortUnfinishedBackups(ctx context.Context) (keptGaps []*recordGap, _ error) {
	entries, err := listEntries(ctx, p.repository)
	if err != nil {
		return nil, err
	}
	lastCompleted := &catalogEntry{}
	for _, entry := range entries {
		if entry.isCompleted() && entry.storedTime.After(lastCompleted.storedTime) {
			lastCompleted = entry
		}
	}
	startTime, err := readStartTime(ctx, p.repository, lastCompleted)
	if err != nil {
		return nil, err
	}
	if putTime := getPredecessorTime(entries, lastCompleted); putTime.After(startTime) {
		startTime = putTime
	}
	for _, entry := range entries {
		if p.IsDryRun {
			continue
		}
		if err := p.resolveEntry(ctx, entry, entry.pendingMarker.Key); err != nil {
			return nil, err
		}
	}
	return []*recordGap{{previous: &catalogEntry{storedTime: startTime}}}, nil
}

// readStartTime returns the start of entry's backup by the store's clock, or the zero value if it is unknown. The
// source no longer uses an object that was copied before that time, unless that backup references it.
func readStartTime(ctx context.Context, repository objstore.Store, entry *catalogEntry) (time.Time, error) {
	stored, err := readRecord(ctx, repository, entry.id)
	if err != nil {
		return time.Time{}, ignoreDamage(err)
	}
	return entry.getStoreStartTime(stored), nil
}

// getPredecessorTime returns the time of the record that last found in the catalog at its start, or the zero value.
// Concurrent backups share a sequence, so the earliest one counts.
func getPredecessorTime(entries map[string]*catalogEntry, last *catalogEntry) (putTime time.Time) {
	for _, entry := range entries {
		isPredecessor := entry.isCompleted() && entry.hasRecord && entry.sequence+1 == last.sequence
		if isPredecessor && (putTime.IsZero() || entry.storedTime.Before(putTime)) {
			putTime = entry.storedTime
		}
	}
	return putTime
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
		if err := p.lease.writeMarker(ctx, abortedPrefix, entry.id); err != nil {
			return err
		}
	}
	if entry.hasRecord {
		keys = append(keys, recordPrefix+entry.id)
	}
	return p.lease.deleteKeys(ctx, append(keys, entry.catalogKeys...))
}
