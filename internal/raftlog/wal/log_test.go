package wal

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/platform/slowdisk"
)

func runSimulation(t *testing.T, body func(runtime sched.Runtime, device *memdisk.Disk)) {
	t.Helper()
	err := simsched.New(1).Run(time.Hour, func(main *simsched.Process) {
		body(main, memdisk.New(memdisk.Options{Runtime: main}))
	})
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t *testing.T, options Options) *Log {
	t.Helper()
	options.SegmentSize, options.EraseDelay = 8*disk.BlockSize, time.Hour
	log, _, err := Open(options)
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func reopenLog(t *testing.T, log *Log) *Recovery {
	t.Helper()
	closeErr := log.Close()
	_, recovery, err := Open(log.options)
	if err = errors.Join(closeErr, err); err != nil {
		t.Fatal(err)
	}
	return recovery
}

func newRecord(value byte, size int) Record {
	return Record{Label: Label{value}, Data: bytes.Repeat([]byte{value}, size)}
}

func appendAndSync(t *testing.T, log *Log, records ...Record) {
	t.Helper()
	log.Append(records...)
	if err := log.WaitUntilSynced(); err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, filesystem disk.FS, name string) []byte {
	t.Helper()
	content, err := disk.ReadFile(filesystem, name)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func advanceTime(runtime sched.Runtime, duration time.Duration) {
	_ = sched.Sleep(context.Background(), runtime, duration)
}

func TestWaitingRecordsShareOneSync(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		batchCount := 0
		log := openLog(t, Options{
			FS: delaySyncs(device, runtime, 2*time.Millisecond), Runtime: runtime, OnSynced: func() { batchCount++ },
		})
		appendAndSync(t, log, newRecord(1, 10))
		startTime := runtime.Elapsed()
		for range 5000 {
			log.Append(newRecord(1, 100))
			log.Submit()
		}
		appendAndSync(t, log)
		if elapsed := runtime.Elapsed() - startTime; batchCount != 2 || elapsed != 2*time.Millisecond {
			t.Fatalf("%d batches in %v of simulated time, expected one more batch and one sync delay",
				batchCount, elapsed)
		}
	})
}

func TestSlowSyncsOverlapAndCompleteInOrder(t *testing.T) {
	for syncLatency, expectedOverlap := range map[time.Duration]int{
		200 * time.Microsecond: 1, 4 * time.Millisecond: maximumInFlightBatches,
	} {
		runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
			var sequences []uint64
			log := openLog(t, Options{FS: device, Runtime: runtime, OnWritten: func(records []Record) {
				for _, record := range records {
					sequences = append(sequences, record.Sequence)
				}
			}})
			advanceTime(runtime, time.Second)
			device.SetLatency(0, syncLatency)
			overlap := 0
			for range 40 {
				log.Append(newRecord(1, 10))
				log.Submit()
				advanceTime(runtime, syncLatency/8)
				overlap = max(overlap, len(log.inFlight))
			}
			appendAndSync(t, log)
			if overlap != expectedOverlap || len(sequences) != 40 || !slices.IsSorted(sequences) {
				t.Fatalf("syncs of %v: %d in flight, expected %d; reported sequences %v",
					syncLatency, overlap, expectedOverlap, sequences)
			}
		})
	}
}

func TestFailedSyncIsFatal(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		var failures []error
		log := openLog(t, Options{
			FS: device, Runtime: runtime, OnFailure: func(err error) { failures = append(failures, err) },
		})
		appendAndSync(t, log, newRecord(1, 10))
		advanceTime(runtime, 5*time.Second)
		device.FailOperation(2, syscall.EIO) // the write succeeds
		for range 2 {
			log.Append(newRecord(2, 10))
			if err := log.WaitUntilSynced(); !errors.Is(err, syscall.EIO) {
				t.Fatalf("WaitUntilSynced returned %v, expected EIO", err)
			}
			advanceTime(runtime, time.Second)
		}
		if len(failures) != 1 || log.SyncedSequence() != 1 || !errors.Is(log.Close(), syscall.EIO) {
			t.Fatalf("failures %v and synced sequence %d, expected one failure and sequence 1",
				failures, log.SyncedSequence())
		}
	})
}

func TestRecycledContentIsNotRecovered(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		var last Location
		log := openLog(t, Options{
			FS: device, Runtime: runtime, OnWritten: func(records []Record) { last = records[0].Location },
		})
		advanceTime(runtime, time.Second)
		appendAndSync(t, log, newRecord(1, 100))
		firstFile, firstLocation := log.pool.active, last
		for last.SegmentNumber == 1 || log.pool.active != firstFile {
			appendAndSync(t, log, newRecord(1, 100))
			log.ReleaseSegment(last.SegmentNumber - 1)
		}
		if _, err := log.Read([]Location{firstLocation}); err == nil {
			t.Fatal("a record of a recycled segment was read")
		}
		recovery := reopenLog(t, log)
		header := recovery.Headers[len(recovery.Headers)-1]
		if header.Location != last || recovery.Headers[0].Location.SegmentNumber == 1 {
			t.Fatalf("recovered records from %+v to %+v, expected none of segment 1 and the last at %+v",
				recovery.Headers[0].Location, header.Location, last)
		}
	})
}

func TestBatchesDoNotWaitForSpares(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openLog(t, Options{FS: device, Runtime: runtime})
		for range 100 {
			appendAndSync(t, log, newRecord(1, 10*disk.BlockSize)) // larger than every spare
		}
		if elapsed, count := runtime.Elapsed(), len(reopenLog(t, log).Headers); elapsed != 0 || count != 100 {
			t.Fatalf("%d records took %v of simulated time, expected 100 and 0", count, elapsed)
		}
	})
}

func TestIdleLogIsSmall(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log, _, err := Open(Options{FS: device, Runtime: runtime, EraseDelay: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		appendAndSync(t, log, newRecord(1, 10))
		advanceTime(runtime, time.Minute)
		if device.GetUsedBytes() > 4<<20 {
			t.Fatalf("the log uses %d bytes, expected at most 4 MiB", device.GetUsedBytes())
		}
	})
}

func TestEncodingDoesNotAllocatePerRecord(t *testing.T) {
	log, buffer := &Log{}, &writeBuffer{}
	current := &batch{records: slices.Repeat([]Record{newRecord(1, 1550)}, 1000), size: 1000 * (1550 + HeaderSize)}
	target := &segment{file: discardingFile{}}
	count := testing.AllocsPerRun(10, func() { _ = log.writeRecords(current, current.records, buffer, target, 0) })
	if count != 0 {
		t.Fatalf("%v allocations per batch, expected 0", count)
	}
}

type discardingFile struct{ disk.File }

func (discardingFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

// A node refuses commits by the sync age, so a backlog must raise it even if every sync is quick.
func TestSyncAgeIncludesBacklogOfSlowDisk(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		const recordSize, interval = maximumBatchSize, 10 * time.Millisecond
		const syncDelay = 10 * interval
		log := openLog(t, Options{FS: delaySyncs(device, runtime, syncDelay), Runtime: runtime})
		record := newRecord(1, recordSize)
		for range 40 {
			log.Append(record)
			log.Submit()
			advanceTime(runtime, interval)
			if backlog := time.Duration(log.GetUnsyncedBytes()/recordSize) * interval; log.GetSyncAge() < backlog {
				t.Fatalf("the sync age is %v, expected at least the %v of writes that are unsynced",
					log.GetSyncAge(), backlog)
			}
		}
		if age := log.GetSyncAge(); age < 2*syncDelay {
			t.Fatalf("the sync age is %v, expected a backlog of at least two syncs", age)
		}
	})
}

func delaySyncs(filesystem disk.FS, runtime sched.Runtime, delay time.Duration) disk.FS {
	return slowdisk.FS{FS: filesystem, Runtime: runtime, GetSyncDelay: func() time.Duration { return delay }}
}
