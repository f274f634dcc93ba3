package compaction

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// maxReloadCount bounds the newer manifests that a search tries after an unreadable index file.
const maxReloadCount = 2

// successorCheckCount bounds the successors whose replacements are read at once.
const successorCheckCount = 4

// supersededRanges collects the keys of partitions that no longer exist: ancestors, and ranges of
// earlier generations. A key is an orphan once every partition that overlaps its range has published
// a manifest without it. No later manifest has it either, because a partition adds only its own objects.
type supersededRanges struct {
	store   objstore.Store
	options Options
	own     *format.Manifest
	// clusterGeneration is that of the store's owner, or 0 until it is needed.
	clusterGeneration uint64
	// isComplete holds whether every unconfirmed replacement of a manifest exists.
	isComplete map[format.ManifestID]bool
	isListed   map[string]bool
	states     map[keyspace.Range]bucket.RangeState

	// batch holds data objects of batchWriter that only the object tables can tell from shared ones.
	batch          tree.ObjectSet
	batchWriter    keyspace.Range
	batchManifests []*format.Manifest

	keys []string
	// hasNeededKeys is true if keys remain that will soon become orphans.
	hasNeededKeys bool
	// hasNeededDedupFiles replaces it for the files that have only a deduplication section.
	hasNeededDedupFiles bool
	// retentionCause is nil unless keys remain because a replacement is damaged.
	retentionCause error
	// oldestAncestor covers the own range and the writers of the needed keys.
	oldestAncestor keyspace.Range
}

// manifestCache fetches each manifest, which is immutable, once per search. Nested ancestors share
// their descendants, so the GETs would otherwise grow with the square of the depth.
type manifestCache struct {
	objstore.Store
	contents map[string][]byte
}

// Get is called only for whole manifests.
func (c *manifestCache) Get(ctx context.Context, key string, offset, length int64) (content []byte, err error) {
	content = c.contents[key]
	if content == nil {
		content, err = c.Store.Get(ctx, key, offset, length)
		if err == nil {
			c.contents[key] = content
		}
	}
	return content, err
}

func newSupersededRanges(options Options, own *format.Manifest) *supersededRanges {
	store := &manifestCache{Store: options.Store, contents: map[string][]byte{}}
	return &supersededRanges{
		store: store, options: options, own: own, isListed: collectListedKeys(own),
		oldestAncestor: keyspace.GetRange(own),
		states:         map[keyspace.Range]bucket.RangeState{}, isComplete: map[format.ManifestID]bool{},
	}
}

func (s *supersededRanges) recordNeededKey(writer keyspace.Range) {
	s.hasNeededKeys, s.oldestAncestor = true, s.oldestAncestor.CoverRange(writer)
}

func hasRun(manifests []*format.Manifest, isSelected func(*formatpb.Run) bool) bool {
	return slices.ContainsFunc(manifests, func(manifest *format.Manifest) bool {
		return slices.ContainsFunc(manifest.Runs, isSelected)
	})
}

// isOwnDedupFile reports whether the file with id holds only a deduplication section of manifests. No erasure
// waits for such a file, and an idle partition keeps it indefinitely.
func isOwnDedupFile(manifests []*format.Manifest, id format.ObjectID) bool {
	return slices.ContainsFunc(manifests, func(manifest *format.Manifest) bool {
		return slices.ContainsFunc(manifest.DedupSections, func(section *formatpb.DedupSection) bool {
			return !format.HasSessionIDs(section) && format.GetFileID(section.File) == id
		})
	})
}

func (s *supersededRanges) addObject(ctx context.Context, key string, id format.ObjectID, isData bool) error {
	successors, err := s.loadSuccessors(ctx, key, id.Range, id.Generation)
	hasFile := func(manifest *format.Manifest) bool {
		isFile := func(file *formatpb.IndexFile) bool { return format.GetFileID(file) == id }
		return slices.ContainsFunc(format.GetIndexFiles(manifest), isFile)
	}
	hasPlainData := func(run *formatpb.Run) bool { return format.ContainsWriter(run.DataRanges, id.Range) }
	hasSharedData := func(run *formatpb.Run) bool { return format.ContainsWriter(run.EncryptedRanges, id.Range) }
	switch {
	case len(successors) == 0:
		return err
	case isData && id.Range == s.batchWriter && s.batch.GetAddedCount() > 0:
		return s.addToBatch(ctx, id, successors)
	case !isData && slices.ContainsFunc(successors, hasFile):
		if isOwnDedupFile(successors, id) {
			s.hasNeededDedupFiles = true
		} else {
			s.recordNeededKey(id.Range)
		}
		return nil
	case isData && hasRun(successors, hasPlainData):
		s.recordNeededKey(id.Range)
		return nil
	case isData && hasRun(successors, hasSharedData):
		return s.addToBatch(ctx, id, successors)
	}
	return s.addUnreferencedKey(ctx, key, id.Range, successors)
}

func (s *supersededRanges) addManifest(ctx context.Context, key string, retained bucket.RetainedRanges) error {
	id, ok := format.ParseManifestKey(key)
	if !ok || id.Range == keyspace.GetRange(s.own) || id.Generation > s.own.Generation ||
		retained.ContainsWriter(id.Range, id.Generation) {
		return nil
	}
	successors, err := s.loadSuccessors(ctx, key, id.Range, id.Generation)
	if len(successors) == 0 {
		return err
	}
	return s.addUnreferencedKey(ctx, key, id.Range, successors)
}

// loadSuccessors returns the manifests that decide whether key is an orphan, or none if it must stay.
func (s *supersededRanges) loadSuccessors(
	ctx context.Context, key string, writer keyspace.Range, generation uint64,
) (_ []*format.Manifest, err error) {
	isAncestor := writer.ContainsRange(keyspace.GetRange(s.own))
	// A narrower range of this generation is a descendant, so this maintainer is stale.
	if s.isListed[key] || len(s.keys) == maxOrphanCount || !isAncestor && generation == s.own.Generation {
		return nil, nil
	}
	state, isLoaded := s.states[writer]
	if !isLoaded {
		// A restore joins adjacent lost partitions, so a successor can extend beyond writer, and can cover only a part.
		state, err = bucket.LoadOverlappingState(ctx, s.store, writer)
		if err != nil {
			return nil, err
		}
		s.states[writer] = state
	}
	if isSuperseded, err := s.supersedesWriter(ctx, state, writer); !isSuperseded {
		s.recordNeededKey(writer)
		return nil, err
	}
	return state.Manifests, nil
}

// supersedesWriter reports whether state shows every object of writer that is still needed. A half that
// has not published may have inherited more than its parent has published.
// A manifest from before the cluster's restore proves nothing either.
func (s *supersededRanges) supersedesWriter(
	ctx context.Context, state bucket.RangeState, writer keyspace.Range,
) (bool, error) {
	for _, manifest := range state.Manifests {
		// A recovery leaves the partitions of one cluster with different generations.
		if manifest.Generation != s.own.Generation && s.clusterGeneration == 0 {
			ownership, err := bucket.ReadOwnership(ctx, s.options.Store)
			if s.clusterGeneration = ownership.GetOwner().Generation; s.clusterGeneration == 0 {
				return false, err
			}
		}
		if min(manifest.Generation, s.own.Generation) < s.clusterGeneration || keyspace.GetRange(manifest) == writer {
			return false, nil
		}
	}
	return !state.HasDerivedManifest, nil
}

func (s *supersededRanges) addUnreferencedKey(
	ctx context.Context, key string, writer keyspace.Range, successors []*format.Manifest,
) (err error) {
	if len(s.keys) == maxOrphanCount {
		return nil
	}
	keepsKey := func(manifest *format.Manifest) bool { return format.IsKeptInQuarantine(manifest, key) }
	isReplaced := false
	if !slices.ContainsFunc(successors, keepsKey) {
		isReplaced, err = s.confirmReplacements(ctx, successors)
	}
	if isReplaced {
		s.keys = append(s.keys, key)
	} else {
		s.recordNeededKey(writer)
	}
	return err
}

func (s *supersededRanges) addToBatch(ctx context.Context, id format.ObjectID, successors []*format.Manifest) error {
	if id.Range != s.batchWriter || s.batch.GetAddedCount() == s.options.Trees.GetLayout().ListingBatchSize {
		if err := s.finishBatch(ctx); err != nil {
			return err
		}
	}
	if id.Range != s.batchWriter {
		s.batchWriter, s.batchManifests = id.Range, successors
	}
	s.batch.AddObject(id, 0)
	return nil
}

// finishBatch adds the keys of the batch's objects that no successor lists.
func (s *supersededRanges) finishBatch(ctx context.Context) error {
	defer func() { s.batch = tree.ObjectSet{} }()
	successors, isComplete, err := s.removeSharedObjects(ctx, s.batchManifests, maxReloadCount)
	if !isComplete {
		s.recordNeededKey(s.batchWriter)
		return err
	}
	s.batchManifests = successors
	for _, manifest := range successors {
		if len(format.ListDamagedSharedObjects(manifest)) > 0 {
			s.recordNeededKey(s.batchWriter)
		}
	}
	for id := range s.batch.IterateIDs() {
		if err := s.addUnreferencedKey(ctx, id.GetDataKey(), s.batchWriter, successors); err != nil {
			return err
		}
	}
	return nil
}

// removeSharedObjects removes from the batch what manifests need. It replaces a manifest whose index files
// were collected meanwhile with newer ones, and returns those that it has read.
func (s *supersededRanges) removeSharedObjects(
	ctx context.Context, manifests []*format.Manifest, reloadCount int,
) (read []*format.Manifest, isComplete bool, err error) {
	for _, manifest := range manifests {
		err := bucket.RemoveSharedObjects(ctx, s.options.Runtime, s.options.Store, manifest, s.batchWriter, &s.batch)
		if err == nil {
			read = append(read, manifest)
			continue
		}
		if !tree.IsDamage(err) {
			return nil, false, err
		}
		state, err := bucket.LoadRangeState(ctx, s.store, keyspace.GetRange(manifest))
		if err != nil || reloadCount == 0 {
			return nil, false, err
		}
		if isSuperseded, err := s.supersedesWriter(ctx, state, s.batchWriter); !isSuperseded {
			return nil, false, err
		}
		newer, isComplete, err := s.removeSharedObjects(ctx, state.Manifests, reloadCount-1)
		if !isComplete {
			return nil, false, err
		}
		read = append(read, newer...)
	}
	return read, true, nil
}

// confirmReplacements checks the replacements that the collectors of manifests have not confirmed yet.
func (s *supersededRanges) confirmReplacements(ctx context.Context, manifests []*format.Manifest) (bool, error) {
	unchecked := slices.DeleteFunc(slices.Clone(manifests), func(manifest *format.Manifest) bool {
		_, isChecked := s.isComplete[format.GetManifestID(manifest)]
		return isChecked
	})
	causes := make([]error, len(unchecked))
	if err := sched.RunConcurrently(s.options.Runtime, successorCheckCount, len(unchecked), func(index int) error {
		var err error
		causes[index], err = s.findRetentionCause(ctx, unchecked[index], maxReloadCount)
		return err
	}); err != nil {
		return false, err
	}
	for index, cause := range causes {
		s.isComplete[format.GetManifestID(unchecked[index])] = cause == nil
		s.retentionCause = cmp.Or(cause, s.retentionCause)
	}
	isIncomplete := func(manifest *format.Manifest) bool { return !s.isComplete[format.GetManifestID(manifest)] }
	return !slices.ContainsFunc(manifests, isIncomplete), nil
}

// findRetentionCause returns nil if the unconfirmed replacements of manifest are intact. Its partition may have
// replaced and collected them during the search, so the newest manifests decide after a failure.
func (s *supersededRanges) findRetentionCause(
	ctx context.Context, manifest *format.Manifest, reloadCount int,
) (cause, err error) {
	id := format.GetManifestID(manifest)
	damaged, err := bucket.FindDamagedReplacements(ctx, s.options.Runtime, s.options.Store, manifest, nil)
	switch {
	case tree.IsDamage(err):
		cause = fmt.Errorf("confirm the replacements of %s: %w", id.GetKey(), err)
	case err != nil || len(damaged) == 0:
		return nil, err
	default:
		cause = newRetentionError(damaged[0].Key, errAwaitsRepair)
	}
	if reloadCount == 0 {
		return cause, nil
	}
	state, err := bucket.LoadRangeState(ctx, s.options.Store, id.Range)
	isNoSuccessor := func(newest *format.Manifest) bool {
		return newest.Generation != id.Generation || newest.LogIndex <= id.LogIndex
	}
	if err != nil || state.HasDerivedManifest || slices.ContainsFunc(state.Manifests, isNoSuccessor) {
		return cause, err
	}
	for _, newest := range state.Manifests {
		if cause, err := s.findRetentionCause(ctx, newest, reloadCount-1); cause != nil || err != nil {
			return cause, err
		}
	}
	return nil, nil
}
