package bucket

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// publicationTimeout is the time that a running cluster gets to publish a flush whose index file exists.
	publicationTimeout      = 30 * time.Second
	publicationPollInterval = time.Second
	// outageDelay is the time by which a poll must exceed twice the fastest one to indicate an outage of the store.
	outageDelay = 2 * time.Second
	// concurrentSequenceCount exceeds the IDs that a partition's other jobs allocate during one flush. A merge
	// copies at most 4,096 objects.
	concurrentSequenceCount = 8192
)

// UnpublishedChanges describes the sessions of one partition that have, in an index file, a version above the last one
// of the newest manifest. A lost manifest leaves such files. So does a cluster that stops before the manifest's PUT,
// and the two buckets are identical. In both cases the changes were committed, and a reader misses them.
type UnpublishedChanges struct {
	Range keyspace.Range
	// SessionIDs is sorted.
	SessionIDs []string
	// HasUnknownSessions is true if an index file is lost too, so that any session of Range may lack changes.
	HasUnknownSessions bool
	// publishedVersion is that of the manifest. The other fields describe the change with the highest version.
	publishedVersion          uint64
	newestVersion, newestHash uint64
	newestKey                 string
	// copiedVersion is 0, or the last version of the manifest copy at copiedHash, which is above publishedVersion.
	copiedVersion uint64
	copiedHash    uint64
}

// String names no session, because plans and backup records store it, and no erasure reaches those.
func (c UnpublishedChanges) String() string {
	if c.HasUnknownSessions {
		return fmt.Sprintf("partition %v: the newest manifest is lost with an index file, so any session may lack its "+
			"last commits or its delete (%s has version %d, but the manifests end with version %d)",
			c.Range, c.newestKey, c.newestVersion, c.publishedVersion)
	}
	return fmt.Sprintf("partition %v: the newest manifest is lost, or a flush did not finish, so %d sessions lack "+
		"their last commits or deletes (%s has version %d, but the manifests end with version %d)",
		c.Range, len(c.SessionIDs), c.newestKey, c.newestVersion, c.publishedVersion)
}

func (c UnpublishedChanges) isEmpty() bool { return len(c.SessionIDs) == 0 && !c.HasUnknownSessions }

// AreContainedIn reports whether manifests, which were loaded later, have the changes.
func (c UnpublishedChanges) AreContainedIn(manifests []*format.Manifest) bool {
	return slices.ContainsFunc(manifests, func(manifest *format.Manifest) bool {
		return keyspace.GetRange(manifest).ContainsHash(c.newestHash) && manifest.LastVersion >= c.newestVersion
	})
}

// IncludesLostPublication reports whether a manifest copy proves the publication of changes that manifests, which were
// loaded later, lack. No unfinished flush explains that.
func (c UnpublishedChanges) IncludesLostPublication(manifests []*format.Manifest) bool {
	copied := UnpublishedChanges{newestVersion: c.copiedVersion, newestHash: c.copiedHash}
	return c.copiedVersion != 0 && !copied.AreContainedIn(manifests)
}

// WaitForPublication is FindUnpublishedChanges for a store whose cluster may be running. It omits the changes that
// are published within publicationTimeout. That starts again after an outage of the store, and when a partition with
// such changes publishes an earlier flush.
func WaitForPublication(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, shard Shard,
) ([]UnpublishedChanges, error) {
	startTime := runtime.Elapsed()
	changes, err := FindUnpublishedChanges(ctx, runtime, store, shard)
	if err != nil {
		return nil, err
	}
	return waitForChanges(ctx, runtime, store, changes, runtime.Elapsed()-startTime)
}

// waitForChanges is the wait of WaitForPublication. minPollDuration is the time that the search for changes has taken.
func waitForChanges(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
	changes []UnpublishedChanges, minPollDuration time.Duration,
) ([]UnpublishedChanges, error) {
	for deadline := runtime.Elapsed() + publicationTimeout; len(changes) > 0; {
		startTime := runtime.Elapsed()
		manifests, _, err := LoadReadableManifests(ctx, store)
		if err != nil {
			return nil, err
		}
		pollDuration := runtime.Elapsed() - startTime
		changes = slices.DeleteFunc(changes, func(c UnpublishedChanges) bool { return c.AreContainedIn(manifests) })
		if recordPublishedVersions(changes, manifests) || pollDuration > 2*minPollDuration+outageDelay {
			deadline, minPollDuration = runtime.Elapsed()+publicationTimeout, pollDuration
		}
		minPollDuration = min(minPollDuration, pollDuration)
		if startTime >= deadline || len(changes) == 0 {
			break
		}
		if err := sched.Sleep(ctx, runtime, publicationPollInterval); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// recordPublishedVersions raises the published version of each of changes, and reports whether one has risen.
func recordPublishedVersions(changes []UnpublishedChanges, manifests []*format.Manifest) (hasProgress bool) {
	for index := range changes {
		c := &changes[index]
		for _, manifest := range manifests {
			if keyspace.GetRange(manifest).ContainsHash(c.newestHash) && manifest.LastVersion > c.publishedVersion {
				c.publishedVersion, hasProgress = manifest.LastVersion, true
			}
		}
	}
	return hasProgress
}

// FindUnpublishedChanges examines the partitions that overlap shard and have a readable manifest.
func FindUnpublishedChanges(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, shard Shard,
) ([]UnpublishedChanges, error) {
	manifests, lostRanges, err := LoadReadableManifests(ctx, store)
	if err != nil {
		return nil, err
	}
	manifests = slices.DeleteFunc(manifests, func(manifest *format.Manifest) bool {
		hashRange := keyspace.GetRange(manifest)
		return lostRanges[hashRange] != nil || !shard.getRange().OverlapsRange(hashRange)
	})
	storedIDs, err := ListManifests(ctx, store, "")
	if err != nil {
		return nil, err
	}
	changes := make([]UnpublishedChanges, len(manifests))
	err = sched.RunConcurrently(runtime, referenceTaskCount, len(manifests), func(index int) error {
		manifest := manifests[index]
		files, err := listUnreferencedFiles(ctx, store, manifest, findStoredRange(storedIDs, manifest))
		if err == nil {
			changes[index], err = readNewerSessions(ctx, runtime, store, manifest, files)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("search for lost manifests: %w", err)
	}
	return slices.DeleteFunc(changes, UnpublishedChanges.isEmpty), nil
}

// findStoredRange returns the range of the ancestor's manifest from which manifest is derived, or else its own.
func findStoredRange(storedIDs []format.ManifestID, manifest *format.Manifest) keyspace.Range {
	own := format.GetManifestID(manifest)
	for _, id := range storedIDs {
		if id.Generation == own.Generation && id.LogIndex == own.LogIndex && id.Range.ContainsRange(own.Range) {
			return id.Range
		}
	}
	return own.Range
}

// listUnreferencedFiles returns the index files of the writers in storedRange that can be newer than manifest. It skips
// the keys that are older, so its calls do not grow with the stored data.
func listUnreferencedFiles(
	ctx context.Context, store objstore.Store, manifest *format.Manifest, storedRange keyspace.Range,
) (files []*formatpb.IndexFile, err error) {
	isKnown, newestIDs := collectKnownFiles(manifest)
	visit := func(object objstore.ObjectInfo) (skipThrough string, err error) {
		id, isData, ok := format.ParseObjectKey(object.Key)
		if !ok {
			return "", nil
		}
		oldest := newestIDs[id.Range]
		oldest.Sequence -= min(oldest.Sequence, concurrentSequenceCount)
		isRelevant := storedRange.ContainsRange(id.Range) && id.Range.OverlapsRange(keyspace.GetRange(manifest))
		switch {
		case !isRelevant, id.Generation < manifest.Generation:
			return id.GetTermEndKey(), nil
		case id.Generation == oldest.Generation && id.Term < oldest.Term:
			return id.GetTermEndKey(), nil
		case id.Generation == oldest.Generation && id.Term == oldest.Term && id.Sequence < oldest.Sequence:
			// Keys have the order of their sequences only if those have equally many digits.
			if len(oldest.GetDataKey()) == len(newestIDs[id.Range].GetDataKey()) {
				return oldest.GetDataKey(), nil
			}
		case !isData && !isKnown[id]:
			// The keys of a file's parts are consecutive.
			if len(files) == 0 || format.GetFileID(files[len(files)-1]) != id {
				files = append(files, format.NewIndexFile(id, 0))
			}
			files[len(files)-1].Size += format.GetContentSize(object.Size)
		}
		return "", nil
	}
	err = listRangeObjects(ctx, store, format.ObjectPrefix, storedRange, visit)
	return files, err
}

// collectKnownFiles returns the index files that manifest uses or has replaced, and for each writer the newest one
// of its generation that it uses.
func collectKnownFiles(manifest *format.Manifest) (map[format.ObjectID]bool, map[keyspace.Range]format.ObjectID) {
	isKnown := map[format.ObjectID]bool{}
	for _, file := range format.GetIndexFiles(manifest) {
		isKnown[format.GetFileID(file)] = true
	}
	newestIDs := map[keyspace.Range]format.ObjectID{}
	for id := range isKnown {
		isNewer := format.ComparePositions(id.GetPosition(), newestIDs[id.Range].GetPosition()) > 0
		if isNewer && id.Generation == manifest.Generation {
			newestIDs[id.Range] = id
		}
	}
	for _, batch := range manifest.DeleteList {
		for _, key := range batch.Keys {
			if id, isData, ok := format.ParseObjectKey(key); ok && !isData {
				isKnown[id] = true
			}
		}
	}
	return isKnown, newestIDs
}

func readNewerSessions(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
	manifest *format.Manifest, files []*formatpb.IndexFile,
) (UnpublishedChanges, error) {
	changes := UnpublishedChanges{
		Range: keyspace.GetRange(manifest), publishedVersion: format.GetVersionCounter(manifest),
	}
	isChanged := map[string]bool{}
	for _, file := range files {
		addSession := func(sessionID string, head format.Head) {
			hash := keyspace.HashSessionID(sessionID)
			if head.Version <= changes.publishedVersion || !changes.Range.ContainsSession(hash) {
				return
			}
			isChanged[sessionID] = true
			if head.Version > changes.newestVersion {
				changes.newestVersion, changes.newestHash = head.Version, uint64(hash)
				changes.newestKey = format.GetFileID(file).GetIndexKey(0)
			}
		}
		// The file can be an unfinished upload, or be collected at any time.
		err := format.ScanSessionHeads(newRemoteReader(ctx, runtime, store, file), file, addSession)
		if err != nil && !tree.IsDamage(err) {
			return UnpublishedChanges{}, err
		}
	}
	changes.SessionIDs = slices.Sorted(maps.Keys(isChanged))
	err := addCopiedVersions(ctx, store, manifest, &changes)
	return changes, err
}
