package wal

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// logImage is a stopped log in one segment: one record at offset 0, and then one batch of two
// appends that covers two blocks.
type logImage struct {
	salt    uint64
	content []byte
	records []Record
}

const lastBatchOffset = disk.BlockSize

func newLogImage(t *testing.T) *logImage {
	image := &logImage{}
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openLog(t, Options{FS: device, Runtime: runtime, OnWritten: func(records []Record) {
			image.records = append(image.records, records...)
		}})
		advanceTime(runtime, time.Second) // until spares exist, so that all records share one
		appendAndSync(t, log, newRecord(1, 100))
		log.Append(newRecord(2, 1500))
		appendAndSync(t, log, newRecord(3, 2404), newRecord(4, 500))
		image.salt, image.content = log.salt, readFile(t, device, log.pool.active.path)[:3*disk.BlockSize]
	})
	return image
}

// recoverContent opens a log with the given segment content and synced sequence in its control file.
func (i *logImage) recoverContent(t *testing.T, content []byte, syncedSequence uint64, check func(*Log, *Recovery)) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		control := controlState{version: formatVersion, salt: i.salt, syncedSequence: syncedSequence}
		err := errors.Join(device.MakeDirectory(directoryName),
			disk.WriteFileAtomically(device, controlPath, control.encode()),
			disk.WriteFileAtomically(device, "wal/00000001.segment", content))
		if err != nil {
			t.Fatal(err)
		}
		log, recovery, err := Open(Options{FS: device, Runtime: runtime, SegmentSize: disk.BlockSize})
		if err != nil {
			t.Fatal(err)
		}
		check(log, recovery)
	})
}

// countIntactRecords also checks that each of them has the data that was written.
func (i *logImage) countIntactRecords(t *testing.T, log *Log, recovery *Recovery) (count int) {
	for _, header := range recovery.Headers {
		data, err := log.Read([]Location{header.Location})
		if header.IsDamaged != errors.Is(err, ErrCorrupt) {
			t.Fatalf("record %d: IsDamaged is %v, but Read returned %v", header.Sequence, header.IsDamaged, err)
		}
		expected := i.records[header.Sequence-1]
		if header.Label != expected.Label || err == nil && !bytes.Equal(data[0], expected.Data) {
			t.Fatalf("record %d differs from what was written", header.Sequence)
		}
		if err == nil {
			count++
		}
	}
	return count
}

func TestDamagedLastBatchIsTornOnlyAboveSyncedSequence(t *testing.T) {
	image := newLogImage(t)
	checkDamage := func(name string, offset int64, content []byte, expectedCount int) {
		image.recoverContent(t, content, 0, func(log *Log, recovery *Recovery) {
			count := image.countIntactRecords(t, log, recovery)
			if count != expectedCount || len(recovery.Headers) != count || recovery.LastSequence != uint64(count) {
				t.Fatalf("%s at %d: %d intact records and last sequence %d, expected %d",
					name, offset, count, recovery.LastSequence, expectedCount)
			}
		})
		image.recoverContent(t, content, 4, func(log *Log, recovery *Recovery) {
			if count := image.countIntactRecords(t, log, recovery); count == 4 || recovery.LastSequence != 4 {
				t.Fatalf("%s at %d after the sync: %d intact records and last sequence %d, expected a loss up to 4",
					name, offset, count, recovery.LastSequence)
			}
		})
	}
	for offset := int64(lastBatchOffset); offset < image.records[3].Location.GetEndOffset(); offset++ {
		expectedCount := 1
		if offset >= image.records[1].Location.GetEndOffset() {
			expectedCount = 2 // records 3 and 4 are one append
		}
		checkDamage("truncation", offset, image.content[:offset], expectedCount)
		checkDamage("zeros", offset, append(image.content[:offset:offset], make([]byte, disk.BlockSize)...),
			expectedCount)
	}
	secondBlockOnly := bytes.Clone(image.content)
	clear(secondBlockOnly[lastBatchOffset:][:disk.BlockSize])
	checkDamage("lost block", lastBatchOffset, secondBlockOnly, 1)
}

func TestLaterRecordProvesCorruption(t *testing.T) {
	image := newLogImage(t)
	clear(image.content[:lastBatchOffset])
	image.recoverContent(t, image.content, 0, func(log *Log, recovery *Recovery) {
		if count := image.countIntactRecords(t, log, recovery); count != 3 || recovery.LastSequence != 4 {
			t.Fatalf("%d intact records and last sequence %d, expected 3 and 4", count, recovery.LastSequence)
		}
	})
}

func TestHeaderInsideDataIsIgnored(t *testing.T) {
	image := newLogImage(t)
	const offset = 2 * disk.BlockSize
	forged := Header{
		Sequence: 2, Location: Location{SegmentNumber: 1, Offset: offset}, endsAppend: true, epoch: 1,
		syncedSequence: 1,
	}
	copied := forged
	copied.Location.Offset = 0
	for _, test := range []struct {
		name     string
		header   [HeaderSize]byte
		expected uint64
	}{
		{"correct salt", forged.encode(image.salt), 2},
		{"wrong salt", forged.encode(0), 1},
		{"copied from another offset", copied.encode(image.salt), 1},
	} {
		content := make([]byte, len(image.content))
		copy(content, image.content[:lastBatchOffset])
		copy(content[offset:], test.header[:])
		image.recoverContent(t, content, 0, func(_ *Log, recovery *Recovery) {
			if recovery.LastSequence != test.expected {
				t.Errorf("%s: last sequence %d, expected %d", test.name, recovery.LastSequence, test.expected)
			}
		})
	}
}

func TestTornTailDoesNotReturnInLaterEpoch(t *testing.T) {
	image := newLogImage(t)
	clear(image.content[lastBatchOffset:][:disk.BlockSize]) // leaves record 4, which starts a block
	image.recoverContent(t, image.content, 0, func(log *Log, _ *Recovery) {
		appendAndSync(t, log, newRecord(5, 10), newRecord(6, 10))
		if recovery := reopenLog(t, log); recovery.LastSequence != 3 || len(recovery.Headers) != 3 {
			t.Fatalf("last sequence %d and %d records, expected 3", recovery.LastSequence, len(recovery.Headers))
		}
	})
}

func TestControlFileDamage(t *testing.T) {
	flipSlot := func(device *memdisk.Disk, slotIndex uint64) error {
		return device.FlipBit(controlPath, (slotIndex*disk.BlockSize+8)*8)
	}
	for _, test := range []struct {
		name, expectedError string
		damageFile          func(*memdisk.Disk) error
	}{
		{"first slot", "", func(device *memdisk.Disk) error { return flipSlot(device, 0) }},
		{"second slot", "", func(device *memdisk.Disk) error { return flipSlot(device, 1) }},
		{"both slots", ErrCorrupt.Error(), func(device *memdisk.Disk) error {
			return errors.Join(flipSlot(device, 0), flipSlot(device, 1))
		}},
		{"missing", ErrCorrupt.Error(), func(device *memdisk.Disk) error { return device.Remove(controlPath) }},
		{"newer version", "format version 3, expected 1 or 2", func(device *memdisk.Disk) error {
			return disk.WriteFileAtomically(device, controlPath, controlState{version: 3}.encode())
		}},
	} {
		runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
			log := openLog(t, Options{FS: device, Runtime: runtime})
			appendAndSync(t, log, newRecord(1, 10))
			if err := errors.Join(log.Close(), test.damageFile(device)); err != nil {
				t.Fatal(err)
			}
			_, recovery, err := Open(log.options)
			if (err == nil) != (test.expectedError == "") || err != nil &&
				!strings.Contains(err.Error(), test.expectedError) || err == nil && recovery.LastSequence != 1 {
				t.Errorf("%s: Open returned %v, expected %q", test.name, err, test.expectedError)
			}
		})
	}
}

func TestHugeDataLengthIsDamage(t *testing.T) {
	image := newLogImage(t)
	header := Header{Sequence: 1, Location: Location{SegmentNumber: 1, DataLength: 1<<32 - 1}, endsAppend: true}
	encoded := header.encode(image.salt)
	image.recoverContent(t, encoded[:], 0, func(_ *Log, recovery *Recovery) {
		if recovery.LastSequence != 0 {
			t.Fatalf("last sequence %d, expected 0", recovery.LastSequence)
		}
	})
}

// checkOverwrite checks that arbitrary damage to a segment never yields a record that was not written.
func checkOverwrite(t *testing.T, offset uint16, data []byte) {
	image := newLogImage(t)
	copy(image.content[int(offset)%len(image.content):], data)
	image.recoverContent(t, image.content, 4, func(log *Log, recovery *Recovery) {
		image.countIntactRecords(t, log, recovery)
	})
}

func FuzzRecovery(f *testing.F) {
	f.Add(uint16(12), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(uint16(lastBatchOffset+HeaderSize), []byte("data"))
	f.Fuzz(checkOverwrite)
}

func TestArbitraryDamageNeverGivesWrongData(t *testing.T) {
	rapid.Check(t, func(generator *rapid.T) {
		checkOverwrite(t, rapid.Uint16().Draw(generator, "offset"), rapid.SliceOf(rapid.Byte()).Draw(generator, "data"))
	})
}

func TestAppendsOfTwoEpochsAreNotCombined(t *testing.T) {
	image := newLogImage(t)
	// Epoch 1 lost record 4, and epoch 2 lost its own record 3.
	header := Header{
		Sequence: 4, Location: Location{SegmentNumber: 1, Offset: 2 * disk.BlockSize}, endsAppend: true, epoch: 2,
		syncedSequence: 2,
	}
	encoded := header.encode(image.salt)
	copy(image.content[header.Location.Offset:], encoded[:])
	image.recoverContent(t, image.content, 0, func(_ *Log, recovery *Recovery) {
		if recovery.LastSequence != 2 {
			t.Fatalf("last sequence %d, expected 2", recovery.LastSequence)
		}
	})
}

// fillAndRelease writes segmentCount segments, releases all but the last and lets the maintenance task run.
func fillAndRelease(t *testing.T, log *Log, value byte, segmentCount int) {
	t.Helper()
	for range segmentCount {
		appendAndSync(t, log, newRecord(value, int(log.options.SegmentSize)-HeaderSize))
	}
	for number := range log.pool.lastNumber {
		log.ReleaseSegment(number)
	}
	advanceTime(log.options.Runtime, 2*(deactivationInterval+maintenanceInterval))
}

func TestRecoveryDoesNotScanExcessSpares(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openLog(t, Options{FS: device.Mount(), Runtime: runtime})
		fillAndRelease(t, log, 1, 200)
		isRead := map[string]bool{}
		device.SetFaultInjector(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationRead {
				isRead[name] = true
			}
			return nil
		})
		const limit = 1 + 1 + reserveSegmentCount + maximumUsableCount // with the control file and the active segment
		if recovery := reopenLog(t, log); recovery.LastSequence != 200 || len(isRead) > limit {
			t.Fatalf("recovery read %d files up to sequence %d, expected at most %d up to 200",
				len(isRead), recovery.LastSequence, limit)
		}
	})
}

// The disk is full, so every batch needs an inactive file.
func TestRecordsInFormerlyInactiveFilesAreRecovered(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openLog(t, Options{FS: device.Mount(), Runtime: runtime})
		fillAndRelease(t, log, 1, 60)
		device.SetCapacity(device.GetUsedBytes())
		for count := 1; count <= 50; count++ {
			appendAndSync(t, log, newRecord(2, int(log.options.SegmentSize)-HeaderSize))
			options := log.options
			options.FS = device.Clone()
			recovered, recovery, err := Open(options)
			if err != nil {
				t.Fatal(err)
			}
			headers := slices.DeleteFunc(recovery.Headers, func(header Header) bool {
				return header.Label[0] != 2 || header.IsDamaged
			})
			if err := recovered.Close(); len(headers) != count || err != nil {
				t.Fatalf("recovery found %d of %d records, and Close returned %v", len(headers), count, err)
			}
		}
		device.Crash()
		_, recovery, err := Open(Options{FS: device.Mount(), Runtime: runtime})
		if err != nil {
			t.Fatal(err)
		}
		if last := recovery.Headers[len(recovery.Headers)-50:]; last[0].Sequence != 61 || last[49].Sequence != 110 {
			t.Fatalf("the last 50 records after a power loss span sequences [%d, %d], expected [61, 110]",
				last[0].Sequence, last[49].Sequence)
		}
	})
}

func TestInactiveFilesAreErasedAfterRestart(t *testing.T) {
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openLog(t, Options{FS: device, Runtime: runtime})
		fillAndRelease(t, log, 1, 40)
		log.options.EraseDelay = time.Second
		reopenLog(t, log)
		advanceTime(runtime, 5*time.Second)
		inactiveNames := slices.DeleteFunc(device.ListFiles(), func(name string) bool {
			return !strings.HasSuffix(name, inactiveSuffix)
		})
		if len(inactiveNames) == 0 {
			t.Fatal("no file is inactive")
		}
		for _, name := range inactiveNames {
			if bytes.Contains(readFile(t, device, name), bytes.Repeat([]byte{1}, 64)) {
				t.Fatalf("%s holds released data after the erase delay", name)
			}
		}
	})
}
