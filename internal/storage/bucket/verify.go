package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// sectionCheckCount deduplication sections are checked at once, because they are many and small.
const sectionCheckCount = 16

// VerifyReport is the result of Verify.
type VerifyReport struct {
	PartitionCount int   `json:"partition_count"`
	SessionCount   int64 `json:"session_count"`
	MessageCount   int64 `json:"message_count"`
	// VerifiedBytes is the size of the index files and extents that were read.
	VerifiedBytes int64 `json:"verified_bytes"`
	// Problems holds the first defect of each damaged data object, index file or manifest.
	Problems []string `json:"problems"`
	// DamagedSessions holds the sessions that cannot be read completely from the bucket.
	DamagedSessions []DamagedSession `json:"damaged_sessions"`
	// OutdatedSessionIDs holds the sessions with changes that an index file has, but no manifest.
	OutdatedSessionIDs []string `json:"outdated_session_ids"`
}

// DamagedSession is a session and its first defect.
type DamagedSession struct {
	SessionID string `json:"session_id"`
	Problem   string `json:"problem"`
}

// verifiedFile is a run or deduplication section, as one partition sees it.
type verifiedFile struct {
	id        format.ObjectID
	hashRange keyspace.Range
	isRun     bool
}

type verifier struct {
	runtime    sched.Runtime
	store      objstore.Store
	report     VerifyReport
	onProgress func(VerifyReport)
	isVerified map[verifiedFile]bool
	// damagedKeys holds the damaged data objects of each run. isVerified covers only its index.
	damagedKeys map[verifiedFile]map[string]error
	// isTrusted selects the data objects that are not read.
	isTrusted func(format.ObjectID) bool
	// onObjectVerified, if set, receives each intact data object that was read.
	onObjectVerified func(id format.ObjectID, size int64)
	// progressMutex guards report.VerifiedBytes and serializes onProgress.
	progressMutex sync.Mutex
}

// Verify checks every checksum and reference of the newest manifests. It can run beside a cluster.
// Damage is in the report; an error means that the check is incomplete. onProgress can be nil.
func Verify(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, onProgress func(VerifyReport),
) (VerifyReport, error) {
	v := &verifier{
		runtime: runtime, store: store, onProgress: onProgress, report: VerifyReport{Problems: []string{}},
		isVerified: map[verifiedFile]bool{},
	}
	v.report.DamagedSessions = []DamagedSession{}
	v.report.OutdatedSessionIDs = []string{}
	v.damagedKeys = map[verifiedFile]map[string]error{}
	if err := v.reportUnpublishedChanges(ctx); err != nil {
		return v.report, err
	}
	if err := v.verifyRange(ctx, keyspace.AllHashes); err != nil {
		return v.report, err
	}
	settings, err := ReadSettings(ctx, runtime, store)
	err = errors.Join(v.recordDamage(cmp.Or(err, settings.Damage)), v.recordDamage(verifyMarker(ctx, store)))
	return v.report, err
}

// verifyMarker accepts the target of a backup's restore, which has no marker until a cluster starts on it.
func verifyMarker(ctx context.Context, store objstore.Store) error {
	_, markerError := ReadClusterMarker(ctx, store)
	if !errors.Is(markerError, objstore.ErrNotFound) {
		return markerError
	}
	ownership, err := ReadOwnership(ctx, store)
	if err != nil || ownership.recordedOriginID != 0 && len(ownership.PlannedClusterIDs) == 0 {
		return err
	}
	return markerError
}

func (v *verifier) reportUnpublishedChanges(ctx context.Context) error {
	unpublished, err := WaitForPublication(ctx, v.runtime, v.store, Shard{})
	for _, changes := range unpublished {
		v.report.Problems = append(v.report.Problems, changes.String())
		v.report.OutdatedSessionIDs = append(v.report.OutdatedSessionIDs, changes.SessionIDs...)
	}
	return err
}

// verifyRange continues beside a corrupt manifest.
func (v *verifier) verifyRange(ctx context.Context, hashRange keyspace.Range) error {
	manifests, damage := LoadManifests(ctx, v.store, hashRange)
	if damage == nil {
		return v.verifyPartitions(ctx, manifests)
	}
	if !tree.IsDamage(damage) {
		return damage
	}
	parts, err := divideRange(ctx, v.store, hashRange)
	if err != nil {
		return err
	}
	if len(parts) == 1 {
		damage = fmt.Errorf("partition %v: %w", hashRange, damage)
		return errors.Join(v.recordDamage(damage), v.verifyCopy(ctx, hashRange))
	}
	for _, part := range parts {
		if err := v.verifyRange(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// verifyCopy checks the state from which a restore would continue a range without a readable manifest.
func (v *verifier) verifyCopy(ctx context.Context, hashRange keyspace.Range) error {
	copied, err := LoadCurrentCopy(ctx, v.runtime, v.store, hashRange)
	if copied == nil {
		return err
	}
	return v.recordDamage(v.verifyPartition(ctx, copied))
}

// recordDamage returns the errors that say nothing about the bucket's content.
func (v *verifier) recordDamage(err error) error {
	if !tree.IsDamage(err) {
		return err
	}
	v.report.Problems = append(v.report.Problems, err.Error())
	return nil
}

func (v *verifier) verifyPartitions(ctx context.Context, manifests []*format.Manifest) error {
	for _, manifest := range manifests {
		if err := v.verifyPartition(ctx, manifest); err != nil {
			return err
		}
	}
	return nil
}

// verifyPartition reports a missing object only if the newest manifest still needs it, and otherwise continues with
// that manifest. An erasure replaces index files but keeps most data objects. No attempt reads those again, so the
// attempts become short enough to end between two erasures.
func (v *verifier) verifyPartition(ctx context.Context, manifest *format.Manifest) error {
	hashRange := keyspace.GetRange(manifest)
	sessionCount, messageCount := v.report.SessionCount, v.report.MessageCount
	var verifiedObjects tree.ObjectSet
	v.onObjectVerified = verifiedObjects.AddObject
	v.isTrusted = func(id format.ObjectID) bool {
		_, wasAdded := verifiedObjects.RemoveObject(id)
		return wasAdded
	}
	for range MaxManifestAttemptCount {
		damage, err := v.verifyManifest(ctx, manifest)
		if err != nil {
			return err
		}
		successors, err := FindReplacingManifests(ctx, v.store, manifest, damage.incompleteFiles...)
		if err != nil {
			return err
		}
		if len(successors) == 0 {
			return v.reportPartition(ctx, hashRange, damage.causes)
		}
		v.report.SessionCount, v.report.MessageCount = sessionCount, messageCount
		if len(successors) > 1 {
			return v.verifyPartitions(ctx, successors)
		}
		manifest = successors[0]
	}
	return fmt.Errorf("partition %v, in each of %d attempts: %w", hashRange, MaxManifestAttemptCount, errCollected)
}

func (v *verifier) reportPartition(ctx context.Context, hashRange keyspace.Range, damage []error) error {
	v.report.PartitionCount++
	if len(damage) == 0 {
		return nil
	}
	for _, cause := range damage {
		v.report.Problems = append(v.report.Problems, fmt.Sprintf("partition %v: %v", hashRange, cause))
	}
	return v.findDamagedSessions(ctx, hashRange)
}

// findDamagedSessions reports what an export would skip. It reads no object again that is known to be intact.
func (v *verifier) findDamagedSessions(ctx context.Context, hashRange keyspace.Range) error {
	search := &exporter{runtime: v.runtime, store: v.store}
	search.isVerified = func(run *formatpb.Run, key string) bool {
		file := verifiedFile{format.GetFileID(run.File), hashRange, true}
		return v.isVerified[file] && v.damagedKeys[file][key] == nil
	}
	search.options.OnSkip = func(sessionID string, damage error) {
		if sessionID != "" {
			v.report.DamagedSessions = append(v.report.DamagedSessions, DamagedSession{sessionID, damage.Error()})
		}
	}
	return search.exportRange(ctx, hashRange, "", 0)
}

// manifestDamage is the result of the check of one manifest.
type manifestDamage struct {
	causes []error
	// incompleteFiles holds the index files of which a part or a data object was not found.
	incompleteFiles []*formatpb.IndexFile
}

// addResult records the result of a check of files. It returns the errors that are no damage.
func (d *manifestDamage) addResult(cause error, files ...*formatpb.IndexFile) error {
	if !tree.IsDamage(cause) {
		return cause
	}
	d.causes = append(d.causes, cause)
	if errors.Is(cause, objstore.ErrNotFound) {
		d.incompleteFiles = append(d.incompleteFiles, files...)
	}
	return nil
}

func (v *verifier) verifyManifest(ctx context.Context, manifest *format.Manifest) (*manifestDamage, error) {
	hashRange, damage := keyspace.GetRange(manifest), &manifestDamage{}
	var runFiles []*formatpb.IndexFile
	for _, run := range manifest.Runs {
		runFiles = append(runFiles, run.File)
		file := verifiedFile{format.GetFileID(run.File), hashRange, true}
		if v.isVerified[file] {
			continue
		}
		v.damagedKeys[file] = map[string]error{}
		cause := v.verifyRun(ctx, hashRange, run, v.damagedKeys[file])
		v.isVerified[file] = cause == nil
		if err := damage.addResult(cause, run.File); err != nil {
			return nil, err
		}
	}
	err := v.verifyDedupSections(ctx, manifest, damage)
	if err == nil && len(damage.causes) == 0 {
		err = damage.addResult(v.verifyCoverage(ctx, manifest), runFiles...)
	}
	for _, file := range runFiles {
		damagedKeys := v.damagedKeys[verifiedFile{format.GetFileID(file), hashRange, true}]
		for _, key := range slices.Sorted(maps.Keys(damagedKeys)) {
			err = errors.Join(err, damage.addResult(fmt.Errorf("object %s: %w", key, damagedKeys[key]), file))
		}
	}
	return damage, err
}

func (v *verifier) verifyDedupSections(ctx context.Context, manifest *format.Manifest, damage *manifestDamage) error {
	getFile := func(section *formatpb.DedupSection) verifiedFile {
		return verifiedFile{format.GetFileID(section.File), keyspace.GetRange(manifest), false}
	}
	causes, checks := make([]error, len(manifest.DedupSections)), sched.NewGroup(v.runtime, sectionCheckCount)
	for index, section := range manifest.DedupSections {
		if !v.isVerified[getFile(section)] {
			checks.Go(func() error {
				causes[index] = v.verifyDedupSection(ctx, section)
				return nil
			})
		}
	}
	_ = checks.Wait() // The errors are in causes.
	for index, section := range manifest.DedupSections {
		v.isVerified[getFile(section)] = causes[index] == nil
		if err := damage.addResult(causes[index], section.File); err != nil {
			return err
		}
	}
	return nil
}

func (v *verifier) verifyTable(
	content format.ContentReader, file *formatpb.IndexFile, table *formatpb.IndexTable,
	verifyEntry func(key, value []byte) (uint64, error),
) error {
	err := format.VerifyFile(content, file)
	if err == nil {
		err = format.VerifyTable(content, file, table, verifyEntry)
	}
	if err != nil {
		return fmt.Errorf("index file %s: %w", format.GetFileID(file).GetIndexKey(0), err)
	}
	v.addVerifiedBytes(file.Size)
	return nil
}

func (v *verifier) addVerifiedBytes(size int64) {
	v.progressMutex.Lock()
	defer v.progressMutex.Unlock()
	v.report.VerifiedBytes += size
	if v.onProgress != nil {
		v.onProgress(v.report)
	}
}

func (v *verifier) verifyDedupSection(ctx context.Context, section *formatpb.DedupSection) error {
	return v.verifyTable(newRemoteReader(ctx, v.runtime, v.store, section.File), section.File,
		section.Records, func(key, value []byte) (uint64, error) {
			var record format.DedupRecord
			if len(key) != len(record.Key) {
				return 0, fmt.Errorf("%w: deduplication key has %d bytes, expected %d",
					format.ErrCorrupt, len(key), len(record.Key))
			}
			record, err := format.DecodeDedupValue([16]byte(key), value)
			return format.GetDedupHash(&record.Key), err
		})
}

// verifyRun also reads the extents that newer runs have replaced, because a compaction may copy them.
// It returns the damage of the index, and adds the first defect of each data object to damagedKeys.
func (v *verifier) verifyRun(
	ctx context.Context, hashRange keyspace.Range, run *formatpb.Run, damagedKeys map[string]error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readers := []tree.RunReader{openRemoteRun(ctx, v.runtime, v.store, run)}
	objects, err := tree.ReadObjectTables(readers)
	if err == nil {
		err = v.verifyTable(readers[0].Content, run.File, run.Sessions, func(key, _ []byte) (uint64, error) {
			return uint64(keyspace.HashSessionIDBytes(key)), nil
		})
	}
	if err == nil {
		err = format.VerifyHashTables(readers[0].Content, run)
	}
	if err != nil {
		return err
	}
	return v.verifyObjects(ctx, hashRange, readers[0], objects[0], damagedKeys)
}

// verifyObjects adds the first defect of each of objects, the run's object table, to damagedKeys.
func (v *verifier) verifyObjects(
	ctx context.Context, hashRange keyspace.Range, reader tree.RunReader,
	objects []format.Object, damagedKeys map[string]error,
) error {
	run, loader := reader.Run, tree.NewLoader(v.runtime, v.store, prefetchBatchCount)
	queueCheck := func(id format.ObjectID, extent format.Extent, check func(data []byte) error) {
		key := id.GetDataKey()
		loader.AddExtent(key, extent, func(data []byte, damage error) error {
			if damage == nil {
				damage = check(data)
			}
			if damage != nil && damagedKeys[key] == nil {
				damagedKeys[key] = damage
			}
			return nil
		})
	}
	// A run has hundreds of extents per object, and v.isTrusted is a search.
	isTrusted := make([]bool, len(objects))
	for index, object := range objects {
		writers := *format.GetWriterList(run, object)
		if !format.ContainsWriter(writers, object.ID.Range) && !format.IsQuarantined(run, object.ID) {
			return fmt.Errorf("%w: the manifest omits the range of %s", format.ErrCorrupt, object.ID.GetDataKey())
		}
		isTrusted[index] = v.isTrusted(object.ID)
		if !isTrusted[index] {
			queueCheck(object.ID, format.Extent{Length: format.HeaderSize}, object.VerifyDataHeader)
		}
	}
	sessions := tree.NewSessionIterator([]tree.RunReader{reader}, hashRange, "")
	for sessions.Next() {
		hash := sessions.Hash
		for _, extent := range sessions.Extents {
			if isTrusted[extent.ObjectIndex] {
				continue
			}
			id := objects[extent.ObjectIndex].ID
			queueCheck(id, extent.Extent, func(data []byte) error { return v.verifyExtent(data, extent.Extent, hash) })
			if err := loader.RunIfFull(ctx); err != nil {
				return err
			}
		}
	}
	if sessions.Err != nil {
		return sessions.Err
	}
	if err := loader.Run(ctx); err != nil || v.onObjectVerified == nil {
		return err
	}
	readObjects := slices.DeleteFunc(objects, func(object format.Object) bool {
		return v.isTrusted(object.ID) || damagedKeys[object.ID.GetDataKey()] != nil
	})
	for _, object := range readObjects {
		v.onObjectVerified(object.ID, object.Size)
	}
	return nil
}

func (v *verifier) verifyExtent(data []byte, extent format.Extent, hash keyspace.SessionHash) error {
	commits, err := format.DecodeExtent(nil, data, extent, uint64(hash), extent.FirstIndex)
	for _, commit := range commits {
		summary, err := payload.Inspect(commit.Payload)
		if err != nil || summary.MessageCount < int(commit.MessageCount) {
			return errors.Join(fmt.Errorf("%w: version %d lacks its %d messages",
				format.ErrCorrupt, commit.Version, commit.MessageCount), err)
		}
	}
	v.addVerifiedBytes(extent.Length)
	return err
}

// verifyCoverage checks that the runs together hold every live message.
func (v *verifier) verifyCoverage(ctx context.Context, manifest *format.Manifest) error {
	readers, _, err := openRemoteRuns(ctx, v.runtime, v.store, manifest.Runs)
	if err != nil {
		return err
	}
	var sessionCount, messageCount int64
	sessions := tree.NewSessionIterator(readers, keyspace.GetRange(manifest), "")
	for sessions.Next() {
		switch head := sessions.Head; {
		case head.Version > manifest.LastVersion:
			return fmt.Errorf("%w: session %q has version %d, above the partition's last version %d",
				format.ErrCorrupt, sessions.ID, head.Version, manifest.LastVersion)
		case head.IsDeleted:
		case !sessions.IsCovered():
			return sessions.NewCoverageError()
		default:
			sessionCount, messageCount = sessionCount+1, messageCount+int64(head.NextIndex-head.FirstIndex)
		}
	}
	if sessions.Err == nil {
		v.report.SessionCount, v.report.MessageCount = v.report.SessionCount+sessionCount, v.report.MessageCount+
			messageCount
	}
	return sessions.Err
}
