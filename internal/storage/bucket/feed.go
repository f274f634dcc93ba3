package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// These are wrapped by errors of Feed.ReadChanges.
var (
	ErrOtherCluster    = errors.New("the cursor belongs to another cluster")
	ErrHistoryReplaced = errors.New("the bucket was restored, recovered or replaced by an older copy")
)

// FeedCursor describes what a consumer of the change feed has received.
type FeedCursor struct {
	// OriginID is 0 before the first read.
	OriginID uint64 `json:"origin_id,string"`
	Prefix   string `json:"prefix"`
	Shard    Shard  `json:"shard,omitzero"`
	// Positions divides the hashes of Shard, in ascending order.
	Positions []*FeedPosition `json:"positions"`
}

// FeedPosition is the progress of one hash range. Both halves of a split continue their parent's version counter,
// and merges keep versions, so neither invalidates it.
type FeedPosition struct {
	FirstHash uint64 `json:"first_hash,string"`
	LastHash  uint64 `json:"last_hash,string"`
	// Generation and HistoryVersion are those of the manifest. Generation is 0 before the first read.
	Generation     uint64 `json:"generation"`
	HistoryVersion uint64 `json:"history_version"`
	// The consumer has the changes up to Version. In an unfinished scan, it also has those up to ScanVersion of the
	// sessions up to LastID.
	Version     uint64 `json:"version"`
	ScanVersion uint64 `json:"scan_version,omitempty"`
	LastID      string `json:"last_id,omitempty"`
	// UnpublishedVersion is 0, or the first version of an adopted flush. The manifests may still lack it.
	UnpublishedVersion uint64 `json:"unpublished_version,omitempty"`
}

// NewFeedCursor returns a cursor before the first commit.
func NewFeedCursor(prefix string, shard Shard) FeedCursor {
	hashRange := shard.getRange()
	position := &FeedPosition{FirstHash: hashRange.First, LastHash: hashRange.Last}
	return FeedCursor{Prefix: prefix, Shard: shard, Positions: []*FeedPosition{position}}
}

func (p *FeedPosition) getRange() keyspace.Range {
	return keyspace.Range{First: p.FirstHash, Last: p.LastHash}
}

// Change is a commit or a delete. A commit replaces the messages from its first index on.
type Change struct {
	SessionID string
	// Head is the session's newest. If a merge has dropped the tombstone, it has no UpdateTime, and its Version is an
	// upper bound that is below the versions of a later session with this ID.
	Head format.Head
	// Commit is zero in a delete.
	Commit format.Commit
}

// ChangeSink receives the changes of a Feed, one call at a time. It also remembers which sessions the consumer may
// have, because the bucket keeps no trace of an erased one. In every call, the cursor covers only written changes.
type ChangeSink interface {
	// AddSessions precedes the commits of sessionIDs. It must be durable when it returns: after a crash, the
	// consumer can have sessions that its cursor does not cover.
	AddSessions(sessionIDs []string) error
	// ListSessions returns the added sessions of hashRange in (afterID, lastID]. An empty lastID is no bound. It may
	// omit a session whose delete is durable.
	ListSessions(hashRange keyspace.Range, afterID, lastID string) ([]string, error)
	// WriteChange receives the changes of one session consecutively, by ascending version.
	WriteChange(Change) error
	// SaveCursor makes the written changes durable, and then the cursor. It precedes the first change of a cluster and
	// of a history, so that a consumer that crashes never has changes of another one than its cursor names.
	SaveCursor() error
}

// Feed reads the changes after a cursor from the bucket.
type Feed struct {
	Runtime sched.Runtime
	Store   objstore.Store
	Sink    ChangeSink
	Cursor  *FeedCursor
	// AllowsResync replaces ErrHistoryReplaced by reading the affected ranges from the start.
	AllowsResync bool

	// adopted has the successors that AdoptFlushes has built for published manifests.
	adopted map[format.ManifestID]*format.Manifest
	// unpublished has the changes that the last check has found.
	unpublished []UnpublishedChanges
	// lock guards Sink and Cursor.
	lock *sched.Semaphore
}

// ReadChanges writes every change that was published before the call, and advances the cursor, which is also valid
// after an error. Damage stops only its own partition, before the first session that needs the damaged bytes.
func (f *Feed) ReadChanges(ctx context.Context) error {
	return f.runScans(ctx, (*feedScan).writeChanges)
}

// scanAction processes one position in one manifest.
type scanAction func(*feedScan, context.Context) error

// runScans applies action to every position of the cursor.
func (f *Feed) runScans(ctx context.Context, action scanAction) error {
	f.lock = sched.NewSemaphore(f.Runtime, 1)
	manifests, err := loadManifestsOrCopies(ctx, f.Runtime, f.Store, keyspace.AllHashes)
	if err != nil {
		return err
	}
	if err := f.checkOrigin(ctx); err != nil {
		return err
	}
	scans, err := f.planScans(ctx, manifests, keyspace.AllHashes)
	if err != nil {
		return err
	}
	damages := make([]error, len(scans))
	err = sched.RunConcurrently(f.Runtime, manifestTaskCount, len(scans), func(index int) error {
		err := f.finishScan(ctx, scans[index], action, 0)
		if tree.IsDamage(err) {
			damages[index] = fmt.Errorf("partition %v: %w", keyspace.GetRange(scans[index].manifest), err)
			return nil
		}
		return err
	})
	return cmp.Or(err, errors.Join(damages...))
}

func (f *Feed) checkOrigin(ctx context.Context) error {
	ownership, err := ReadOwnership(ctx, f.Store)
	if err != nil {
		return err
	}
	f.Cursor.OriginID = cmp.Or(f.Cursor.OriginID, ownership.GetOriginID())
	if f.Cursor.OriginID != ownership.GetOriginID() {
		return fmt.Errorf("%w: its sessions were created by cluster %016x, and those of the bucket by %016x",
			ErrOtherCluster, f.Cursor.OriginID, ownership.GetOriginID())
	}
	return nil
}

func (f *Feed) runLocked(ctx context.Context, action func() error) error {
	if err := f.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.lock.Release(1)
	if err := ctx.Err(); err != nil {
		return err
	}
	return action()
}

// planScans divides the positions in hashRange at the bounds of manifests, and returns a scan for each part.
func (f *Feed) planScans(
	ctx context.Context, manifests []*format.Manifest, hashRange keyspace.Range,
) (scans []*feedScan, err error) {
	err = f.runLocked(ctx, func() error {
		for index := 0; index < len(f.Cursor.Positions); index++ {
			position := f.Cursor.Positions[index]
			if !hashRange.ContainsHash(position.FirstHash) {
				continue
			}
			for manifests[0].LastHash < position.FirstHash {
				manifests = manifests[1:]
			}
			manifest := manifests[0]
			if manifest.LastHash < position.LastHash {
				rest := *position
				position.LastHash, rest.FirstHash = manifest.LastHash, manifest.LastHash+1
				f.Cursor.Positions = slices.Insert(f.Cursor.Positions, index+1, &rest)
			}
			if err := f.checkHistory(position, manifest); err != nil {
				return err
			}
			if manifest = f.selectManifest(position, manifest); manifest == nil {
				continue
			}
			scan := &feedScan{Feed: f, position: position, manifest: manifest, requiredVersion: manifest.LastVersion}
			scans = append(scans, scan)
		}
		return f.Sink.SaveCursor()
	})
	return scans, err
}

// checkHistory requires that manifest continues the state that the consumer has received.
func (f *Feed) checkHistory(position *FeedPosition, manifest *format.Manifest) error {
	receivedVersion := max(position.Version, position.ScanVersion)
	if position.Generation == manifest.Generation && position.HistoryVersion == manifest.HistoryVersion &&
		(receivedVersion <= manifest.LastVersion || position.isAheadByAdoption(manifest)) {
		return nil
	}
	if position.Generation != 0 && !f.AllowsResync {
		return fmt.Errorf("%w: partition %v has generation %d, history %d and version %d, but the cursor has "+
			"%d, %d and %d", ErrHistoryReplaced, keyspace.GetRange(manifest), manifest.Generation,
			manifest.HistoryVersion, manifest.LastVersion, position.Generation, position.HistoryVersion,
			receivedVersion)
	}
	*position = FeedPosition{
		FirstHash: position.FirstHash, LastHash: position.LastHash,
		Generation: manifest.Generation, HistoryVersion: manifest.HistoryVersion,
	}
	return nil
}

// finishScan continues in the newest manifests if a merge replaces the objects of scan. failureCount counts the
// attempts since the last progress.
func (f *Feed) finishScan(ctx context.Context, scan *feedScan, action scanAction, failureCount int) error {
	initialPosition := *scan.position
	err := action(scan, ctx)
	if *scan.position != initialPosition {
		failureCount = 0
	}
	if !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	manifests, loadError := LoadManifests(ctx, f.Store, keyspace.GetRange(scan.manifest))
	hasReplacedRuns := func(newest *format.Manifest) bool { return !format.ContainsRuns(newest, scan.manifest) }
	if !slices.ContainsFunc(manifests, hasReplacedRuns) {
		return cmp.Or(loadError, err)
	}
	if failureCount == maxLoadAttempts {
		return fmt.Errorf("%w, %d times; repeat the command", errCollected, maxLoadAttempts)
	}
	if err := f.discardAdoption(ctx, scan.manifest); err != nil {
		return err
	}
	scans, err := f.planScans(ctx, manifests, scan.position.getRange())
	for index := 0; index < len(scans) && err == nil; index++ {
		scans[index].requiredVersion = scan.requiredVersion
		err = f.finishScan(ctx, scans[index], action, failureCount+1)
	}
	return err
}
