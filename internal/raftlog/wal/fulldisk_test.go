package wal

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

func openOnFullDisk(t *testing.T, runtime sched.Runtime, device *memdisk.Disk) *Log {
	log := openLog(t, Options{FS: device.Mount(), Runtime: runtime})
	appendAndSync(t, log, newRecord(1, 10))
	advanceTime(runtime, 3*time.Second)
	for range 5 {
		device.SetCapacity(device.GetUsedBytes())
		advanceTime(runtime, 2*time.Second)
	}
	return log
}

func newRecords(count int) []Record { return slices.Repeat([]Record{newRecord(2, 3000)}, count) }

func TestBatchLargerThanEverySpareIsDividedAmongThem(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openOnFullDisk(t, runtime, device)
		appendAndSync(t, log, newRecords(25)...)
		recovery := reopenLog(t, log)
		hasDamage := slices.ContainsFunc(recovery.Headers, func(header Header) bool { return header.IsDamaged })
		if len(recovery.Headers) != 26 || hasDamage {
			t.Fatalf("recovered %d records, expected 26 without damage", len(recovery.Headers))
		}
	})
}

func TestDividedAppendIsAtomicAtEveryCrashPoint(t *testing.T) {
	for operationNumber, isSynced := 1, false; !isSynced; operationNumber++ {
		runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
			log := openOnFullDisk(t, runtime, device)
			device.CrashAtOperation(operationNumber)
			log.Append(newRecords(25)...)
			err := log.WaitUntilSynced()
			isSynced = err == nil
			if !isSynced && !errors.Is(err, memdisk.ErrCrashed) {
				t.Fatal(err)
			}
			device.CrashAtOperation(0)
			device.Crash()
			_, recovery, err := Open(Options{FS: device.Mount(), Runtime: runtime})
			if err != nil {
				t.Fatal(err)
			}
			if count := len(recovery.Headers); count != 26 && (isSynced || count != 1) {
				t.Fatalf("operation %d: recovered %d records, expected 26, or 1 without a sync", operationNumber, count)
			}
		})
	}
}

func TestBatchLargerThanTheReserveWaitsForSpace(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openOnFullDisk(t, runtime, device)
		log.Append(newRecords(200)...)
		log.Submit()
		advanceTime(runtime, time.Minute)
		if log.GetFailure() != nil || log.SyncedSequence() != 1 {
			t.Fatalf("the failure is %v at sequence %d, expected a wait at 1", log.GetFailure(), log.SyncedSequence())
		}
		device.SetCapacity(0)
		appendAndSync(t, log)
		if recovery := reopenLog(t, log); len(recovery.Headers) != 201 {
			t.Fatalf("recovered %d records, expected 201", len(recovery.Headers))
		}
	})
}

func TestBatchBeforeAReleaseDoesNotWaitForSpace(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openOnFullDisk(t, runtime, device)
		for log.GetUnsyncedBytes() == 0 {
			log.Append(newRecords(1)...)
			log.Submit()
			advanceTime(runtime, time.Millisecond)
		}
		log.ExpectRelease(log.Submit())
		advanceTime(runtime, time.Second)
		if size := log.GetUnsyncedBytes(); size != 0 {
			t.Fatalf("%d bytes are unsynced, expected 0", size)
		}
	})
}

func TestExhaustedLogStillClosesAndRestarts(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openOnFullDisk(t, runtime, device)
		for range 3 {
			for log.GetUnsyncedBytes() == 0 {
				log.Append(newRecords(1)...)
				log.Submit()
				advanceTime(runtime, time.Millisecond)
			}
			if err := log.Close(); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("Close returned %v, expected ENOSPC", err)
			}
			log = openLog(t, log.options)
			appendAndSync(t, log, newRecord(1, 10))
		}
	})
}
