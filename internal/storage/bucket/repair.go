package bucket

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// IndexCheck finds the index files with which no replica could start, and replaces them for a restore.
// It reads each file once. One task uses it at a time.
type IndexCheck struct {
	// AllowsLostManifests restores a partition without a readable manifest as an empty one. It also lets the copy of a
	// lost manifest name missing data objects.
	AllowsLostManifests bool

	runtime sched.Runtime
	store   objstore.Store
	// damage has each checked file, with nil if it is intact.
	damage     map[format.ObjectID]error
	lostRanges map[keyspace.Range]error
	// rebuiltRanges has the ranges that AdoptFlushes has removed from lostRanges.
	rebuiltRanges map[keyspace.Range]rebuiltRange
	// rollbacks has the manifests that SelectCompleteManifests has replaced by older ones.
	rollbacks []*format.Manifest
}

type rebuiltRange struct {
	cause error
	// mayLackFlush is true unless the bucket proves that the unreadable manifest had no further flush.
	mayLackFlush bool
}

// NewIndexCheck returns a check that has read nothing.
func NewIndexCheck(runtime sched.Runtime, store objstore.Store) *IndexCheck {
	return &IndexCheck{runtime: runtime, store: store, damage: map[format.ObjectID]error{}}
}

// LoadManifests returns the published state after checking its index files. A running cluster may have collected a
// file, so it continues with the newer manifests of each partition that no longer uses a damaged one.
func (c *IndexCheck) LoadManifests(ctx context.Context) (manifests []*format.Manifest, err error) {
	if c.AllowsLostManifests {
		manifests, c.lostRanges, err = LoadReadableManifests(ctx, c.store)
	} else {
		manifests, err = LoadManifests(ctx, c.store, keyspace.AllHashes)
	}
	if err != nil {
		return nil, err
	}
	return c.checkManifests(ctx, manifests, MaxManifestAttemptCount)
}

func (c *IndexCheck) checkManifests(
	ctx context.Context, manifests []*format.Manifest, attemptCount int,
) (checked []*format.Manifest, err error) {
	if attemptCount == 0 {
		return nil, errCollected
	}
	if err := c.checkFiles(ctx, manifests); err != nil {
		return nil, err
	}
	for _, manifest := range manifests {
		isIntact := func(file *formatpb.IndexFile) bool { return !c.isDamaged(file) }
		damagedFiles := slices.DeleteFunc(format.GetIndexFiles(manifest), isIntact)
		successors, err := FindReplacingManifests(ctx, c.store, manifest, damagedFiles...)
		if len(successors) > 0 {
			successors, err = c.checkManifests(ctx, successors, attemptCount-1)
		} else {
			successors = []*format.Manifest{manifest}
		}
		if err != nil {
			return nil, err
		}
		checked = append(checked, successors...)
	}
	return checked, nil
}

func (c *IndexCheck) checkFiles(ctx context.Context, manifests []*format.Manifest) error {
	var files []*formatpb.IndexFile
	for _, manifest := range manifests {
		for _, file := range format.GetIndexFiles(manifest) {
			if _, isChecked := c.damage[format.GetFileID(file)]; !isChecked {
				c.damage[format.GetFileID(file)] = nil
				files = append(files, file)
			}
		}
	}
	damage, tasks := make([]error, len(files)), sched.NewGroup(c.runtime, referenceTaskCount)
	for index := 0; index < len(files) && tasks.Err() == nil; index++ {
		tasks.Go(func() error {
			err := format.VerifyFile(newRemoteReader(ctx, c.runtime, c.store, files[index]), files[index])
			if !tree.IsDamage(err) {
				return err
			}
			damage[index] = err
			return nil
		})
	}
	if err := tasks.Wait(); err != nil {
		clear(c.damage)
		return err
	}
	for index, file := range files {
		c.damage[format.GetFileID(file)] = damage[index]
	}
	return nil
}

func (c *IndexCheck) isDamaged(file *formatpb.IndexFile) bool {
	return c.damage[format.GetFileID(file)] != nil
}

// ListDamage returns the first defect of each damaged index file of manifests, which LoadManifests has returned.
func (c *IndexCheck) ListDamage(manifests ...*format.Manifest) (damage []error) {
	isListed := map[format.ObjectID]bool{}
	for _, manifest := range manifests {
		for _, file := range format.GetIndexFiles(manifest) {
			if id := format.GetFileID(file); c.isDamaged(file) && !isListed[id] {
				isListed[id] = true
				damage = append(damage, c.damage[id])
			}
		}
	}
	return damage
}

// IsRebuilt reports whether AdoptFlushes has replaced the lost manifest of manifest's range without a loss.
func (c *IndexCheck) IsRebuilt(manifest *format.Manifest) bool {
	rebuilt := c.rebuiltRanges[keyspace.GetRange(manifest)]
	return rebuilt.cause != nil && !rebuilt.mayLackFlush
}

// RepairManifest removes the damaged index files from manifest, which BuildRestoredManifests has returned.
// It returns a description of the loss for the operator, or "" if there is no damage.
func (c *IndexCheck) RepairManifest(ctx context.Context, manifest *format.Manifest) (string, error) {
	if cause := c.lostRanges[keyspace.GetRange(manifest)]; cause != nil {
		key := retainedRange{keyspace.GetRange(manifest), manifest.Generation}.getMarkerKey()
		if err := c.store.Put(ctx, key, nil); err != nil {
			return "", fmt.Errorf("store %s: %w", key, err)
		}
		return fmt.Sprintf("Partition %v had no readable manifest (%v). All of its sessions are gone. Its objects "+
			"and those of its ancestors stay in the bucket, without erasure, until you delete %s.",
			keyspace.GetRange(manifest), cause, key), nil
	}
	if rebuilt := c.rebuiltRanges[keyspace.GetRange(manifest)]; rebuilt.cause != nil {
		return c.repairRebuiltManifest(ctx, manifest, rebuilt)
	}
	damage := c.ListDamage(manifest)
	if len(damage) == 0 {
		return "", nil
	}
	result, err := c.replaceDamagedFiles(ctx, manifest)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("Partition %v had %d missing or damaged index files (%v). %s",
		keyspace.GetRange(manifest), len(damage), damage[0], describeLoss(result)), nil
}

// repairRebuiltManifest treats a flush that manifest may lack as a run whose index file is missing.
func (c *IndexCheck) repairRebuiltManifest(
	ctx context.Context, manifest *format.Manifest, rebuilt rebuiltRange,
) (string, error) {
	description := fmt.Sprintf("Partition %v had no readable manifest (%v). It continues from its copy or an older "+
		"manifest, and all later index files.", keyspace.GetRange(manifest), rebuilt.cause)
	hasSessions := func(run *formatpb.Run) bool { return run.Sessions.GetEntryCount() > 0 }
	index := slices.IndexFunc(manifest.Runs, hasSessions)
	if !rebuilt.mayLackFlush || index < 0 {
		return description, nil
	}
	// No writer has generation 0 and term 0, so the file does not exist, and any layout serves.
	layout, id := manifest.Runs[index], format.ObjectID{Range: keyspace.GetRange(manifest)}
	missing := &formatpb.Run{
		File: format.NewIndexFile(id, layout.File.Size), Sessions: layout.Sessions, FlushCount: 1,
		HasMetadata:   slices.ContainsFunc(manifest.Runs, (*formatpb.Run).GetHasMetadata),
		HasExtensions: slices.ContainsFunc(manifest.Runs, (*formatpb.Run).GetHasExtensions),
	}
	manifest.Runs, c.damage[id] = append(manifest.Runs, missing), rebuilt.cause
	result, err := c.replaceDamagedFiles(ctx, manifest)
	result.UnreadableEntryCount = 0
	return description + " That manifest may have had a further flush. " + describeLoss(result), err
}

func (c *IndexCheck) replaceDamagedFiles(ctx context.Context, manifest *format.Manifest) (tree.RepairResult, error) {
	result := tree.RepairResult{Runs: manifest.Runs}
	if slices.ContainsFunc(manifest.Runs, func(run *formatpb.Run) bool { return c.isDamaged(run.File) }) {
		losses := &lossChecker{store: c.store, manifest: manifest, isLost: map[string]bool{}}
		var err error
		result, err = tree.RepairRuns(ctx, c.store, tree.RepairInput{
			Manifest: manifest, Runs: openDamagedRuns(ctx, losses), IsDamaged: c.isDamaged,
			Now: c.runtime.Now().UnixMicro(),
		})
		if err != nil {
			return result, fmt.Errorf("repair the index of partition %v: %w", keyspace.GetRange(manifest), err)
		}
	}
	manifest.Runs = result.Runs
	if result.UncertainSessionCount > 0 {
		manifest.UncertainVersions = append(manifest.UncertainVersions, manifest.HistoryVersion)
	}
	c.dropDamagedSections(manifest)
	return result, nil
}

// dropDamagedSections raises the watermark as an expiry does, so that a retry with an SDK's commit ID is
// refused instead of being applied again.
func (c *IndexCheck) dropDamagedSections(manifest *format.Manifest) {
	now := c.runtime.Now().UnixMicro()
	var kept []*formatpb.DedupSection
	for _, section := range manifest.DedupSections {
		if !c.isDamaged(section.File) {
			kept = append(kept, section)
			continue
		}
		// An ID that is dated in the future must not block correct clients until then.
		format.ExpireCommitIDTimes(manifest,
			format.CommitIDTimes{Max: min(section.MaxCommitIdTime, now), Gaps: section.CommitIdTimeGaps})
		if section.HasOpaqueCommitIds {
			manifest.DedupLoss = &formatpb.DedupLoss{RestoreTime: now, HistoryVersion: manifest.HistoryVersion}
		}
		if deleteTime := section.GetOldestDeleteTime(); deleteTime != 0 && len(kept) > 0 {
			// The files of the older sections can still have the ID of the deleted session.
			previous := kept[len(kept)-1]
			previous.OldestDeleteTime = new(format.GetOlderTime(previous.GetOldestDeleteTime(), deleteTime))
		}
	}
	manifest.DedupSections = kept
}

func describeLoss(result tree.RepairResult) string {
	var sentences []string
	if count := result.IncompleteSessionCount; count > 0 {
		sentences = append(sentences, fmt.Sprintf("%d sessions have lost messages.", count))
	}
	if count := result.UncertainSessionCount; count > 0 {
		sentences = append(sentences, fmt.Sprintf("%d sessions may have been changed or deleted after their last "+
			"readable state; each now ends with one unreadable message in %s.",
			count, strings.Join(result.UncertainKeys, " or ")))
	}
	if count := result.UnreadableEntryCount; count > 0 {
		sentences = append(sentences, fmt.Sprintf("Up to %d sessions whose IDs are unreadable are gone.", count))
	}
	if len(sentences) == 0 {
		sentences = append(sentences, "No session has lost a message with them.")
	}
	sentences = append(sentences, "For one deduplication window, a caller's own commit_id can get outcome_unknown.")
	return strings.Join(sentences, " ")
}
