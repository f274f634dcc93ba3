package bucket

import (
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// referenceTaskCount is the number of partitions that are checked at once.
	referenceTaskCount = 16
	maxExampleCount    = 5
)

// quarantineRule selects whether a missing object counts although its manifest names it as damaged.
type quarantineRule bool

const (
	ignoreQuarantined  quarantineRule = false
	includeQuarantined quarantineRule = true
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
) (MissingObjects, error) {
	return sumMissingObjects(runtime, manifests, func(manifest *format.Manifest) (MissingObjects, error) {
		return checkReferences(ctx, runtime, store, manifest, ignoreQuarantined)
	})
}

// FindLostObjects is FindMissingObjects for published manifests of a cluster that may be running. An object counts only
// if the newest manifest of its partition needs it, and then also if it is quarantined.
func FindLostObjects(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifests []*format.Manifest,
) (MissingObjects, error) {
	return findLostObjects(ctx, runtime, store, manifests, MaxManifestAttemptCount)
}

func findLostObjects(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifests []*format.Manifest, attemptCount int,
) (MissingObjects, error) {
	if attemptCount == 0 {
		return MissingObjects{}, errCollected
	}
	return sumMissingObjects(runtime, manifests, func(manifest *format.Manifest) (MissingObjects, error) {
		missing, err := checkReferences(ctx, runtime, store, manifest, includeQuarantined)
		if err != nil || len(missing.Examples) == 0 {
			return missing, err
		}
		successors, err := FindReplacingManifests(ctx, store, manifest, format.GetIndexFiles(manifest)...)
		if len(successors) == 0 {
			return missing, err
		}
		return findLostObjects(ctx, runtime, store, successors, attemptCount-1)
	})
}

func sumMissingObjects(
	runtime sched.Runtime, manifests []*format.Manifest, check func(*format.Manifest) (MissingObjects, error),
) (total MissingObjects, err error) {
	results := make([]MissingObjects, len(manifests))
	tasks := sched.NewGroup(runtime, referenceTaskCount)
	for index := 0; index < len(manifests) && tasks.Err() == nil; index++ {
		tasks.Go(func() (err error) {
			results[index], err = check(manifests[index])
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
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest, rule quarantineRule,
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
	check := tree.ListingCheck{Manifest: manifest, BatchSize: tree.DefaultListingBatchSize}
	var readers []tree.RunReader
	check.OpenRun = func(runIndex int) tree.RunReader {
		// A drained backlog leaves hundreds of small runs, so one GET at a time would prolong a recovery.
		if runIndex%openRunCount == 0 {
			runs := manifest.Runs[runIndex:min(runIndex+openRunCount, len(manifest.Runs))]
			readers, _, _ = openRemoteRuns(ctx, runtime, store, runs) // The scan repeats a failed read.
		}
		return readers[runIndex%openRunCount]
	}
	check.OnMismatch = func(found tree.Mismatch) {
		if !found.IsQuarantined || rule == includeQuarantined {
			addProblem(found.IsData, fmt.Sprintf("%s with %d bytes does not exist", found.Key, found.ExpectedSize))
		}
	}
	_, err = check.CompareWithStore(ctx, store)
	if !tree.IsDamage(err) {
		return missing, err
	}
	if missing.IndexPartCount == 0 {
		addProblem(false, err.Error())
	}
	return missing, nil
}

// RemoveSharedObjects removes from objects the encrypted ones of writer that manifest needs. It ignores
// quarantined objects, which the manifest names itself.
func RemoveSharedObjects(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
	manifest *format.Manifest, writer keyspace.Range, objects *tree.ObjectSet,
) (err error) {
	for _, run := range manifest.Runs {
		if err == nil && format.ContainsWriter(run.EncryptedRanges, writer) {
			err = openRemoteRun(ctx, runtime, store, run).VisitObjects(func(_ int64, object format.Object) {
				if !format.IsQuarantined(run, object.ID) {
					objects.RemoveObject(object.ID)
				}
			})
		}
	}
	return err
}
