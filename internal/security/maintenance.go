package security

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// maxMaintenanceSize bounds the keys and values of one edit, apart from its last token.
const maxMaintenanceSize = 32 << 10

// MaintainTable runs until ctx ends. While isLeading is true, it makes the table's imported tokens equal those of the
// node's file, and removes the issued tokens that have expired.
func (c *Config) MaintainTable(
	ctx context.Context, runtime sched.Runtime, editor tenanttable.Editor, isLeading func() bool, logger *slog.Logger,
) {
	var importedVersion *RevocationVersion
	// expiredKeys had expired at the previous sweep. Waiting for the next one keeps a short jump of the clock harmless.
	var expiredKeys []digest
	sweepTime := runtime.Elapsed()
	for sched.Sleep(ctx, runtime, timeouts.TokenFileSyncInterval) == nil {
		if !isLeading() {
			continue
		}
		var err error
		if version := c.GetRevocationVersion(); importedVersion == nil || version != *importedVersion {
			if err = c.applyChanges(ctx, editor, c.listImportChanges); err == nil {
				importedVersion = &version
			}
		}
		if now := runtime.Elapsed(); now >= sweepTime && err == nil {
			err = c.applyChanges(ctx, editor, func(table *tenanttable.Table) (changes []tenanttable.Change) {
				changes, expiredKeys = c.listExpiryChanges(table, expiredKeys)
				return changes
			})
			expiredKeys, sweepTime = c.listExpiredKeys(), now+timeouts.ExpiredTokenLifetime
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot update the cluster's tokens from the file or by their expiry", "error", err)
		}
	}
}

// applyChanges edits the table until listChanges finds nothing to do. Until then it needs no network.
func (c *Config) applyChanges(
	ctx context.Context, editor tenanttable.Editor, listChanges func(*tenanttable.Table) []tenanttable.Change,
) (err error) {
	for err == nil && len(listChanges(c.Table.GetTable())) > 0 {
		err = editor.EditTable(ctx, tenanttable.OnDisks, func(table *tenanttable.Table) ([]tenanttable.Change, error) {
			return listChanges(table), nil
		})
	}
	return err
}

// changeList collects the changes of one edit.
type changeList struct {
	changes []tenanttable.Change
	size    int
}

// addChanges ignores added once the list is full.
func (l *changeList) addChanges(added []tenanttable.Change) {
	if l.size < maxMaintenanceSize {
		l.changes = append(l.changes, added...)
		for _, change := range added {
			l.size += len(change.Key) + len(change.Value)
		}
	}
}

// listImportChanges lists the removals first, which frees the names of replaced tokens. It skips a token whose name or
// digest is taken or revoked. Such a token still works on the nodes that have it in their file, unless it is revoked.
func (c *Config) listImportChanges(table *tenanttable.Table) []tenanttable.Change {
	file := c.tokens.Load()
	if !file.exists {
		return nil
	}
	var list changeList
	for encodedKey := range table.ListValues(kindFileToken, "") {
		key := digest([]byte(encodedKey))
		record, principal := getRecord(table, &key), file.principals[key]
		if principal == nil || record != encodeRecord(principal, fromFileFlag, salt{}) {
			list.addChanges(newTokenChanges(key, record.decode().Name, "", true))
		}
	}
	if len(list.changes) > 0 {
		return list.changes
	}
	for _, name := range slices.Sorted(maps.Keys(file.byName)) {
		principal := file.byName[name]
		if _, owner := findName(table, name); owner == "" && getRecord(table, &principal.digest) == "" &&
			len(name) <= maxTokenNameSize {
			record := encodeRecord(principal, fromFileFlag, salt{})
			list.addChanges(newTokenChanges(principal.digest, name, record, true))
		}
	}
	return list.changes
}

func (c *Config) listExpiredKeys() (keys []digest) {
	now := c.GetTime()
	for key, value := range c.Table.GetTable().ListValues(tenanttable.KindToken, "") {
		if record := tokenRecord(value); record.isExpired(now) && !record.isFromFile() {
			keys = append(keys, digest([]byte(key)))
		}
	}
	return keys
}

// listExpiryChanges also returns keys without the leading ones that need no change.
func (c *Config) listExpiryChanges(table *tenanttable.Table, keys []digest) ([]tenanttable.Change, []digest) {
	var list changeList
	remainingKeys, now := keys, c.GetTime()
	for index := 0; index < len(keys) && list.size < maxMaintenanceSize; index++ {
		if record := getRecord(table, &keys[index]); record.isExpired(now) {
			list.addChanges(newTokenChanges(keys[index], record.decode().Name, "", false))
		} else if len(list.changes) == 0 {
			remainingKeys = keys[index+1:]
		}
	}
	return list.changes, remainingKeys
}
