package scrub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// inspectionInterval is the period of the inspections while anything is damaged.
	inspectionInterval = 30 * time.Second
	// An inspection reads the whole local index, so the next one waits this many times its duration.
	inspectionPauseFactor = 10
	// maxNamedCount bounds the keys and the session IDs in a report.
	maxNamedCount = 20
	probeCount    = 16
)

// inspectedObject is a suspect or quarantined data object.
type inspectedObject struct {
	format.Object
	key string
	run *formatpb.Run
	// quarantined is nil unless the run lists the object.
	quarantined *formatpb.QuarantinedObject

	exists, isUnreadable, hasIntactExtent, hasDamagedExtent bool
	// isNamed is set if the object is among the maxNamedCount that the report names.
	isNamed bool
}

// inspection checks the suspects in one tree.
type inspection struct {
	*Scrubber
	current           *tree.Tree
	objects           []*inspectedObject
	objectsByPosition map[objectPosition]*inspectedObject
	damagedIndexKeys  []string
	damage            *pb.BucketDamage
	lastSessionID     string
}

// Inspect repairs or reports the suspects and the objects that are known to be damaged, if that is due.
func (s *Scrubber) Inspect(ctx context.Context, current *tree.Tree) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	manifest, startedAt := current.Manifest(), s.options.Runtime.Elapsed()
	state := s.getState(manifest)
	previous := state.findings.Load()
	s.hashRange = keyspace.GetRange(manifest)
	if previous.hashRange == s.hashRange {
		s.findings.CompareAndSwap(nil, previous)
	}
	if startedAt < s.earliestInspectionAt {
		return s.repairError
	}
	if err := s.checkSuspectSessions(ctx, current); err != nil {
		return err
	}
	state.addSuspects(current.TakeSuspectIndexKeys()...)
	keys := state.takeSuspects()
	hasKnownDamage := len(previous.damagedKeys) > 0 || len(format.GetQuarantinedObjects(manifest.Runs...)) > 0
	interval := min(inspectionInterval, s.schedule.MaxPause)
	if !hasKnownDamage {
		s.nextInspectionAt = startedAt + interval
	}
	if len(keys) == 0 && startedAt < s.nextInspectionAt {
		return s.repairError
	}
	i := &inspection{
		Scrubber: s, current: current, objectsByPosition: map[objectPosition]*inspectedObject{},
		damage: &pb.BucketDamage{},
	}
	if err := i.findDamage(ctx, slices.Concat(previous.damagedKeys, keys)); err != nil {
		state.addSuspects(keys...)
		if errors.Is(err, errOutdated) {
			return nil
		}
		return err
	}
	findings := i.buildFindings(previous)
	s.repairError = i.repairIndexParts(ctx)
	if s.repairError != nil {
		findings.damagedKeys = append(findings.damagedKeys, i.damagedIndexKeys...)
	}
	state.findings.Store(findings)
	s.findings.Store(findings)
	s.hasInspected.Store(true)
	now := s.options.Runtime.Elapsed()
	s.earliestInspectionAt = now + min(inspectionPauseFactor*(now-startedAt), s.schedule.MaxPause)
	s.nextInspectionAt = now + interval
	return s.repairError
}

// checkSuspectSessions turns the sessions that reads have reported into suspect objects.
func (s *Scrubber) checkSuspectSessions(ctx context.Context, current *tree.Tree) error {
	sessionIDs := current.TakeSuspectSessions()
	if len(sessionIDs) == 0 {
		return nil
	}
	search := s.newSuspectSearch(current, s.inspectionStore)
	for _, sessionID := range sessionIDs {
		session := tree.NewSessionIterator(search.runs, keyspace.GetRange(current.Manifest()), sessionID)
		if session.Next() && session.ID == sessionID {
			session.Err = search.addSession(session)
		}
		if session.Err != nil {
			return session.Err
		}
	}
	return search.checkExtents(ctx)
}

// findDamage returns errOutdated if the inspection must be repeated.
func (i *inspection) findDamage(ctx context.Context, keys []string) error {
	keys = slices.Compact(slices.Sorted(slices.Values(keys[:min(len(keys), 2*maxSuspectCount)])))
	if err := i.checkIndexKeys(ctx, keys); err != nil {
		return err
	}
	if err := i.probeObjects(ctx, keys); err != nil {
		return err
	}
	if err := i.checkExtents(ctx); err != nil {
		return err
	}
	if err := i.excludeCollection(ctx); err != nil {
		return err
	}
	return i.repairCachedObjects(ctx)
}

func (i *inspection) checkIndexKeys(ctx context.Context, keys []string) error {
	parts := getIndexParts(i.current.Manifest())
	for _, key := range keys {
		part, isReferenced := parts[key]
		if !isReferenced {
			continue
		}
		if _, err := tree.FetchBucketPart(ctx, i.inspectionStore, part.file, part.index); tree.IsDamage(err) {
			i.damagedIndexKeys = append(i.damagedIndexKeys, key)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// probeObjects selects the referenced data objects among keys and the quarantined ones, and checks
// whether they exist.
func (i *inspection) probeObjects(ctx context.Context, keys []string) error {
	manifest := i.current.Manifest()
	selected := map[format.ObjectID]*formatpb.QuarantinedObject{}
	for _, key := range keys {
		if id, isData, _ := format.ParseObjectKey(key); isData {
			selected[id] = nil
		}
	}
	for _, quarantined := range format.GetQuarantinedObjects(manifest.Runs...) {
		id, _, _ := format.ParseObjectKey(quarantined.Key)
		selected[id] = quarantined
	}
	if len(selected) == 0 {
		return nil
	}
	probes := sched.NewGroup(i.options.Runtime, probeCount)
	for runIndex := range manifest.Runs {
		err := i.current.OpenRun(runIndex).VisitObjects(func(objectIndex int64, row format.Object) {
			quarantined, isSelected := selected[row.ID]
			if !isSelected || probes.Err() != nil {
				return
			}
			object := &inspectedObject{
				Object: row, key: row.ID.GetDataKey(), run: manifest.Runs[runIndex], quarantined: quarantined,
			}
			i.objects = append(i.objects, object)
			i.objectsByPosition[objectPosition{runIndex, objectIndex}] = object
			probes.Go(func() error {
				_, err := tree.DetectUnreadableObjects(i.inspectionStore, manifest).Get(ctx, object.key, 0, 1)
				object.exists = !errors.Is(err, objstore.ErrNotFound)
				object.isUnreadable = errors.Is(err, tree.ErrUnreadable)
				if tree.IsObjectDamage(err) || object.isUnreadable {
					return nil
				}
				return err
			})
		})
		if err != nil {
			return errors.Join(err, probes.Wait())
		}
	}
	return probes.Wait()
}

// checkExtents finds the sessions with damaged extents in the selected objects.
func (i *inspection) checkExtents(ctx context.Context) error {
	if len(i.objects) == 0 {
		return nil
	}
	if err := i.checkRuns(ctx, 0, len(i.current.GetRuns()), i.recordExtent); err != nil {
		return err
	}
	// A run keeps the extents that newer runs have removed, and their quarantine, until the next erasure.
	recordRemovedExtent := func(_ string, object *inspectedObject, isIntact bool) {
		object.hasIntactExtent = object.hasIntactExtent || isIntact
	}
	for runIndex, run := range i.current.Manifest().Runs {
		isUnchecked := func(o *inspectedObject) bool {
			return o.run == run && o.quarantined != nil && o.exists && !o.hasIntactExtent && !o.hasDamagedExtent
		}
		if slices.ContainsFunc(i.objects, isUnchecked) {
			if err := i.checkRuns(ctx, runIndex, runIndex+1, recordRemovedExtent); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRuns calls record for each extent in a selected object that is live in the runs from start to end.
func (i *inspection) checkRuns(
	ctx context.Context, start, end int, record func(sessionID string, object *inspectedObject, isIntact bool),
) error {
	loader := tree.NewLoader(i.options.Runtime, i.inspectionStore, 0)
	sessions := tree.NewSessionIterator(i.current.GetRuns()[start:end], keyspace.GetRange(i.current.Manifest()), "")
	for ctx.Err() == nil && sessions.Next() {
		sessionID := sessions.ID
		for _, extent := range sessions.Extents {
			object := i.objectsByPosition[objectPosition{start + extent.RunIndex, extent.ObjectIndex}]
			if object == nil {
				continue
			}
			recordResult := func(isIntact bool) { record(sessionID, object, isIntact) }
			if object.exists && !object.isUnreadable {
				queueCheck(loader, newSessionExtent(object.key, sessions, extent.Extent), recordResult)
			} else {
				loader.AddStep(func() error { recordResult(false); return nil })
			}
			if err := loader.RunIfFull(ctx); err != nil {
				return err
			}
		}
	}
	if sessions.Err != nil {
		return sessions.Err
	}
	return loader.Run(ctx)
}

func (i *inspection) recordExtent(sessionID string, object *inspectedObject, isIntact bool) {
	if isIntact {
		object.hasIntactExtent = true
		return
	}
	object.hasDamagedExtent = true
	if sessionID != i.lastSessionID {
		i.lastSessionID = sessionID
		i.damage.SessionCount++
		i.damage.SessionIds = appendName(i.damage.SessionIds, sessionID)
	}
}

func appendName(names []string, name string) []string {
	if len(names) == maxNamedCount {
		return names
	}
	return append(names, name)
}

// excludeCollection returns errOutdated unless the newest manifest references all that seems damaged.
func (i *inspection) excludeCollection(ctx context.Context) error {
	hasDamage := slices.ContainsFunc(i.objects, func(object *inspectedObject) bool { return object.hasDamagedExtent })
	if !hasDamage && len(i.damagedIndexKeys) == 0 {
		return nil
	}
	newest, err := i.loadNewestManifest(ctx, keyspace.GetRange(i.current.Manifest()))
	if err != nil {
		return err
	}
	parts, hasRun := getIndexParts(newest), map[format.ObjectID]bool{}
	for _, run := range newest.Runs {
		hasRun[format.GetFileID(run.File)] = true
	}
	isPartReplaced := func(key string) bool { return parts[key].file == nil }
	isObjectReplaced := func(object *inspectedObject) bool {
		return object.hasDamagedExtent && !hasRun[format.GetFileID(object.run.File)]
	}
	if slices.ContainsFunc(i.damagedIndexKeys, isPartReplaced) || slices.ContainsFunc(i.objects, isObjectReplaced) {
		return errOutdated
	}
	return nil
}

// repairCachedObjects returns errOutdated if it has repaired an object.
func (i *inspection) repairCachedObjects(ctx context.Context) (result error) {
	for _, object := range i.objects {
		if !object.hasDamagedExtent || object.quarantined != nil || i.hasRepaired[object.ID] {
			continue
		}
		if data, isCached := i.options.Trees.ReadCachedObject(object.Object); isCached {
			if err := i.options.Store.Put(ctx, object.key, data); err != nil {
				return fmt.Errorf("store %s: %w", object.key, err)
			}
			i.recordRepair(object.key)
			i.hasRepaired[object.ID] = true
			result = errOutdated
		}
	}
	if result == nil {
		clear(i.hasRepaired)
	}
	return result
}

// repairIndexParts continues after an error, and returns the last one.
func (i *inspection) repairIndexParts(ctx context.Context) (result error) {
	parts := getIndexParts(i.current.Manifest())
	for _, key := range i.damagedIndexKeys {
		if err := i.repairIndexPart(ctx, parts[key]); err != nil {
			result = err
		}
	}
	return result
}

func (n *Node) repairIndexPart(ctx context.Context, part indexPart) error {
	key := format.GetFileID(part.file).GetIndexKey(part.index)
	data, err := n.options.Trees.ReadReplicatedPart(ctx, part.file, part.index)
	if err == nil {
		err = n.options.Store.Put(ctx, key, data)
	}
	if err != nil {
		return fmt.Errorf("repair %s: %w", key, err)
	}
	n.recordRepair(key)
	return nil
}

func (i *inspection) buildFindings(previous *Findings) *Findings {
	manifest, now := i.current.Manifest(), i.options.Runtime.Elapsed()
	findings := &Findings{
		Rewrites: map[format.ObjectID][]format.ObjectID{}, IsConfirmed: map[format.ObjectID]bool{},
		hashRange: keyspace.GetRange(manifest), corruptSince: map[format.ObjectID]time.Duration{},
	}
	for _, object := range i.objects {
		if object.hasDamagedExtent {
			if !slices.Contains(previous.damagedKeys, object.key) {
				i.options.Logger.Error("a data object is damaged", "key", object.key, "is_missing", !object.exists,
					"is_unreadable", object.isUnreadable)
			}
			findings.Damage = i.damage
			findings.damagedKeys = append(findings.damagedKeys, object.key)
			i.damage.ObjectCount++
			object.isNamed = i.damage.ObjectCount <= maxNamedCount
			i.damage.ObjectKeys = appendName(i.damage.ObjectKeys, object.key)
		}
		if object.hasDamagedExtent && object.exists && !object.isUnreadable {
			since, wasCorrupt := previous.corruptSince[object.ID]
			if !wasCorrupt {
				since = now
			}
			findings.corruptSince[object.ID] = since
			findings.IsConfirmed[object.ID] = now-since >= i.schedule.CheckInterval
		}
		if object.needsRewrite(manifest, findings.IsConfirmed[object.ID]) {
			runID := format.GetFileID(object.run.File)
			findings.Rewrites[runID] = append(findings.Rewrites[runID], object.ID)
		}
	}
	return findings
}

// needsRewrite reports whether a merge would start, advance or end the object's quarantine.
func (o *inspectedObject) needsRewrite(manifest *format.Manifest, isConfirmed bool) bool {
	switch {
	case o.quarantined == nil:
		// The manifest tells the next leader. Its listing finds the missing objects again, and so a few of
		// them suffice, however many are lost.
		return o.hasDamagedExtent && (o.exists || o.isNamed)
	case o.hasIntactExtent:
		return true
	case !o.hasDamagedExtent && keyspace.GetRange(o.run.File) != keyspace.GetRange(manifest):
		return true // The damaged extents belong to the other half of a split.
	case o.quarantined.State == formatpb.QuarantinedObject_MISSING:
		return o.exists
	case o.quarantined.State == formatpb.QuarantinedObject_CORRUPT:
		return !o.exists || isConfirmed && format.NeedsRelease(manifest, o.quarantined)
	case format.IsOwnKey(manifest, o.key):
		hasKey := func(batch *formatpb.DeleteBatch) bool { return slices.Contains(batch.Keys, o.key) }
		return o.exists && !slices.ContainsFunc(manifest.DeleteList, hasKey)
	}
	return !o.exists
}
