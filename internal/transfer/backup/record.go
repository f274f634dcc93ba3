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

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// LatestID selects the newest backup.
	LatestID = "latest"

	formatVersion  = 1
	repositoryKey  = "repository.json"
	recordPrefix   = "backups/"
	settingsPrefix = "settings/"
	idLayout       = "20060102T150405.000000Z"
)

// Summary describes one backup.
type Summary struct {
	ID             string               `json:"id"`
	Cluster        bucket.ClusterMarker `json:"cluster"`
	StartTime      time.Time            `json:"start_time"`
	EndTime        time.Time            `json:"end_time"`
	PartitionCount int                  `json:"partition_count"`
	StoredBytes    int64                `json:"stored_bytes"`
	// Problems names the data objects of which no intact copy was found.
	Problems []string `json:"problems,omitempty"`
}

// record is the object whose PUT completes a backup.
type record struct {
	Summary
	Partitions []partitionRecord `json:"partitions"`
	// Settings holds the newest revision of the cluster settings by its key.
	Settings map[string][]byte `json:"settings"`
}

type partitionRecord struct {
	Manifest  []byte `json:"manifest"`
	IsDamaged bool   `json:"is_damaged,omitempty"`
}

// envelope is the stored form of every JSON object of this package.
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
	switch err := json.Unmarshal(data, &stored); {
	case err == nil && stored.FormatVersion != formatVersion:
		return fmt.Errorf("%s has format version %d, expected %d", key, stored.FormatVersion, formatVersion)
	case err != nil || stored.Checksum != crc32.ChecksumIEEE(stored.Content):
		return fmt.Errorf("%w: %s has no valid checksum", format.ErrCorrupt, key)
	}
	return json.Unmarshal(stored.Content, value)
}

// listIDs returns the IDs of the completed backups, oldest first.
func listIDs(ctx context.Context, repository objstore.Store) (ids []string, err error) {
	err = readJSON(ctx, repository, repositoryKey, &bucket.ClusterMarker{})
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, fmt.Errorf("the prefix has no %s; expected the --to URL of qcommit backup", repositoryKey)
	} else if err != nil && !errors.Is(err, format.ErrCorrupt) {
		return nil, err
	}
	err = objstore.ListAll(ctx, repository, recordPrefix, func(object objstore.ObjectInfo) error {
		id := strings.TrimPrefix(object.Key, recordPrefix)
		if _, err := time.Parse(idLayout, id); err == nil {
			ids = append(ids, id)
		}
		return nil
	})
	return ids, err
}

func readRecord(ctx context.Context, repository objstore.Store, id string) (*record, error) {
	if id == LatestID {
		ids, err := listIDs(ctx, repository)
		if err != nil {
			return nil, err
		}
		if len(ids) > 0 {
			id = ids[len(ids)-1]
		}
	}
	stored := &record{}
	err := readJSON(ctx, repository, recordPrefix+id, stored)
	if errors.Is(err, objstore.ErrNotFound) {
		err = fmt.Errorf("there is no completed backup %q; see qcommit backup list: %w", id, objstore.ErrNotFound)
	}
	return stored, err
}

// ListBackups returns the completed backups, oldest first. One with a corrupt record has no partitions.
func ListBackups(ctx context.Context, repository objstore.Store) ([]Summary, error) {
	ids, err := listIDs(ctx, repository)
	if err != nil {
		return nil, err
	}
	summaries := []Summary{}
	for _, id := range ids {
		stored, err := readRecord(ctx, repository, id)
		if errors.Is(err, format.ErrCorrupt) {
			startTime, _ := time.Parse(idLayout, id) // listIDs has parsed it.
			stored.Summary = Summary{ID: id, StartTime: startTime, Problems: []string{err.Error()}}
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
		if err := store.Put(ctx, key, data); err != nil {
			return err
		}
	}
	for _, partition := range r.Partitions {
		manifest, err := format.DecodeManifest(partition.Manifest)
		if err == nil {
			err = bucket.PublishManifest(ctx, store, manifest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireNoKeys returns an error with advice if the target store has a key with prefix.
func requireNoKeys(ctx context.Context, target objstore.Store, prefix, advice string) error {
	objects, _, err := target.List(ctx, prefix, "")
	if err == nil && len(objects) > 0 {
		return fmt.Errorf("the target is not empty (it has %q), and nothing was changed; %s", objects[0].Key, advice)
	}
	return err
}
