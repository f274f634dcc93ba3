package logstore

import (
	"context"
	"runtime"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
)

// trafficFS counts the bytes that are read and written.
type trafficFS struct {
	disk.FS
	readBytes, writtenBytes int
}

type trafficFile struct {
	disk.File
	filesystem *trafficFS
}

func (f *trafficFS) Open(name string, flags disk.OpenFlags) (disk.File, error) {
	file, err := f.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	return trafficFile{file, f}, nil
}

func (f trafficFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	f.filesystem.readBytes += count
	return count, err
}

func (f trafficFile) WriteAt(data []byte, offset int64) (int, error) {
	f.filesystem.writtenBytes += len(data)
	return f.File.WriteAt(data, offset)
}

func getHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkBacklog compares a backlog in archives with one that stays in the WAL. It reports counts per byte of
// entry data, for 12 groups with entries of 3 commits and syncs of 3 entries.
func BenchmarkBacklog(b *testing.B) {
	for name, delay := range map[string]time.Duration{"archives": time.Millisecond, "wal": 24 * time.Hour} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				err := simsched.New(1).Run(time.Hour, func(main *simsched.Process) { measureBacklog(b, main, delay) })
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func measureBacklog(b *testing.B, main *simsched.Process, archiveDelay time.Duration) {
	const groupCount, entryCount, entrySize = 12, 240_000, 2400
	device := memdisk.New(memdisk.Options{Runtime: main})
	filesystem := &trafficFS{FS: device.Mount()}
	options := Options{FS: filesystem, Runtime: main, SegmentSize: 1 << 20, ArchiveDelay: archiveDelay}
	report := func(size int, unit string) { b.ReportMetric(float64(size)/(entryCount*entrySize), unit) }
	requireSuccess := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	store, err := Open(options)
	requireSuccess(err)
	for id := range uint64(groupCount) {
		store.CreateGroup(id, GroupState{})
	}
	for number := range uint64(entryCount) {
		group, index := store.groups[number%groupCount], number/groupCount+1
		group.Append(nil, []*raftpb.Entry{newEntry(group.ID(), index, 1, entrySize)})
		group.SetApplied(index, false)
		if number%3 == 2 {
			store.Maintain()
			requireSuccess(sched.Sleep(context.Background(), main, time.Millisecond))
		}
	}
	requireSuccess(store.Close())
	report(filesystem.writtenBytes, "written")
	report(int(device.GetUsedBytes()), "stored")

	filesystem.readBytes = 0
	heapBytes := getHeapBytes()
	reopened, err := Open(options)
	requireSuccess(err)
	b.ReportMetric((getHeapBytes()-heapBytes)/entryCount, "heap-B/entry")
	runtime.KeepAlive(store)
	report(filesystem.readBytes, "read-at-start")

	filesystem.readBytes = 0
	for _, group := range reopened.Groups() {
		_, err := group.ReadEntries(1, entryCount/groupCount+1)
		requireSuccess(err)
	}
	report(filesystem.readBytes, "read-by-flush")
}
