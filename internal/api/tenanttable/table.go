// Package tenanttable is the cluster's table of tokens and policies, as the request path sees it: an immutable
// snapshot that is read without a lock or an allocation. Package controller/tenants replicates it.
// journal/tenant-table.md explains the design.
package tenanttable

import (
	"fmt"
	"iter"
	"slices"
)

// maxOverlaySize bounds what each change copies. A larger overlay is merged into the base, which copies the table.
const maxOverlaySize = 256 << 10

// Table is one version of a map from keys to values that are not empty. Every string that it returns aliases its
// memory, so a caller clones one that it keeps.
type Table struct {
	// base is a snapshot, and overlay has the later changes.
	base, overlay *segment
	// prefixShapes has those of both segments.
	prefixShapes      []prefixShape
	revocationVersion uint64
}

var emptyTable = newTable(NewBatch(0, 0, nil))

// GetEmptyTable returns the table of version 0.
func GetEmptyTable() *Table { return emptyTable }

func newTable(snapshot Batch) *Table {
	base := newSegment(snapshot)
	overlay := newSegment(NewBatch(snapshot.Version, snapshot.Version, nil))
	return &Table{base, overlay, base.prefixShapes, snapshot.Version}
}

// GetVersion returns a number that increases with each change, but not by 1. Tables with one version are equal.
func (t *Table) GetVersion() uint64 { return t.overlay.batch.Version }

// GetRevocationVersion returns a number that changes at least when a token is removed, replaced or revoked.
func (t *Table) GetRevocationVersion() uint64 { return t.revocationVersion }

// GetSize returns the approximate size of the result of GetSnapshot.
func (t *Table) GetSize() int { return len(t.base.records) + len(t.overlay.records) }

// GetValue returns "" for a missing key.
func (t *Table) GetValue(kind Kind, key string) string {
	hash := hashKey(kind, key)
	value, isFound := t.overlay.findValue(hash, kind, key)
	if !isFound {
		value, _ = t.base.findValue(hash, kind, key)
	}
	return value
}

// ListValues yields the keys of kind from firstKey on, in ascending order, with their values.
func (t *Table) ListValues(kind Kind, firstKey string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		start := string(kind) + firstKey
		mergeRecords(t.base.getRecordsFrom(start), t.overlay.getRecordsFrom(start), func(key, value string) bool {
			return Kind(key[0]) == kind && (value == "" || yield(key[1:], value))
		})
	}
}

// MayHavePolicies is false only if no key has KindPolicy.
func (t *Table) MayHavePolicies() bool { return len(t.prefixShapes) > 0 }

// MatchPolicies yields each key of KindPolicy that is a prefix of sessionID, shortest first, with its value.
func (t *Table) MatchPolicies(sessionID string) iter.Seq2[string, string] {
	return func(yield func(prefix, value string) bool) {
		for index := 0; index < len(t.prefixShapes) && t.prefixShapes[index].size <= len(sessionID); index++ {
			if shape := &t.prefixShapes[index]; shape.mayMatch(sessionID) {
				prefix := sessionID[:shape.size]
				if value := t.GetValue(KindPolicy, prefix); value != "" && !yield(prefix, value) {
					return
				}
			}
		}
	}
}

// GetParts returns a snapshot that rarely changes, and the batch that follows it. It copies nothing.
func (t *Table) GetParts() (base, overlay Batch) { return t.base.batch, t.overlay.batch }

// GetSnapshot returns the batch that creates t. It may copy the whole table.
func (t *Table) GetSnapshot() Batch {
	if t.GetVersion() == t.base.batch.Version {
		return t.base.batch
	}
	return mergeBatches(t.base.batch, t.overlay.batch)
}

// ApplyBatches returns the table after consecutive batches. The first is a snapshot or continues t.
func (t *Table) ApplyBatches(batches ...Batch) (*Table, error) {
	if len(batches) == 0 {
		return t, nil
	}
	version := t.GetVersion()
	for index, batch := range batches {
		if batch.BaseVersion != version && (index > 0 || batch.BaseVersion != 0) {
			return nil, fmt.Errorf("%w: a batch has the base version %d, expected %d",
				ErrCorrupt, batch.BaseVersion, version)
		}
		version = batch.Version
	}
	merged := MergeBatches(batches)
	if merged.BaseVersion == 0 {
		return newTable(mergeBatches(emptyTable.base.batch, merged)), nil // The merge drops removals.
	}
	overlay := mergeBatches(t.overlay.batch, merged)
	if len(overlay.encoded) > maxOverlaySize {
		return newTable(mergeBatches(t.base.batch, overlay)), nil
	}
	next := &Table{t.base, newSegment(overlay), slices.Clone(t.base.prefixShapes), t.revocationVersion}
	for change := range merged.ListChanges() {
		if change.Kind == KindToken &&
			(change.Value == "" || change.Value == RevokedToken || t.GetValue(KindToken, change.Key) != "") {
			next.revocationVersion = version
		}
	}
	for _, shape := range next.overlay.prefixShapes {
		next.prefixShapes = addPrefixShape(next.prefixShapes, shape)
	}
	return next, nil
}
