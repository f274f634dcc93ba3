package scrub

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	firstScanDelay = time.Minute
	// listingInterval is the period of the listing for each listingObjectCount objects, and the
	// shortest pause between two passes over the content.
	listingInterval    = 5 * time.Minute
	listingObjectCount = 10_000
	// maxListingInterval lets a missing object be found within a day, even if one listing is lost to an outage.
	maxListingInterval = 8 * time.Hour
	// The pause after a pass is pauseFactor times the time that its bytes take at pacing.ScanRate.
	pauseFactor = 100
	maxPause    = 7 * 24 * time.Hour
	// A step ends after the session or index part that reaches one of these limits.
	stepSize         = 16 << 20
	stepObjectCount  = 256
	stepSessionCount = 16 << 10
)

// scanPosition says when and where the scan of a partition continues.
type scanPosition struct {
	nextListingAt, nextPassAt time.Duration
	// A pass checks the manifest, then the index parts by key, and then the sessions by ID.
	afterIndexKey  string
	isIndexChecked bool
	afterSessionID string
	// A node's first pass starts at a random session, and is followed at once by a complete one.
	// Restarts would otherwise hide the last sessions of a partition whose pass takes weeks.
	skipCount uint64
	isPartial bool
	readBack  readBack
}

// indexPart is one object of an index file.
type indexPart struct {
	file  *formatpb.IndexFile
	index int
}

func getIndexParts(manifest *format.Manifest) map[string]indexPart {
	parts := map[string]indexPart{}
	for _, file := range format.GetIndexFiles(manifest) {
		for index := range format.GetPartCount(file) {
			parts[format.GetFileID(file).GetIndexKey(index)] = indexPart{file, index}
		}
	}
	return parts
}

// Scan takes one bounded step of the search for suspects, if one is due. The GETs of a step can wait for minutes,
// and the files of current may hold erased data, so it calls releaseTree before them and no longer reads current.
func (s *Scrubber) Scan(ctx context.Context, current *tree.Tree, releaseTree func()) (err error) {
	state, now := s.getState(current.Manifest()), s.options.Runtime.Elapsed()
	if state.position.Load() == nil {
		state.position.Store(s.newPosition(current.Manifest()))
	}
	position := *state.position.Load()
	if position.readBack.isOutdated(now) {
		if err := position.readBack.skipOldObjects(current, now); err != nil {
			return err
		}
	}
	switch {
	case now >= position.nextListingAt:
		err = s.checkListing(ctx, current, &position)
	case now >= position.readBack.nextRoundAt:
		err = s.readNewObjects(ctx, current, releaseTree, &position.readBack)
	case now < position.nextPassAt:
		return nil
	case !position.isIndexChecked:
		releaseTree()
		err = s.checkIndexParts(ctx, current.Manifest(), &position)
	default:
		err = s.checkSessions(ctx, current, releaseTree, &position)
	}
	if err == nil {
		state.position.Store(&position)
	}
	return err
}

func (s *Scrubber) newPosition(manifest *format.Manifest) *scanPosition {
	startAt := s.options.Runtime.Elapsed() + min(firstScanDelay, s.schedule.BatchStage)
	position := &scanPosition{nextListingAt: startAt, nextPassAt: startAt}
	if len(manifest.Runs) > 0 {
		// The previous leader may have known of more missing objects than the manifest names.
		position.nextListingAt = 0
	}
	if format.GetStoredBytes(manifest) > stepSize {
		position.skipCount = s.options.Runtime.Uint64() % uint64(1+manifest.Runs[0].Sessions.EntryCount)
		position.isPartial = true
	}
	return position
}

func (s *Scrubber) getListingInterval() time.Duration {
	return min(listingInterval, s.schedule.BatchStage)
}

// checkListing finds missing and truncated objects with one call for each thousand.
func (s *Scrubber) checkListing(ctx context.Context, current *tree.Tree, position *scanPosition) error {
	manifest := current.Manifest()
	check := tree.ListingCheck{
		Manifest: manifest, OpenRun: current.OpenRun, BatchSize: s.options.Trees.GetLayout().ListingBatchSize,
	}
	check.OnMismatch = func(found tree.Mismatch) {
		if found.ListedSize < found.ExpectedSize {
			s.getState(manifest).addSuspects(found.Key)
		}
	}
	listedCount, err := check.CompareWithStore(ctx, s.scanStore)
	if err != nil {
		return err
	}
	interval := s.getListingInterval() * time.Duration(1+listedCount/listingObjectCount)
	position.nextListingAt = s.options.Runtime.Elapsed() + min(interval, maxListingInterval)
	return nil
}

// repairManifest stores manifest again if it is the newest one and corrupt, and otherwise repairs its copy.
func (s *Scrubber) repairManifest(ctx context.Context, manifest *format.Manifest) error {
	id := format.GetManifestID(manifest)
	data, err := s.scanStore.Get(ctx, id.GetKey(), 0, objstore.WholeObject)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil // The collector has deleted it, or will replace it.
	} else if err != nil {
		return err
	}
	if _, err := format.DecodeManifest(data); !errors.Is(err, format.ErrCorrupt) {
		return bucket.RefreshManifestCopy(ctx, s.options.Store, manifest)
	}
	newest, err := s.loadNewestManifest(ctx, id.Range)
	if errors.Is(err, errOutdated) || err == nil && format.GetManifestID(newest) != id {
		return nil
	} else if err != nil {
		return err
	}
	if err := bucket.PublishManifest(ctx, s.options.Store, manifest); err != nil {
		return err
	}
	s.recordRepair(id.GetKey())
	return nil
}

func (s *Scrubber) checkIndexParts(ctx context.Context, manifest *format.Manifest, position *scanPosition) error {
	if position.afterIndexKey == "" {
		if err := s.repairManifest(ctx, manifest); err != nil {
			return err
		}
	}
	parts, size := getIndexParts(manifest), int64(0)
	for _, key := range slices.Sorted(maps.Keys(parts)) {
		if key <= position.afterIndexKey {
			continue
		}
		if size >= stepSize {
			return nil
		}
		part := parts[key]
		if _, err := tree.FetchBucketPart(ctx, s.scanStore, part.file, part.index); tree.IsDamage(err) {
			s.getState(manifest).addSuspects(key)
		} else if err != nil {
			return err
		}
		size += max(tree.MinCallCost, format.GetPartSize(part.file, part.index))
		position.afterIndexKey = key
	}
	position.isIndexChecked = true
	return nil
}

func (s *Scrubber) checkSessions(
	ctx context.Context, current *tree.Tree, releaseTree func(), position *scanPosition,
) error {
	manifest, runs := current.Manifest(), current.GetRuns()
	search := s.newSuspectSearch(current, s.scanStore)
	sessions := tree.NewSessionIterator(runs, keyspace.GetRange(manifest), position.afterSessionID+"\x00")
	hasMore := false
	for count := 1; !hasMore && sessions.Next(); count++ {
		position.afterSessionID = sessions.ID
		if position.skipCount > 0 {
			position.skipCount--
		} else if err := search.addSession(sessions); err != nil {
			return err
		}
		hasMore = search.isStepComplete(count)
	}
	if sessions.Err != nil {
		return sessions.Err
	}
	releaseTree()
	if err := search.checkExtents(ctx); hasMore || err != nil {
		return err
	}
	next := scanPosition{
		nextListingAt: position.nextListingAt, isIndexChecked: position.isPartial, readBack: position.readBack,
	}
	if !position.isPartial {
		s.passes.Inc()
		passDuration := time.Duration(format.GetStoredBytes(manifest)/pacing.ScanRate) * time.Second
		pause := max(s.getListingInterval(), min(pauseFactor*passDuration, maxPause))
		next.nextPassAt = s.options.Runtime.Elapsed() + pause
	}
	*position = next
	return nil
}

// objectPosition is a row of a run's object table.
type objectPosition struct {
	runIndex    int
	objectIndex int64
}

// suspectSearch reads the extents of sessions, and makes the object of each damaged one a suspect.
type suspectSearch struct {
	state   *partitionState
	runs    []tree.RunReader
	loader  *tree.Loader
	keys    map[objectPosition]string
	size    int64
	extents []sessionExtent
}

// sessionExtent has what the check of an extent needs from the index.
type sessionExtent struct {
	key         string
	extent      format.Extent
	sessionHash keyspace.SessionHash
	trimIndex   uint64
}

func newSessionExtent(key string, session *tree.SessionIterator, extent format.Extent) sessionExtent {
	return sessionExtent{key: key, extent: extent, sessionHash: session.Hash, trimIndex: session.Head.FirstIndex}
}

func (s *Scrubber) newSuspectSearch(current *tree.Tree, store objstore.Store) *suspectSearch {
	store = tree.DetectUnreadableObjects(store, current.Manifest())
	return &suspectSearch{
		state: s.getState(current.Manifest()), runs: current.GetRuns(),
		loader: tree.NewLoader(s.options.Runtime, store, 0), keys: map[objectPosition]string{},
	}
}

func (s *suspectSearch) isStepComplete(sessionCount int) bool {
	return sessionCount == stepSessionCount || s.size >= stepSize || len(s.keys) >= stepObjectCount
}

func (s *suspectSearch) addSession(session *tree.SessionIterator) error {
	for _, extent := range session.Extents {
		position := objectPosition{extent.RunIndex, extent.ObjectIndex}
		key := s.keys[position]
		if key == "" {
			object, err := s.runs[extent.RunIndex].ReadObject(extent.ObjectIndex)
			if err != nil {
				return err
			}
			key = object.ID.GetDataKey()
			s.keys[position] = key
		}
		s.size += extent.Length
		s.extents = append(s.extents, newSessionExtent(key, session, extent.Extent))
	}
	return nil
}

// checkExtents reads the extents of the added sessions, and no index file.
func (s *suspectSearch) checkExtents(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, added := range s.extents {
		queueCheck(s.loader, added, func(isIntact bool) {
			if !isIntact {
				s.state.addSuspects(added.key)
			}
		})
		if err := s.loader.RunIfFull(ctx); err != nil {
			return err
		}
	}
	return s.loader.Run(ctx)
}

// queueCheck decodes an extent as a merge does, so that both reach the same result.
func queueCheck(loader *tree.Loader, target sessionExtent, onResult func(isIntact bool)) {
	loader.AddExtent(target.key, target.extent, func(data []byte, damage error) error {
		if damage == nil {
			_, damage = format.DecodeLiveCommits(nil, data, target.extent, target.sessionHash, target.trimIndex)
		}
		onResult(damage == nil)
		return nil
	})
}
