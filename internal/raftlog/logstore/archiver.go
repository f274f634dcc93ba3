package logstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// Entries that wait long for their flush move from the WAL to archive files. That bounds the memory of the
// entry index and the WAL that a restart scans. It also drops the padding of the batches, and separates the
// groups, so that a flush or a new replica reads only its own entries. See journal/disk-buffer.md.
const (
	// A pass starts when this many segments of the largest size are older than Options.ArchiveDelay.
	archivePassSegmentCount = 4
	// A pass runs at archiveRateFactor times the write rate of the WAL, and at least at minimumArchiveRate.
	archiveRateFactor  = 2
	minimumArchiveRate = 32 << 20
	// spansPerSegment gives spans of 256 KiB by default, which is the size of a message to a follower.
	spansPerSegment = 256
	// archiveRetryDelay follows an attempt that has failed on a full disk.
	archiveRetryDelay = time.Second
)

// errSourceDiscarded ends the writing of an archive whose entries were discarded meanwhile.
var errSourceDiscarded = errors.New("entries were discarded while they were archived")

// obsoleteFile is an archive file that holds no needed entry.
type obsoleteFile struct {
	path string
	garbage
}

// archiver creates, rewrites and removes the archive files of a Store, whose mutex guards its fields.
type archiver struct {
	store         *Store
	archivedBytes prometheus.Counter
	obsoleteFiles []obsoleteFile
	isArchiving   bool
	// hasArchiveVersion is true while the WAL's format version announces archives. archiveSequence is that of the
	// last record that may refer to one.
	hasArchiveVersion bool
	archiveSequence   uint64
}

// startJobLocked starts the next job on archive files. Only one runs at a time, and removals come first,
// so none can affect a newer file of the same name.
func (a *archiver) startJobLocked(now time.Duration) {
	if a.isArchiving {
		return
	}
	job := a.chooseJobLocked(now)
	if job == nil {
		return
	}
	a.isArchiving = true
	a.store.tasks.Go(func() error {
		switch err := job(); {
		case errors.Is(err, syscall.ENOSPC):
			_ = sched.Sleep(a.store.ctx, a.store.options.Runtime, archiveRetryDelay) // It fails only after Close.
		case err != nil && !errors.Is(err, errSourceDiscarded) && !errors.Is(err, context.Canceled):
			a.store.log.Fail(fmt.Errorf("maintain the archive files: %w", err))
		}
		a.store.mutex.Lock()
		defer a.store.mutex.Unlock()
		a.isArchiving = false
		return nil
	})
}

func (a *archiver) chooseJobLocked(now time.Duration) func() error {
	if len(a.obsoleteFiles) > 0 {
		return a.removeObsoleteFiles
	}
	var erased *Group
	hasArchives := false
	for _, group := range a.store.groups {
		hasArchives = hasArchives || len(group.archives) > 0
		isDue := len(group.archives) > 0 && a.store.isErasureDue(group.archives[0].garbage, now)
		if isDue && (erased == nil || group.ID() < erased.ID()) {
			erased = group
		}
	}
	if erased != nil {
		source, firstIndex := erased.archives[0], erased.image.SnapshotIndex+1
		return func() error { return erased.rewriteArchive(source, firstIndex) }
	}
	if cursors := a.planArchivePassLocked(now); cursors != nil {
		return func() error { return a.runArchivePass(cursors) }
	}
	hasNewerImage := a.archiveSequence < a.store.imageSequence && a.store.imageSequence <= a.store.log.SyncedSequence()
	if a.hasArchiveVersion && !hasArchives && hasNewerImage {
		return func() error { return a.setArchiveVersion(false) }
	}
	return nil
}

// setArchiveVersion makes a binary without archives refuse the log, or accept it again. Only the running job
// accesses hasArchiveVersion.
func (a *archiver) setArchiveVersion(hasArchives bool) error {
	if a.hasArchiveVersion == hasArchives {
		return nil
	}
	err := a.store.log.SetExternalFiles(hasArchives)
	a.hasArchiveVersion = hasArchives && err == nil
	return err
}

// planArchivePassLocked returns the entries whose archiving empties the oldest segments, or nil.
func (a *archiver) planArchivePassLocked(now time.Duration) (cursors []*readCursor) {
	passSize := archivePassSegmentCount * a.store.log.GetSegmentSize()
	var sources []*segmentUsage
	var size int64
	for _, usage := range a.store.segments[:len(a.store.segments)-1] {
		if size >= passSize || now-usage.lastWriteTime < a.store.options.ArchiveDelay {
			break
		}
		if usage.liveBytes > 0 && usage.isAppliedLocked() {
			sources, size = append(sources, usage), size+usage.liveBytes
		}
	}
	if size < passSize || a.store.log.GetWritableBytes() < 2*size {
		return nil
	}
	for _, group := range a.store.listGroupsLocked() {
		cursor := &readCursor{group: group, nextIndex: group.image.getBaseIndex() + 1, readsAll: true}
		for _, usage := range sources {
			if bounds := usage.indexRanges[group]; bounds != nil {
				cursor.lastIndex = max(cursor.lastIndex, min(bounds.last, group.image.LastIndex))
			}
		}
		if cursor.nextIndex <= cursor.lastIndex {
			cursors = append(cursors, cursor)
		}
	}
	return cursors
}

// isAppliedLocked reports whether the segment's entries and all earlier ones of their groups are synced and
// applied. No leader can then replace them.
func (u *segmentUsage) isAppliedLocked() bool {
	for group, bounds := range u.indexRanges {
		if min(bounds.last, group.image.LastIndex) > max(group.lastCachedIndex, group.image.getBaseIndex()) {
			return false
		}
	}
	return true
}

// runArchivePass writes one archive for each cursor. It reads the WAL once for all of them.
func (a *archiver) runArchivePass(cursors []*readCursor) error {
	if err := a.setArchiveVersion(true); err != nil {
		return err
	}
	writers := map[*Group]*archiveWriter{}
	for _, cursor := range cursors {
		writer := cursor.group.newArchiveWriter(cursor.nextIndex, cursor.lastIndex)
		defer a.closeArchiveWriter(writer)
		writers[cursor.group] = writer
	}
	reader := readAhead{cursors: slices.Clone(cursors)}
	for {
		startTime := a.store.options.Runtime.Elapsed()
		a.store.mutex.Lock()
		chunk := reader.planChunkLocked(copyStepSize)
		a.store.mutex.Unlock()
		if chunk == nil {
			break
		}
		size, err := a.archiveChunk(chunk, writers)
		if err != nil {
			return err
		}
		if err := a.paceStep(startTime, size, archiveRateFactor*a.store.log.GetWriteRate()); err != nil {
			return err
		}
	}
	for _, cursor := range cursors {
		created, err := writers[cursor.group].finishFile()
		if err == nil {
			// All are installed together. Otherwise the segments would become sparse, and be copied forward.
			defer cursor.group.installArchive(created)
		} else if !errors.Is(err, errSourceDiscarded) {
			return err
		}
	}
	return nil
}

func (g *Group) newArchiveWriter(firstIndex, lastIndex uint64) *archiveWriter {
	id := archiveID{g.GetIncarnation(), firstIndex, lastIndex}
	return newArchiveWriter(g.store.options.FS, id, int(g.store.log.GetSegmentSize()/spansPerSegment))
}

func (a *archiver) archiveChunk(chunk *readChunk, writers map[*Group]*archiveWriter) (size int, err error) {
	var arena mempool.Arena
	defer arena.Release()
	stored, readErr := a.store.readChunkData(&arena, chunk)
	for position, entry := range chunk.entries {
		if readErr != nil {
			// An entry has moved, is discarded or is damaged. This read distinguishes the three.
			repeated, err := entry.group.ReadEntries(entry.index, entry.index+1)
			if err != nil {
				return 0, fmt.Errorf("%w: %w", errSourceDiscarded, err)
			}
			stored[position] = repeated[0]
		}
		writers[entry.group].addEntry(entry.entryType, stored[position])
		size += len(stored[position])
	}
	a.archivedBytes.Add(float64(size))
	return size, nil
}

// paceStep waits until a step of size bytes that began at startTime has taken its time at bytesPerSecond.
func (a *archiver) paceStep(startTime time.Duration, size int, bytesPerSecond int64) error {
	duration := time.Duration(size) * time.Second / time.Duration(max(minimumArchiveRate, bytesPerSecond))
	if remaining := startTime + duration - a.store.options.Runtime.Elapsed(); remaining > 0 {
		return sched.Sleep(a.store.ctx, a.store.options.Runtime, remaining)
	}
	return a.store.ctx.Err()
}

// installArchive makes a durable file the location of its entries.
func (g *Group) installArchive(created *archive) {
	s := g.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	baseIndex := g.image.getBaseIndex()
	g.archives = append(g.archives, created)
	if !g.isDeleted && created.lastIndex > baseIndex {
		s.archiver.archiveSequence = g.applyRecordLocked(label{kind: kindArchive, index: created.lastIndex}, nil)
		g.discardOldEntriesLocked()
		s.appendStagedLocked()
	}
	g.discardOldArchivesLocked()
}

// discardOldArchivesLocked is called after the record that discards entries was staged.
func (g *Group) discardOldArchivesLocked() {
	for len(g.archives) > 0 {
		oldest := g.archives[0]
		isObsolete := oldest.lastIndex <= g.image.SnapshotIndex || oldest.lastIndex > g.image.ArchivedIndex
		if isObsolete || oldest.firstIndex <= g.image.SnapshotIndex {
			oldest.markGarbage(g.store.options.Runtime.Elapsed())
		}
		if !isObsolete {
			return
		}
		a := &g.store.archiver
		a.obsoleteFiles = append(a.obsoleteFiles, obsoleteFile{oldest.getPath(), oldest.garbage})
		g.archives = slices.Delete(g.archives, 0, 1)
	}
}

// removeObsoleteFiles first syncs the records that have made the files obsolete.
func (a *archiver) removeObsoleteFiles() error {
	a.store.mutex.Lock()
	files := a.obsoleteFiles
	a.store.mutex.Unlock()
	if err := a.store.log.WaitUntilSynced(); err != nil {
		return err
	}
	for _, file := range files {
		if err := a.store.options.FS.Remove(file.path); err != nil {
			return err
		}
		// Discarding blocks delays the syncs of the WAL, and a removed replica leaves thousands of files.
		if err := sched.Sleep(a.store.ctx, a.store.options.Runtime, copyStepInterval); err != nil {
			return err
		}
	}
	if err := a.store.options.FS.SyncDirectory(archiveDirectory); err != nil {
		return err
	}
	a.store.mutex.Lock()
	defer a.store.mutex.Unlock()
	a.obsoleteFiles = a.obsoleteFiles[len(files):]
	return nil
}

// rewriteArchive erases the discarded entries of the group's first archive, which are those before firstIndex.
func (g *Group) rewriteArchive(source *archive, firstIndex uint64) error {
	s := g.store
	writer := g.newArchiveWriter(firstIndex, source.lastIndex)
	defer s.archiver.closeArchiveWriter(writer)
	if err := g.scanEntries(firstIndex, source.lastIndex, writer.addEntry); err != nil {
		return err
	}
	created, err := writer.finishFile()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(g.archives) > 0 && g.archives[0] == source {
		s.archiver.obsoleteFiles = append(s.archiver.obsoleteFiles, obsoleteFile{source.getPath(), source.garbage})
		g.archives = g.archives[1:]
	}
	g.archives = slices.Insert(g.archives, 0, created)
	g.discardOldArchivesLocked()
	return nil
}

// scanEntries passes the entries [firstIndex, lastIndex] to visit at minimumArchiveRate.
func (g *Group) scanEntries(firstIndex, lastIndex uint64, visit func(entryType byte, data []byte)) error {
	var arena mempool.Arena
	defer arena.Release()
	for index := firstIndex; index <= lastIndex; arena.Release() {
		startTime, size := g.store.options.Runtime.Elapsed(), 0
		entries, err := g.NewReader(&arena).Entries(index, lastIndex+1, copyStepSize)
		if err != nil {
			return fmt.Errorf("%w: %w", errSourceDiscarded, err)
		}
		for _, entry := range entries {
			visit(byte(entry.GetType()), entry.Data)
			size += len(entry.Data)
		}
		index += uint64(len(entries))
		if err := g.store.archiver.paceStep(startTime, size, minimumArchiveRate); err != nil {
			return err
		}
	}
	return nil
}

// closeArchiveWriter fails the log if an unfinished file remains, because only a restart would erase it.
func (a *archiver) closeArchiveWriter(writer *archiveWriter) {
	if err := writer.stream.Close(); err != nil {
		a.store.log.Fail(fmt.Errorf("remove an unfinished archive: %w", err))
	}
}
