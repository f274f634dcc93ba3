package bucket

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/sched"
	"github.com/qcommit/qcommit/internal/tree"
)

const (
	// referenceTaskCount is the number of partitions whose keys are in memory at once.
	referenceTaskCount = 16
	maxExampleCount    = 5
)

// MissingObjects counts the referenced objects that are absent or have the wrong size.
type MissingObjects struct {
	IndexPartCount, DataObjectCount int
	// Examples describes the first few.
	Examples []string
}

func (m *MissingObjects) add(other MissingObjects) {
	m.IndexPartCount += other.IndexPartCount
	m.DataObjectCount += other.DataObjectCount
	m.Examples = append(m.Examples, other.Examples...)
	m.Examples = m.Examples[:min(len(m.Examples), maxExampleCount)]
}

// FindMissingObjects checks every object that manifests reference. It reads the object tables and
// lists the store, which takes one call per 1,000 objects.
func FindMissingObjects(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifests []*format.Manifest,
) (total MissingObjects, err error) {
	results := make([]MissingObjects, len(manifests))
	tasks := sched.NewGroup(runtime, referenceTaskCount)
	for index := 0; index < len(manifests) && tasks.Err() == nil; index++ {
		tasks.Go(func() (err error) {
			results[index], err = checkReferences(ctx, runtime, store, manifests[index])
			return err
		})
	}
	err = tasks.Wait()
	for _, result := range results {
		total.add(result)
	}
	return total, err
}

func checkReferences(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest,
) (missing MissingObjects, err error) {
	addProblem := func(isData bool, problem string) {
		found := MissingObjects{Examples: []string{format.GetManifestID(manifest).GetKey() + ": " + problem}}
		if isData {
			found.DataObjectCount = 1
		} else {
			found.IndexPartCount = 1
		}
		missing.add(found)
	}
	sizes, err := readReferencedSizes(ctx, runtime, store, manifest)
	isTruncated := errors.Is(err, objstore.ErrInvalidRange)
	if isTruncated || errors.Is(err, objstore.ErrNotFound) || errors.Is(err, format.ErrCorrupt) {
		addProblem(false, err.Error())
		return missing, nil
	} else if err != nil {
		return missing, err
	}
	if err := removeExistingKeys(ctx, store, sizes); err != nil {
		return missing, err
	}
	for _, key := range slices.Sorted(maps.Keys(sizes)) {
		_, isData, _ := format.ParseObjectKey(key)
		addProblem(isData, fmt.Sprintf("%s with %d bytes does not exist", key, sizes[key]))
	}
	return missing, nil
}

// readReferencedSizes returns the size of each index part and data object of manifest, by key.
func readReferencedSizes(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest,
) (map[string]int64, error) {
	tables := make([][]format.Object, len(manifest.Runs))
	tasks := sched.NewGroup(runtime, openRunCount)
	for index, run := range manifest.Runs {
		tasks.Go(func() error {
			reader := tree.RunReader{Run: run, Content: newRemoteReader(ctx, runtime, store, run.File)}
			table, err := tree.ReadObjectTables([]tree.RunReader{reader})
			tables[index] = slices.Concat(table...)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for index, table := range tables {
		for _, object := range table {
			if !format.IsQuarantined(manifest.Runs[index], object.ID) {
				sizes[object.ID.GetDataKey()] = object.Size
			}
		}
	}
	for _, file := range format.GetIndexFiles(manifest) {
		for partIndex := range format.GetPartCount(file) {
			sizes[format.GetFileID(file).GetIndexKey(partIndex)] = format.GetPartSize(file, partIndex)
		}
	}
	return sizes, nil
}

// removeExistingKeys removes the keys that the store has with the expected size.
func removeExistingKeys(ctx context.Context, store objstore.Store, sizes map[string]int64) error {
	prefixes := map[string]bool{}
	for key := range sizes {
		prefixes[path.Dir(key)] = true
	}
	for _, prefix := range slices.Sorted(maps.Keys(prefixes)) {
		if err := objstore.ListAll(ctx, store, prefix+"/", func(object objstore.ObjectInfo) error {
			if sizes[object.Key] == object.Size {
				delete(sizes, object.Key)
			}
			return nil
		}); err != nil {
			return fmt.Errorf("list %s: %w", prefix, err)
		}
	}
	return nil
}
