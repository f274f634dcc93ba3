package compaction

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/bucket"
	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/format/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
)

// supersededRanges collects the keys of partitions that no longer exist: ancestors, and ranges of
// earlier generations. A key is an orphan once every partition that overlaps its range has published
// a manifest without it. No later manifest has it either, because a partition adds only its own objects.
type supersededRanges struct {
	store   objstore.Store
	options Options
	own     *format.Manifest
	// isComplete holds whether every object of a manifest exists.
	isComplete map[format.ManifestID]bool
	isListed   map[string]bool
	states     map[format.HashRange]bucket.RangeState

	keys []string
	// hasNeededKeys is true if keys remain that will become orphans.
	hasNeededKeys bool
}

// manifestCache fetches each manifest, which is immutable, once per search. Nested ancestors share
// their descendants, so the GETs would otherwise grow with the square of the depth.
type manifestCache struct {
	objstore.Store
	contents map[string][]byte
}

// Get is called only for whole manifests.
func (c *manifestCache) Get(ctx context.Context, key string, offset, length int64) (content []byte, err error) {
	if content = c.contents[key]; content == nil {
		if content, err = c.Store.Get(ctx, key, offset, length); err == nil {
			c.contents[key] = content
		}
	}
	return content, err
}

func newSupersededRanges(options Options, own *format.Manifest) *supersededRanges {
	store := &manifestCache{Store: options.Store, contents: map[string][]byte{}}
	return &supersededRanges{
		store: store, options: options, own: own, isListed: collectListedKeys(own),
		states: map[format.HashRange]bucket.RangeState{}, isComplete: map[format.ManifestID]bool{},
	}
}

func (s *supersededRanges) addObject(ctx context.Context, key string, id format.ObjectID, isData bool) error {
	return s.addKey(ctx, key, id.Range, id.Generation, func(manifest *format.Manifest) bool {
		if format.IsKeptInQuarantine(manifest, key) {
			return true
		}
		if isData {
			return slices.ContainsFunc(manifest.Runs, func(run *formatpb.Run) bool { return format.HasDataOfRange(run, id.Range) })
		}
		return slices.ContainsFunc(format.GetIndexFiles(manifest), func(file *formatpb.IndexFile) bool { return format.GetFileID(file) == id })
	})
}

func (s *supersededRanges) addManifest(ctx context.Context, key string) error {
	id, ok := format.ParseManifestKey(key)
	if !ok || id.Range == format.GetRange(s.own) || id.Generation > s.own.Generation {
		return nil
	}
	return s.addKey(ctx, key, id.Range, id.Generation, func(*format.Manifest) bool { return false })
}

func (s *supersededRanges) addKey(ctx context.Context, key string, hashRange format.HashRange, generation uint64, hasReference func(*format.Manifest) bool) (err error) {
	isAncestor := hashRange.ContainsRange(format.GetRange(s.own))
	// A narrower range of this generation is a descendant, so this maintainer is stale.
	if s.isListed[key] || len(s.keys) == maxOrphanCount || !isAncestor && generation == s.own.Generation {
		return nil
	}
	loadedRange := hashRange
	if !isAncestor {
		loadedRange = format.GetRange(s.own)
	}
	state, isLoaded := s.states[loadedRange]
	if !isLoaded {
		if state, err = bucket.LoadRangeState(ctx, s.store, loadedRange); err != nil {
			return err
		}
		s.states[loadedRange] = state
	}
	// A half that has not published may have inherited more than its parent has published.
	if state.HasDerivedManifest || slices.ContainsFunc(state.Manifests, func(manifest *format.Manifest) bool {
		return manifest.Generation != s.own.Generation || format.GetRange(manifest) == hashRange || hasReference(manifest)
	}) {
		s.hasNeededKeys = true
		return nil
	}
	isReplaced, err := s.confirmReplacements(ctx, state.Manifests, hashRange)
	if isReplaced {
		s.keys = append(s.keys, key)
	} else {
		s.hasNeededKeys = true
	}
	return err
}

// confirmReplacements checks the manifests that have rewritten objects of writer, unless their own
// collectors have confirmed the results.
func (s *supersededRanges) confirmReplacements(
	ctx context.Context, manifests []*format.Manifest, writer format.HashRange,
) (bool, error) {
	for _, manifest := range manifests {
		if !hasUnconfirmedReplacement(manifest, writer) {
			continue
		}
		id := format.GetManifestID(manifest)
		if _, isChecked := s.isComplete[id]; !isChecked {
			missing, err := bucket.FindMissingObjects(ctx, s.options.Runtime, s.options.Store, []*format.Manifest{manifest})
			if err != nil {
				return false, err
			}
			s.isComplete[id] = len(missing.Examples) == 0
		}
		if !s.isComplete[id] {
			return false, nil
		}
	}
	return true, nil
}
