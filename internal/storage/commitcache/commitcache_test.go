package commitcache

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	testMaxSize = 1 << 20
	testMaxAge  = time.Minute
	// messagesPerCommit lets a truncation or a read end inside a commit.
	messagesPerCommit = 2
)

// fixture runs in a synctest bubble, so its sleeps take no time.
type fixture struct {
	*Cache
	t           *testing.T
	disk        *memdisk.Disk
	nextOptions Options
}

func runWithCache(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, disk: memdisk.New(memdisk.Options{Runtime: sched.NewSystemRuntime()})}
		f.nextOptions = Options{
			NodeID: 1, MaxSize: testMaxSize, MaxAge: testMaxAge, Logger: slog.New(slog.DiscardHandler),
		}
		f.openCache(sched.NewSystemRuntime())
		defer func() { f.Close() }()
		test(f)
	})
}

func (f *fixture) openCache(runtime sched.Runtime) {
	f.nextOptions.Runtime, f.nextOptions.FS = runtime, f.disk.Mount()
	f.nextOptions.Scheduler = pacing.NewScheduler(runtime)
	f.Cache = Open(f.nextOptions)
	synctest.Wait()
}

func (f *fixture) losePower() {
	f.Close()
	f.disk.Crash()
	f.openCache(sched.NewSystemRuntime())
}

// newCommits returns the messages [low, high) as they were written at rewriteVersion.
func newCommits(sessionID string, rewriteVersion, low, high uint64) (commits []format.Commit) {
	for index := low; index < high; index += messagesPerCommit {
		text := fmt.Sprintf("<%s/%d/%d>", sessionID, rewriteVersion, index)
		commits = append(commits, format.Commit{
			Version: rewriteVersion + index, FirstIndex: index,
			MessageCount: uint32(min(messagesPerCommit, high-index)),
			Payload:      bytes.Repeat([]byte(text), 1000/len(text)),
		})
	}
	return commits
}

func (f *fixture) writeMessages(sessionID string, rewrite Rewrite, low, high uint64) error {
	writer := f.NewWriter(f.t.Context())
	writer.AddCommits(sessionID, rewrite, newCommits(sessionID, rewrite.Version, low, high))
	return writer.Close()
}

func (f *fixture) requireWrite(sessionID string, rewrite Rewrite, low, high uint64) {
	f.t.Helper()
	if err := f.writeMessages(sessionID, rewrite, low, high); err != nil {
		f.t.Fatal(err)
	}
}

// writeSessions writes count sessions of 20 messages, which take 32 KiB each.
func (f *fixture) writeSessions(prefix string, count int) {
	for index := range count {
		f.requireWrite(fmt.Sprint(prefix, index), Rewrite{Version: 1}, 0, 20)
	}
}

func (f *fixture) checkRead(sessionID string, rewriteVersion, low, high uint64, expected []format.Commit) {
	f.t.Helper()
	actual := f.FindSession(f.t.Context(), sessionID, rewriteVersion).ReadCommits(low, high)
	if !reflect.DeepEqual(actual, expected) {
		f.t.Errorf("messages %d to %d of %s at rewrite version %d: %d commits differ from the %d expected",
			low, high, sessionID, rewriteVersion, len(actual), len(expected))
	}
}

// isReadable requires that a session of writeSessions is either missing or right.
func (f *fixture) isReadable(sessionID string) bool {
	f.t.Helper()
	actual := f.FindSession(f.t.Context(), sessionID, 1).ReadCommits(0, 20)
	if actual != nil && !reflect.DeepEqual(actual, newCommits(sessionID, 1, 0, 20)) {
		f.t.Errorf("%s has wrong commits", sessionID)
	}
	return actual != nil
}

func (f *fixture) isOnDisk(prefix string) bool {
	return slices.ContainsFunc(f.disk.ListFiles(), func(name string) bool {
		data, _ := disk.ReadFile(f.disk, name)
		return bytes.Contains(data, []byte("<"+prefix))
	})
}

func TestOnlyCompleteRangesAreReadBeforeAndAfterPowerLoss(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.requireWrite("a", Rewrite{Version: 1}, 0, 10)
		f.requireWrite("a", Rewrite{Version: 1}, 20, 200)
		f.checkRead("a", 1, 8, 22, nil)
		f.requireWrite("a", Rewrite{Version: 1}, 10, 20)
		for range 2 {
			f.checkRead("a", 1, 0, 200, newCommits("a", 1, 0, 200))
			f.checkRead("a", 1, 9, 21, newCommits("a", 1, 8, 21))
			f.checkRead("a", 1, 190, 201, nil)
			f.checkRead("b", 1, 0, 2, nil)
			f.losePower()
		}
	})
}

func TestRewriteKeepsOnlyMessagesThatItProvesUnchanged(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.writeSessions("a", 4)
		f.requireWrite("a0", Rewrite{Version: 50, PreviousVersion: 1, KeptIndex: 5}, 5, 9)
		f.requireWrite("a0", Rewrite{Version: 1}, 0, 20)
		f.requireWrite("a1", Rewrite{Version: 50, PreviousVersion: 1, KeptIndex: 5}, 5, 5)
		f.requireWrite("a2", Rewrite{Version: 50, PreviousVersion: 40, KeptIndex: 20}, 20, 22)
		for range 2 {
			f.checkRead("a0", 50, 0, 9, append(newCommits("a0", 1, 0, 5), newCommits("a0", 50, 5, 9)...))
			f.checkRead("a0", 1, 0, 9, nil)
			f.checkRead("a0", 1, 0, 6, nil)
			f.checkRead("a0", 1, 0, 5, newCommits("a0", 1, 0, 5))
			f.checkRead("a1", 50, 0, 5, newCommits("a1", 1, 0, 5))
			f.checkRead("a1", 50, 0, 6, nil)
			f.checkRead("a2", 50, 18, 22, nil)
			f.checkRead("a3", 50, 0, 2, nil)
			f.checkRead("a3", 0, 0, 2, nil)
			f.losePower()
		}
	})
}

func TestLateWriteOfPreviousVersionSuppliesOnlyKeptMessages(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.requireWrite("a", Rewrite{Version: 50, PreviousVersion: 40, KeptIndex: 5}, 5, 9)
		f.requireWrite("a", Rewrite{Version: 40}, 0, 20)
		f.requireWrite("a", Rewrite{Version: 1}, 0, 20)
		for range 2 {
			f.checkRead("a", 50, 0, 9, append(newCommits("a", 40, 0, 5), newCommits("a", 50, 5, 9)...))
			f.checkRead("a", 50, 0, 10, nil)
			f.losePower()
		}
	})
}

func TestFilesOfAnotherNodeOrReleaseAreRemoved(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.writeSessions("a", 10)
		if _, err := f.disk.Open("cache/00000001", disk.Create); err != nil {
			f.t.Fatal(err)
		}
		f.nextOptions.NodeID++
		f.Close()
		f.openCache(sched.NewSystemRuntime())
		if files := f.disk.ListFiles(); f.isReadable("a9") || len(files) > 0 || !f.IsEmpty() {
			f.t.Errorf("the files %v remain", files)
		}
	})
}

func TestBitFlipCausesOnlyMisses(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.writeSessions("a", 1)
		intact, missCount := f.disk.Clone(), 0
		for bitIndex := uint64(0); bitIndex < 8*16<<10; bitIndex += 1 + bitIndex/200 {
			f.disk = intact.Clone()
			if err := f.disk.FlipBit(f.disk.ListFiles()[0], bitIndex); err != nil {
				f.t.Fatal(err)
			}
			f.losePower()
			if !f.isReadable("a0") {
				missCount++
				if f.FindSession(f.t.Context(), "a0", 1).ContainsMessages(0, 20) {
					f.t.Errorf("the index still has the record with the flipped bit %d", bitIndex)
				}
			}
		}
		if missCount == 0 {
			f.t.Error("no flip caused a miss")
		}
	})
}

func TestFaultAtAnyOperationOfFullCacheCausesOnlyMisses(t *testing.T) {
	for operationIndex := range 60 {
		runWithCache(t, func(f *fixture) {
			f.writeSessions("old", 60)
			isCrash := operationIndex%2 == 0
			if isCrash {
				f.disk.CrashAtOperation(1 + operationIndex/2)
			} else {
				f.disk.FailOperation(1+operationIndex/2, syscall.ENOSPC)
			}
			writtenCount := 0
			for f.writeMessages(fmt.Sprint("new", writtenCount), Rewrite{Version: 1}, 0, 20) == nil {
				writtenCount++
			}
			if isCrash {
				f.losePower()
			}
			f.writeSessions("later", 3)
			for index := range 60 {
				if isReadable := f.isReadable(fmt.Sprint("new", index)); index < writtenCount && !isReadable {
					f.t.Errorf("operation %d: session new%d was written and is missing", operationIndex, index)
				}
				f.isReadable(fmt.Sprint("old", index))
			}
			if !f.isReadable("old59") || !f.isReadable("later0") {
				f.t.Errorf("operation %d: the fault affected other writes", operationIndex)
			}
		})
	}
}

func TestSizeFollowsLimitAndFreeSpace(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		const capacity = 3 << 20
		f.disk.SetCapacity(capacity)
		f.writeSessions("a", 200)
		if used := f.disk.GetUsedBytes(); used > capacity/4 || !f.isReadable("a180") {
			f.t.Errorf("the cache has %d bytes, expected the newest quarter of %d", used, capacity)
		}
		f.disk.SetCapacity(1 << 30)
		f.writeSessions("b", 200)
		if used := f.disk.GetUsedBytes(); used > testMaxSize || !f.isReadable("b176") ||
			f.index.slots.countValues() > 70 {
			f.t.Errorf("the cache has %d bytes and %d sessions, expected the newest MiB",
				used, f.index.slots.countValues())
		}
		f.disk.SetCapacity(2 << 20)
		time.Sleep(2 * maintenanceInterval)
		if used := f.disk.GetUsedBytes(); used > 0 {
			f.t.Errorf("the cache keeps %d bytes of a nearly full disk", used)
		}
	})
}

func TestIndexDropsLeastRecentlyWrittenSessions(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.nextOptions.MaxIndexSize = 10 * sessionOverhead
		f.losePower()
		for index := range uint64(20) {
			f.requireWrite("live", Rewrite{Version: 1}, 2*index, 2*index+2)
			f.writeSessions(fmt.Sprint("ended", index, "-"), 1)
		}
		f.checkRead("live", 1, 0, 40, newCommits("live", 1, 0, 40))
		if f.index.getSize() > f.index.maxSize || f.isReadable("ended5-0") {
			f.t.Errorf("the index has %d bytes, expected at most %d", f.index.getSize(), f.index.maxSize)
		}
	})
}

func TestMaxAgeHoldsAcrossRestartsAndReuseOfFiles(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.writeSessions("old", 100)
		time.Sleep(testMaxAge / 3)
		f.losePower()
		f.writeSessions("new", 10)
		time.Sleep(testMaxAge / 3)
		f.losePower()
		if !f.isOnDisk("old") {
			f.t.Error("the old sessions expired early")
		}
		time.Sleep(testMaxAge / 3)
		if f.isOnDisk("old") || !f.isReadable("new0") {
			f.t.Error("expected that exactly the old sessions have expired")
		}
		time.Sleep(testMaxAge / 3)
		f.disk.Crash()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if files := f.disk.ListFiles(); len(files) > 0 || f.index.slots.countValues() > 0 {
			f.t.Errorf("the files %v and %d sessions remain", files, f.index.slots.countValues())
		}
	})
}

type earlierRuntime struct{ sched.Runtime }

func (earlierRuntime) Now() time.Time { return time.Now().Add(-time.Hour) }

func TestFilesFromTheFutureAreRemoved(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.writeSessions("a", 1)
		f.Close()
		f.openCache(earlierRuntime{sched.NewSystemRuntime()})
		if f.isOnDisk("a") {
			f.t.Error("a file of unknown age remains")
		}
	})
}

func TestErasedUntilWaitsForSlowDisk(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.writeSessions("a", 20)
		expiry := f.options.Runtime.Elapsed() + testMaxAge
		f.disk.SetStalled(true)
		time.Sleep(2 * testMaxAge)
		if !f.isOnDisk("a") || f.GetErasedUntil() > expiry {
			f.t.Errorf("GetErasedUntil is %v, expected a stalled erasure before %v", f.GetErasedUntil(), expiry)
		}
		f.disk.SetStalled(false)
		synctest.Wait()
		if f.isOnDisk("a") || f.GetErasedUntil() <= expiry {
			f.t.Errorf("GetErasedUntil is %v, expected a finished erasure after %v", f.GetErasedUntil(), expiry)
		}
	})
}

func TestCacheShrinksToTheFreeSpace(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.options.MaxSize = 1 << 30 // The files stay small, as they are beside a large disk.
		f.writeSessions("a", 400)
		capacity := f.disk.GetUsedBytes() + 2*minFreeFileCount*f.fileSize
		f.disk.SetCapacity(capacity)
		time.Sleep(2 * maintenanceInterval)
		if used := f.disk.GetUsedBytes(); used > capacity/2 || !f.isReadable("a399") {
			f.t.Errorf("the cache has %d bytes, expected the newest ones and at most half of %d", used, capacity)
		}
	})
}

func TestFetchedCommitsAreBoundedAndCountAsContent(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.AddFetchedCommits("a", 1, newCommits("a", 1, 0, 20))
		f.AddFetchedCommits("b", 1, []format.Commit{{MessageCount: 1, Payload: make([]byte, maxFetchedSize)}})
		f.mutex.Lock()
		rangeCount := len(f.fetched.ranges)
		f.mutex.Unlock()
		if f.IsEmpty() || rangeCount != 1 {
			f.t.Errorf("IsEmpty is %t with %d queued ranges, expected false and 1", f.IsEmpty(), rangeCount)
		}
		time.Sleep(2 * fetchedWriteDelay)
		f.losePower()
		f.checkRead("a", 1, 0, 20, newCommits("a", 1, 0, 20))
		time.Sleep(testMaxAge)
		if !f.IsEmpty() || f.isOnDisk("a") {
			f.t.Errorf("fetched commits remain after %v", testMaxAge)
		}
	})
}

func TestExpiredCommitsAreNotWritten(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		writer := f.NewWriter(f.t.Context())
		writer.AddCommits("a", Rewrite{Version: 1}, newCommits("a", 1, 0, 2))
		time.Sleep(testMaxAge)
		if err := writer.Close(); !errors.Is(err, errExpired) || f.isOnDisk("a") {
			f.t.Errorf("Close returned %v, expected %v and no commit on the disk", err, errExpired)
		}
	})
}

func TestCommitsThatExpireWhileFileIsPreparedAreNotWritten(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.disk.SetStalled(true)
		time.AfterFunc(testMaxAge, func() { f.disk.SetStalled(false) })
		if err := f.writeMessages("a", Rewrite{Version: 1}, 0, 2); !errors.Is(err, errExpired) {
			f.t.Errorf("Close returned %v, expected %v", err, errExpired)
		}
	})
}

func TestBatchOfSeveralWritesIsReadableAndLeavesNoBytesInBuffer(t *testing.T) {
	runWithCache(t, func(f *fixture) {
		f.nextOptions.MaxSize = 256 << 20
		f.losePower()
		f.requireWrite("a", Rewrite{Version: 1}, 0, 5000)
		f.checkRead("a", 1, 0, 5000, newCommits("a", 1, 0, 5000))
		buffer := f.batchBuffers.Acquire()
		defer f.batchBuffers.Release(buffer)
		if bytes.Count(buffer.Data, []byte{0}) != len(buffer.Data) {
			f.t.Error("the pooled buffer has bytes other than 0")
		}
	})
}

func TestIndexReusesMemoryOfEvictedExtents(t *testing.T) {
	const sessionCount, keptCount, flushCount = 600, 50, 400
	index := newSessionIndex(defaultMaxIndexSize)
	getKey := func(session int) sessionKey { return sessionKey{byte(session), byte(session >> 8)} }
	var expected []extent
	for flush := range uint64(flushCount) {
		index.minPosition = (max(flush+1, keptCount) - keptCount) << offsetBitCount
		entry := directoryEntry{Rewrite: Rewrite{Version: 1}, firstIndex: flush, messageCount: 1, length: 100}
		for session := range sessionCount {
			entry.key = getKey(session)
			index.addEntry(entry, flush<<offsetBitCount)
		}
		expected = append(expected, extent{flush, flush + 1, flush << offsetBitCount, entry.length})
	}
	for session := range sessionCount {
		if actual := index.findExtents(getKey(session), 1); !slices.Equal(actual, expected[flushCount-keptCount:]) {
			t.Fatalf("session %d has the extents %v, expected the last %d", session, actual, keptCount)
		}
	}
	if size, limit := index.blocks.lastIndex*extentBlockSize, uint32(sessionCount*keptCount*30); size > limit {
		t.Errorf("the extents take %d bytes, expected at most %d", size, limit)
	}
}
