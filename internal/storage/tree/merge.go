package tree

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/cache"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// mergeUploadCount leaves most of the node's upload memory to flushes, also when the store is slow.
const mergeUploadCount = 1

// An urgent merge overlaps its uploads within both bounds, so that the latencies of its PUTs do not add up.
const (
	urgentUploadCount      = 8
	urgentUploadMemorySize = 2 * targetObjectSize
)

// sparsePercent is the live share below which an encrypted object is copied. Each erased byte therefore
// causes the upload of at most two thirds of a byte.
const sparsePercent = 40

// PaceFunc is called with the number of bytes processed since its last call. It may block.
type PaceFunc func(size int64) error

// MergeInput selects consecutive runs of a manifest.
type MergeInput struct {
	Manifest *format.Manifest
	Runs     []RunReader
	// Objects holds the object table of each run.
	Objects [][]format.Object
	// Either of these permits dropping tombstones. With the first, the runs must hold all messages of their
	// sessions. The second means that NeedsPurge is false for every older run.
	IncludesOldestRun, AreOlderRunsPurged bool
	// KeepsTombstones leaves the tombstones to the erasure that their removal time schedules. Until then, the watches
	// of a prefix learn of the deletes.
	KeepsTombstones bool
	// NeedsPurges marks the output as a run whose removals are to be purged from older runs.
	NeedsPurges bool
	// NewerRuns is empty, or holds the removals of which the only input run is purged.
	NewerRuns []RunReader
	// Encrypts selects format.EncryptedVersion, as does an input of that version.
	Encrypts bool
	// IsUrgent permits concurrent uploads.
	IsUrgent bool
	// SegmentLimit bounds the segments that are copied because their key is exposed.
	SegmentLimit int
	// KeepsUnusedObjects leaves all objects without live bytes in the output, unless they are in Rewritten.
	// Otherwise that applies to those beyond Layout.FreedObjectLimit. A later merge frees them.
	KeepsUnusedObjects bool
	// Now is a confirmed wall time, at which remembered requests expire.
	Now int64
	// Rewritten holds the objects whose live messages are copied. The others stay referenced.
	Rewritten map[format.ObjectID]bool
	// ConfirmedDamage holds the corrupt objects that may be deleted if they hold removed bytes.
	ConfirmedDamage map[format.ObjectID]bool
	Pace            PaceFunc
}

// completesRemovals reports whether the merge sees every remaining byte that its removals made invalid.
func (i *MergeInput) completesRemovals() bool { return i.IncludesOldestRun || i.AreOlderRunsPurged }

func (i *MergeInput) getOldestRemovalTime() (oldestTime int64) {
	for _, reader := range slices.Concat(i.Runs, i.NewerRuns) {
		oldestTime = format.GetOlderTime(oldestTime, reader.Run.OldestRemovalTime)
	}
	return oldestTime
}

// keptObject is an input object that the output references.
type keptObject struct {
	outputIndex   int64
	liveBytes     int64
	hasExposedKey bool
}

// queuedExtent and queuedSession are the arguments of the loader's steps.
type queuedExtent struct {
	RunExtent
	sessionHash keyspace.SessionHash
	trimIndex   uint64
}

type queuedSession struct {
	id   string
	hash keyspace.SessionHash
	head format.Head
}

type merger struct {
	MergeInput
	writer *runWriter
	loader *Loader
	// keys and kept are indexed like Objects.
	keys    [][]string
	kept    [][]*keptObject
	commits []format.Commit
	damaged map[format.ObjectID]*damagedObject
	// damageLimit bounds the length of damaged.
	damageLimit int
	// copiedKey is that of the last segment that selectExposedSegment has selected.
	copiedKey format.SegmentKey
	// describeInputs sets these for the kept objects that are intact.
	hasExposedKey    bool
	reclaimableBytes int64
	// droppedDeleteVersion is the highest version of the tombstones that the output omits.
	droppedDeleteVersion uint64
	// hasKeptTombstone is true if only KeepsTombstones has left a tombstone in the output.
	hasKeptTombstone bool
	// copiedBytes is the size of the input extents that the merge has written again.
	copiedBytes int64

	extents  queue[queuedExtent]
	sessions queue[queuedSession]
	// The steps take their arguments from the queues, because a closure for each would be most of the garbage.
	keepStep, sessionStep func() error
	copyStep              ExtentFunc
}

// MergeRuns uploads one run that replaces the input runs, and returns the edit that installs it.
func (s *IndexStore) MergeRuns(ctx context.Context, job *Job, input MergeInput) (*formatpb.Edit, error) {
	store := DetectUnreadableObjects(s.options.Store, input.Manifest)
	m := &merger{MergeInput: input, loader: NewBackgroundLoader(s.options.Runtime, store, 1)}
	m.damaged = map[format.ObjectID]*damagedObject{}
	m.damageLimit = input.getDamageLimit()
	m.keepStep, m.sessionStep, m.copyStep = m.keepNextExtent, m.finishNextSession, m.copyNextExtent
	if s.options.UsesLargeBatches {
		m.loader.batchSize = largeLoadBatchSize
	}
	defer m.loader.releaseBatches()
	options := writerOptions{
		maxUploadCount: mergeUploadCount, encrypts: input.Encrypts,
		packsExtents: s.mayPackExtents(), packingLevel: format.MergePacking,
	}
	if input.IsUrgent {
		options.maxUploadCount, options.maxUploadMemorySize = urgentUploadCount, urgentUploadMemorySize
	}
	for runIndex, reader := range input.Runs {
		options.flushCount += reader.Run.FlushCount
		options.maxSessionCount += reader.Run.Sessions.EntryCount
		options.encrypts = options.encrypts || reader.Run.HasSegments
		options.hasMetadata = options.hasMetadata || reader.Run.HasMetadata
		options.hasExtensions = options.hasExtensions || reader.Run.HasExtensions
		options.packsExtents = options.packsExtents || reader.Run.HasPackedExtents
		m.keys = append(m.keys, make([]string, len(input.Objects[runIndex])))
		m.kept = append(m.kept, make([]*keptObject, len(input.Objects[runIndex])))
	}
	m.writer = s.newRunWriter(ctx, job, options)
	defer m.writer.close()
	m.writer.bypassesMemoryCache = m.writer.store.options.DiskCache.IsEnabled()
	sessions := NewSessionIterator(input.Runs, keyspace.GetRange(input.Manifest), "")
	sessions.newer = NewSessionIterator(input.NewerRuns, keyspace.GetRange(input.Manifest), "")
	for sessions.Next() {
		if sessions.Head.IsDeleted && m.dropTombstone(sessions.Head.Version) {
			continue
		}
		// The inputs are deleted afterwards, so a gap must stop the merge.
		if input.IncludesOldestRun && !sessions.IsCovered() {
			return nil, sessions.NewCoverageError()
		}
		if err := m.queueSession(ctx, sessions); err != nil {
			return nil, err
		}
	}
	if sessions.Err != nil {
		return nil, sessions.Err
	}
	if err := m.loader.Run(ctx); err != nil {
		return nil, err
	}
	if err := m.mergeRequests(); err != nil {
		return nil, err
	}
	m.keepExcessObjects()
	edit := job.newEdit()
	edit.Compaction = m.describeInputs()
	run := m.writer.finishRun()
	if run != nil {
		var err error
		run.File, err = m.writer.finishFile()
		if err != nil {
			return nil, err
		}
		m.describeOutput(run)
		edit.Compaction.Output = run
	}
	if err := m.quarantineObjects(ctx, edit.Compaction); err != nil {
		return nil, err
	}
	return edit, nil
}

// dropTombstone reports whether the output omits the tombstone with version.
func (m *merger) dropTombstone(version uint64) bool {
	if !m.completesRemovals() {
		return false
	}
	if m.hasKeptTombstone || m.KeepsTombstones && m.getOldestRemovalTime() != 0 {
		m.hasKeptTombstone = true
		return false
	}
	m.droppedDeleteVersion = max(m.droppedDeleteVersion, version)
	return true
}

func (m *merger) queueSession(ctx context.Context, sessions *SessionIterator) error {
	for _, extent := range sessions.Extents {
		m.extents.pushElement(queuedExtent{extent, sessions.Hash, sessions.Head.FirstIndex})
		object := m.getObject(extent)
		if !m.Rewritten[object.ID] && !m.selectExposedSegment(&extent.Extent) {
			m.loader.AddStep(m.keepStep)
			continue
		}
		m.loader.AddExtent(m.getKey(extent, object), extent.Extent, m.copyStep)
		if err := m.loader.RunIfFull(ctx); err != nil {
			return err
		}
	}
	m.sessions.pushElement(queuedSession{sessions.ID, sessions.Hash, sessions.Head})
	m.loader.AddHeadStep(sessions.Head, m.sessionStep)
	if err := m.Pace(entryCost); err != nil {
		return err
	}
	return m.loader.RunIfFull(ctx)
}

// selectExposedSegment reports whether extent gets a new key in this merge.
func (m *merger) selectExposedSegment(extent *format.Extent) bool {
	if extent.HasExposedKey && extent.Key != m.copiedKey && m.SegmentLimit > 0 {
		m.copiedKey = extent.Key
		m.SegmentLimit--
	}
	return extent.HasExposedKey && extent.Key == m.copiedKey
}

func (m *merger) getObject(extent RunExtent) format.Object {
	return m.Objects[extent.RunIndex][extent.ObjectIndex]
}

func (m *merger) getKey(extent RunExtent, object format.Object) string {
	key := &m.keys[extent.RunIndex][extent.ObjectIndex]
	if *key == "" {
		*key = object.ID.GetDataKey()
	}
	return *key
}

func (m *merger) keepNextExtent() error {
	extent := m.extents.popElement().RunExtent
	m.keepExtent(extent, m.getObject(extent))
	return nil
}

func (m *merger) copyNextExtent(data []byte, damage error) error {
	next := m.extents.popElement()
	extent, object := next.RunExtent, m.getObject(next.RunExtent)
	key := m.getKey(extent, object)
	damage = m.decodeExtent(key, data, damage, extent.Extent, next.sessionHash, next.trimIndex)
	if damage != nil {
		return m.keepDamagedExtent(extent, object, damage)
	}
	return m.copyCommits(extent.Extent, next.sessionHash)
}

func (m *merger) finishNextSession() error {
	session := m.sessions.popElement()
	m.writer.finishExtent()
	m.writer.sessionHash = session.hash
	m.writer.finishSession(session.id, session.head)
	if err := m.writer.getError(); err != nil {
		return err
	}
	return m.Pace(entryCost + int64(len(session.head.Metadata)))
}

// keepObject adds an input object to the output's object table, unless that has it already.
func (m *merger) keepObject(runIndex int, objectIndex int64) *keptObject {
	if m.kept[runIndex][objectIndex] == nil {
		m.kept[runIndex][objectIndex] = &keptObject{outputIndex: int64(len(m.writer.objects))}
		m.writer.objects = append(m.writer.objects, m.Objects[runIndex][objectIndex])
	}
	return m.kept[runIndex][objectIndex]
}

// keepExcessObjects bounds the replaced keys of the edit. The other unused objects stay in the object
// table, where markObject marks them as garbage or as sparse, so that further jobs follow.
func (m *merger) keepExcessObjects() {
	remainingCount := m.writer.store.options.Layout.FreedObjectLimit
	if m.KeepsUnusedObjects {
		remainingCount = 0
	}
	own := keyspace.GetRange(m.Manifest)
	for runIndex, table := range m.Objects {
		for objectIndex, object := range table {
			switch {
			case m.kept[runIndex][objectIndex] != nil || object.ID.Range != own || m.Rewritten[object.ID]:
			case remainingCount > 0:
				remainingCount--
			default:
				m.keepObject(runIndex, int64(objectIndex))
			}
		}
	}
}

func (m *merger) keepExtent(extent RunExtent, object format.Object) {
	w, kept := m.writer, m.keepObject(extent.RunIndex, extent.ObjectIndex)
	kept.liveBytes += extent.Length
	extent.ObjectIndex = kept.outputIndex
	kept.hasExposedKey = kept.hasExposedKey || extent.HasExposedKey
	if extent.HasRemovedMessages && !object.IsEncrypted {
		w.objects[extent.ObjectIndex].HasGarbage = true
	}
	w.addExtent(extent.Extent)
}

// decodeExtent sets m.commits from data or, if that is damaged, from the cache. It returns the damage.
func (m *merger) decodeExtent(
	key string, data []byte, damage error, extent format.Extent, hash keyspace.SessionHash, trimIndex uint64,
) error {
	decode := func(data []byte) (err error) {
		m.commits, err = format.DecodeLiveCommits(m.commits[:0], data, extent, hash, trimIndex)
		return err
	}
	if damage == nil {
		damage = decode(data)
	}
	if damage != nil {
		stored := cache.Range{Key: key, Offset: extent.Offset, Length: extent.Length}
		if cached, isCached := m.writer.store.options.Cache.ReadCached(stored); isCached && decode(cached) == nil {
			return nil
		}
	}
	return damage
}

func (m *merger) copyCommits(extent format.Extent, hash keyspace.SessionHash) error {
	m.writer.sessionHash = hash
	m.copiedBytes += extent.Length
	for _, commit := range m.commits {
		if err := m.writer.addCommit(commit); err != nil {
			return err
		}
	}
	return m.Pace(extent.Length)
}

// getForfeitedCredit returns the credit of the bytes that packing has saved. The budget of uploads applies to the
// bytes that stay, and a merge packs small commits much more densely than their flushes could.
func (m *merger) getForfeitedCredit() int64 {
	if !m.writer.hasPackedExtent {
		return 0
	}
	savedBytes := m.copiedBytes - m.writer.uploadedBytes
	for _, reader := range m.Runs {
		savedBytes += format.GetRunIndexSize(reader.Run)
	}
	return max(0, savedBytes) * uploadBudgetPercent / 100
}

// describeInputs lists the replaced runs and objects, and marks the kept objects that hold garbage.
func (m *merger) describeInputs() *formatpb.CompactionEdit {
	edit := &formatpb.CompactionEdit{}
	for runIndex, reader := range m.Runs {
		edit.Inputs = append(edit.Inputs, reader.Run.File)
		for objectIndex, object := range m.Objects[runIndex] {
			kept := m.kept[runIndex][objectIndex]
			if kept == nil && object.ID.Range == keyspace.GetRange(m.Manifest) {
				edit.ReplacedKeys = append(edit.ReplacedKeys, object.ID.GetDataKey())
			} else if kept != nil {
				m.markObject(&m.writer.objects[kept.outputIndex], kept.liveBytes, reader.Run)
				m.hasExposedKey = m.hasExposedKey || kept.hasExposedKey && m.damaged[object.ID] == nil
			}
		}
	}
	return edit
}

// markObject sets the flags of an object of the run input, of which the output needs liveBytes.
func (m *merger) markObject(object *format.Object, liveBytes int64, input *formatpb.Run) {
	own := keyspace.GetRange(m.Manifest)
	if !object.IsEncrypted {
		object.HasGarbage = object.HasGarbage || liveBytes < object.Size-format.HeaderSize || object.ID.Range != own
		return
	}
	if keyspace.GetRange(input.File) != own {
		object.OwnedSize = liveBytes // The rest may belong to the other half.
	}
	object.IsSparse = object.IsSparse || 100*liveBytes < sparsePercent*object.OwnedSize
	if object.IsSparse && m.damaged[object.ID] == nil {
		m.reclaimableBytes += object.OwnedSize - liveBytes
	}
}

func (m *merger) describeOutput(run *formatpb.Run) {
	run.RewriteCredit = -m.writer.uploadedBytes - m.getForfeitedCredit()
	run.ReclaimableBytes = m.reclaimableBytes
	run.OldestUpdateTime = m.writer.oldestUpdateTime
	run.OldestRemovalTime = m.getOldestRemovalTime()
	run.IsErasureIncomplete = m.NeedsPurges
	for _, reader := range m.Runs {
		format.ExtendVersionInterval(run, reader.Run)
	}
	run.CompleteAfterVersion = max(run.CompleteAfterVersion, m.droppedDeleteVersion)
	for _, reader := range m.Runs {
		run.FlushCount += reader.Run.FlushCount
		run.RewriteCredit += max(0, reader.Run.RewriteCredit)
		run.IsErasureIncomplete = run.IsErasureIncomplete || reader.Run.IsErasureIncomplete
	}
	if m.completesRemovals() {
		hasGarbage := func(object format.Object) bool { return object.HasGarbage && m.damaged[object.ID] == nil }
		run.IsErasureIncomplete = m.hasExposedKey || slices.ContainsFunc(m.writer.objects, hasGarbage)
		if !run.IsErasureIncomplete && !m.hasKeptTombstone {
			run.OldestRemovalTime = 0
		}
	}
}
