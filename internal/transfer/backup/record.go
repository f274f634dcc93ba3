// Package backup copies a cluster's published state to a repository, which is another bucket or prefix, and
// restores it from there. The backups of a repository share their objects. See docs/backup.md.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// LatestID selects the newest backup.
	LatestID = "latest"

	formatVersion = 1
	repositoryKey = "repository.json"
	recordPrefix  = "backups/"
	idLayout      = "20060102T150405.000000Z"
)

// repositoryMarker is the content of repositoryKey.
type repositoryMarker struct {
	bucket.ClusterMarker
	// HasCompleteCatalog is false if release 51fb73e created the repository.
	HasCompleteCatalog bool `json:"has_complete_catalog"`
}

// Summary describes one backup.
type Summary struct {
	ID             string               `json:"id"`
	Cluster        bucket.ClusterMarker `json:"cluster"`
	StartTime      time.Time            `json:"start_time"`
	EndTime        time.Time            `json:"end_time"`
	PartitionCount int                  `json:"partition_count"`
	StoredBytes    int64                `json:"stored_bytes"`
	// Problems names the objects of which no intact copy was found, each as "object KEY: cause".
	Problems []string `json:"problems,omitempty"`
	// OtherProblems names damage in the source or the previous backup that does not affect this backup.
	OtherProblems []string `json:"other_problems,omitempty"`
	// OutdatedPartitions describes each partition whose manifest in the source lacked changes that had been flushed.
	OutdatedPartitions []string `json:"outdated_partitions,omitempty"`
	// RepairedKeys names the damaged objects of the repository that this backup has replaced.
	RepairedKeys []string `json:"repaired_keys,omitempty"`
}

// CountProblems returns the number of damaged objects and outdated partitions of the backup.
func (s Summary) CountProblems() int { return len(s.Problems) + len(s.OutdatedPartitions) }

// record describes one backup. It is written after the objects, and before the catalog key.
type record struct {
	Summary
	Partitions []partitionRecord `json:"partitions"`
	// OriginID is 0 in a backup of release 51fb73e, whose origin is Cluster.
	OriginID uint64 `json:"origin_id,string,omitempty"`
	// OmittedRanges holds the ranges that Partitions lacks, because no manifest of them was readable.
	OmittedRanges []keyspace.Range `json:"omitted_ranges,omitempty"`
	// Settings holds the newest revision of the cluster settings by its key.
	Settings map[string][]byte `json:"settings"`
	// LastRecheckedKey is the lastKey of the backup's indexRecheck.
	LastRecheckedKey string `json:"last_rechecked_key,omitempty"`
	// manifests holds the decoded manifests of Partitions.
	manifests []*format.Manifest
}

type partitionRecord struct {
	Manifest  []byte `json:"manifest"`
	IsDamaged bool   `json:"is_damaged,omitempty"`
}

// envelope is the stored form of every JSON object of this package. Checksum covers only Content. A later format must
// include its version in the checksum, because a valid checksum beside another version counts as corruption.
type envelope struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint32          `json:"checksum"`
	Content       json.RawMessage `json:"content"`
}

func writeJSON(ctx context.Context, store objstore.Store, key string, value any) error {
	data, err := json.Marshal(value)
	if err == nil {
		data, err = json.Marshal(envelope{formatVersion, crc32.ChecksumIEEE(data), data})
	}
	if err == nil {
		err = store.Put(ctx, key, data)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

func readJSON(ctx context.Context, store objstore.Store, key string, value any) error {
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return fmt.Errorf("read %s: %w", key, err)
	}
	var stored envelope
	err = json.Unmarshal(data, &stored)
	switch hasValidChecksum := stored.Checksum == crc32.ChecksumIEEE(stored.Content); {
	case err == nil && stored.FormatVersion > formatVersion && !hasValidChecksum:
		return fmt.Errorf("%s has format version %d, expected %d", key, stored.FormatVersion, formatVersion)
	case err != nil || !hasValidChecksum || stored.FormatVersion != formatVersion:
		return fmt.Errorf("%w: %s has no valid checksum", format.ErrCorrupt, key)
	}
	return json.Unmarshal(stored.Content, value)
}

func formatProblem(key string, cause error) string { return fmt.Sprintf("object %s: %v", key, cause) }

func getDamagedKeys(problems []string) map[string]bool {
	keys := map[string]bool{}
	for _, problem := range problems {
		_, description, _ := strings.Cut(problem, "object ")
		key, _, _ := strings.Cut(description, ": ")
		keys[key] = true
	}
	return keys
}

func readRecord(ctx context.Context, repository objstore.Store, id string) (stored *record, err error) {
	if id == LatestID {
		id, err = findLatestID(ctx, repository)
		if err != nil {
			return nil, err
		}
	}
	stored = &record{}
	err = readJSON(ctx, repository, recordPrefix+id, stored)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, fmt.Errorf("backup %q has no record; see qcommit backup list: %w", id, objstore.ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	for _, partition := range stored.Partitions {
		manifest, err := format.DecodeManifest(partition.Manifest)
		if err != nil {
			return nil, err
		}
		stored.manifests = append(stored.manifests, manifest)
	}
	return stored, nil
}

// ListBackups returns the completed backups, oldest first. One whose record is missing or corrupt has no partitions.
func ListBackups(ctx context.Context, repository objstore.Store) ([]Summary, error) {
	entries, err := loadCatalog(ctx, repository)
	if err != nil {
		return nil, err
	}
	summaries := []Summary{}
	for _, entry := range entries {
		stored, err := readRecord(ctx, repository, entry.id)
		if tree.IsDamage(err) {
			stored = &record{
				Summary: Summary{ID: entry.id, StartTime: entry.startTime, Problems: []string{err.Error()}},
			}
		} else if err != nil {
			return nil, err
		}
		summaries = append(summaries, stored.Summary)
	}
	return summaries, nil
}

// publishState writes the settings and then the manifests under their original keys.
func (r *record) publishState(ctx context.Context, store objstore.Store) error {
	for key, data := range r.Settings {
		if err := bucket.WriteSettings(ctx, store, key, data); err != nil {
			return err
		}
	}
	for _, manifest := range r.manifests {
		if err := bucket.PublishManifest(ctx, store, manifest); err != nil {
			return err
		}
	}
	return nil
}

// requireNoKeys returns an error with advice if the target store has a key with prefix.
func requireNoKeys(ctx context.Context, target objstore.Store, prefix, advice string) error {
	objects, _, err := target.List(ctx, prefix, "")
	if err == nil && len(objects) > 0 {
		return newNotEmptyError(objects[0].Key, advice)
	}
	return err
}

func newNotEmptyError(key, advice string) error {
	return fmt.Errorf("the target is not empty (it has %q), and nothing was changed; %s", key, advice)
}
