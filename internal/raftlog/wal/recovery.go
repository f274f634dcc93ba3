package wal

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const scanTaskCount = 4

// Recovery is what Open found, without the torn tail.
type Recovery struct {
	// Headers has ascending sequences. A missing sequence or damaged data means that a synced record
	// was released or lost; the caller decides whether it was needed.
	Headers []Header
	// LastSequence is the sequence of the last durable record, even if that is missing from Headers.
	LastSequence uint64
	// Segments is in ascending order. New records continue in the last one.
	Segments []SegmentInfo
	// HasExternalFiles is the argument of the last SetExternalFiles.
	HasExternalFiles bool
}

// SegmentInfo describes a segment that holds records.
type SegmentInfo struct {
	Number    uint64
	UsedBytes int64
}

func (l *Log) recoverState() (*Recovery, error) {
	control, err := l.pool.openFiles(l.options.FS, l.options.Runtime)
	if err != nil {
		return nil, err
	}
	l.control, l.salt = control, control.state.salt
	headersByFile, err := l.pool.scanSegments(l.options.Runtime, l.salt)
	if err != nil {
		return nil, err
	}
	recovery, pool, now := &Recovery{}, &l.pool, l.options.Runtime.Elapsed()
	slices.SortStableFunc(pool.segments, func(a, b *segment) int { return cmp.Compare(a.number, b.number) })
	syncedSequence := l.control.state.syncedSequence
	for _, scanned := range pool.segments {
		scanned.staleTime = now
		if scanned.number == 0 {
			pool.spares = append(pool.spares, scanned)
			continue
		}
		if scanned.number == pool.lastNumber {
			return nil, fmt.Errorf("%w: %s and %s both hold segment %d",
				ErrCorrupt, pool.active.path, scanned.path, scanned.number)
		}
		pool.numbered[scanned.number], pool.active, pool.lastNumber = scanned, scanned, scanned.number
		recovery.Segments = append(recovery.Segments, SegmentInfo{Number: scanned.number, UsedBytes: scanned.offset})
		for _, header := range headersByFile[scanned] {
			syncedSequence, l.epoch = max(syncedSequence, header.syncedSequence), max(l.epoch, header.epoch)
			recovery.addHeader(header)
		}
		delete(headersByFile, scanned)
	}
	l.epoch++
	recovery.HasExternalFiles = l.control.state.version == externalFilesVersion
	discardedCount := recovery.discardTornTail(syncedSequence)
	if discardedCount > 0 {
		l.options.Logger.Info("discarded the unsynced tail of the WAL",
			"record_count", discardedCount, "last_sequence", recovery.LastSequence)
	}
	return recovery, l.measureFreeDiskBytes()
}

// openFiles adds the directory's segments to the pool, and returns the control file, which it creates in a new log.
func (p *segmentPool) openFiles(filesystem disk.FS, runtime sched.Runtime) (*controlFile, error) {
	if err := filesystem.MakeDirectory(directoryName); err != nil {
		return nil, err
	}
	// The previous process may have stopped with unsynced directory updates.
	if err := filesystem.SyncDirectory(directoryName); err != nil {
		return nil, err
	}
	names, err := filesystem.List(directoryName)
	if err != nil {
		return nil, err
	}
	hasControlFile := false
	for _, name := range names {
		path := directoryName + "/" + name
		hasControlFile = hasControlFile || path == controlPath
		prefix, isSegment := strings.CutSuffix(name, segmentSuffix)
		prefix, isInactive := strings.CutSuffix(prefix, inactiveSuffix)
		fileID, err := strconv.ParseUint(prefix, 10, 64)
		if isSegment == isInactive || err != nil {
			continue
		}
		file, err := filesystem.Open(path, disk.Direct)
		if err != nil {
			return nil, err
		}
		p.segments = append(p.segments, &segment{path: path, file: file, isInactive: isInactive})
		p.lastFileID = max(p.lastFileID, fileID)
	}
	if !hasControlFile && len(p.segments) == 0 {
		if err := createControlFile(filesystem, runtime.Uint64()); err != nil {
			return nil, err
		}
	}
	return openControlFile(filesystem)
}

// scanSegments syncs and scans the files in parallel. Without the sync, a record that only survived
// in a volatile cache could be acknowledged and then lost.
func (p *segmentPool) scanSegments(runtime sched.Runtime, salt uint64) (map[*segment][]Header, error) {
	segments := p.segments
	results := make([][]Header, len(segments))
	var startedCount atomic.Int64
	tasks := sched.NewGroup(runtime, 0)
	for range min(scanTaskCount, len(segments)) {
		tasks.Go(func() (err error) {
			reader := scanner{salt: salt}
			for index := startedCount.Add(1) - 1; index < int64(len(segments)); index = startedCount.Add(1) - 1 {
				scanned := segments[index]
				if err = scanned.file.Sync(); err != nil {
					return err
				}
				scanned.size, err = scanned.file.GetSize()
				if err != nil {
					return err
				}
				scanned.size = disk.AlignUp(scanned.size)
				if scanned.isInactive {
					scanned.staleEnd = scanned.size
					continue
				}
				results[index], err = reader.scanSegment(scanned)
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	headersByFile := make(map[*segment][]Header, len(segments))
	for index, scanned := range segments {
		headersByFile[scanned] = results[index]
	}
	return headersByFile, nil
}

// addHeader appends header after dropping what it supersedes: the torn tail of an earlier epoch, or
// the first attempt of a batch that was repeated after ENOSPC.
func (r *Recovery) addHeader(header Header) {
	for len(r.Headers) > 0 {
		last := &r.Headers[len(r.Headers)-1]
		if last.Sequence < header.Sequence && (last.epoch == header.epoch || last.Sequence <= header.syncedSequence) {
			break
		}
		r.Headers = r.Headers[:len(r.Headers)-1]
	}
	r.Headers = append(r.Headers, header)
}

// discardTornTail keeps the records up to syncedSequence and the complete, intact appends that
// directly follow them.
func (r *Recovery) discardTornTail(syncedSequence uint64) (discardedCount int) {
	keptCount, _ := slices.BinarySearchFunc(r.Headers, syncedSequence+1, func(header Header, sequence uint64) int {
		return cmp.Compare(header.Sequence, sequence)
	})
	r.LastSequence = syncedSequence
	for index, expected := keptCount, syncedSequence+1; index < len(r.Headers); index, expected = index+1, expected+1 {
		header := &r.Headers[index]
		if header.Sequence != expected || header.IsDamaged {
			break
		}
		if header.endsAppend {
			keptCount, r.LastSequence = index+1, expected
		}
	}
	discardedCount, r.Headers = len(r.Headers)-keptCount, r.Headers[:keptCount]
	return discardedCount
}
