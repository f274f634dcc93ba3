package bucket

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
)

// ExportCursor describes the sessions that an interrupted export has not reached. It names hash ranges
// instead of partitions, so it stays valid after splits.
type ExportCursor struct {
	Prefix string           `json:"prefix,omitempty"`
	Shard  Shard            `json:"shard,omitzero"`
	Ranges []remainingRange `json:"ranges"`
	// HasSkipped is true if the export has skipped damaged sessions so far.
	HasSkipped bool `json:"has_skipped,omitempty"`
	// Source is set and checked by the caller of Export. It is the zero value in a cursor of release 0.3.0.
	Source ExportSource `json:"source,omitzero"`
}

// ExportSource identifies the history that an export reads. A restore and a recovery each change Generation.
type ExportSource struct {
	ClusterID  uint64 `json:"cluster_id"`
	Generation uint64 `json:"generation"`
	BackupID   string `json:"backup_id,omitempty"`
	// StateHash identifies a store that no cluster owns, such as the target of a backup's restore, and is 0 otherwise.
	StateHash uint64 `json:"state_hash,omitempty"`
}

func (s ExportSource) String() string {
	if s.StateHash != 0 {
		return fmt.Sprintf("state %016x of a store without a cluster", s.StateHash)
	}
	text := fmt.Sprintf("cluster %016x in generation %d", s.ClusterID, s.Generation)
	if s.BackupID != "" {
		return fmt.Sprintf("backup %s of %s", s.BackupID, text)
	}
	return text
}

// ReadExportSource returns the source of an export of store, which presents backupID unless that is empty.
func ReadExportSource(ctx context.Context, store objstore.Store, backupID string) (ExportSource, error) {
	ownership, err := ReadOwnership(ctx, store)
	if err != nil {
		return ExportSource{}, err
	}
	if owner := ownership.GetOwner(); owner.ClusterID != 0 {
		generation := max(owner.Generation, ownership.recoveryGeneration)
		return ExportSource{ClusterID: owner.ClusterID, Generation: generation, BackupID: backupID}, nil
	}
	// Nothing publishes a manifest in such a store, so their keys are constant.
	ids, err := ListManifests(ctx, store, "")
	state := fmt.Append(nil, ownership.GetOriginID())
	for _, id := range ids {
		state = append(state, id.GetKey()...)
	}
	return ExportSource{BackupID: backupID, StateHash: xxhash.Sum64(state)}, err
}

type remainingRange struct {
	keyspace.Range
	AfterID string `json:"after_id,omitempty"`
}

// InterruptedError is the error of an export that has stopped between two sessions.
type InterruptedError struct {
	Cause  error
	Cursor *ExportCursor
}

func (e *InterruptedError) Error() string { return e.Cause.Error() }

func (e *InterruptedError) Unwrap() error { return e.Cause }

// String returns a text that needs no quoting in a shell.
func (c *ExportCursor) String() string {
	data, _ := json.Marshal(c) // Every field can be encoded.
	return base64.RawURLEncoding.EncodeToString(data)
}

// ParseExportCursor is the inverse of ExportCursor.String.
func ParseExportCursor(text string) (*ExportCursor, error) {
	cursor := &ExportCursor{}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		err = json.Unmarshal(data, cursor)
	}
	isEmpty := func(remaining remainingRange) bool { return remaining.First > remaining.Last }
	if err != nil || len(cursor.Ranges) == 0 || slices.ContainsFunc(cursor.Ranges, isEmpty) {
		return nil, errors.New("expected the complete cursor that an interrupted export has printed")
	}
	return cursor, nil
}
