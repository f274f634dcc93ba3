package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/backend/backendtest"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/node"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var outageDuration = flag.Duration("outage-duration", 4*time.Minute, "the virtual outage of TestLongOutage")

// The commit rate, the live sessions and all sizes in the settings are 1/outageScale of those at 30,000 commits/s.
// The times and the size of a commit are real, and so are therefore the numbers of memtables, tables and archives.
const (
	outageScale       = 1000
	outageCommitRate  = 30000 / outageScale
	outageLiveCount   = 60000 / outageScale
	outageDiskSize    = 500e9 / outageScale
	outageMessageSize = 700
	// A session ends after this many commits, on average.
	outageSessionLength = 900
)

// outageLoad commits outside the history, whose check would not scale, and verifies the sessions itself.
type outageLoad struct {
	*client
	// messageCounts holds the length of each session.
	messageCounts                []int
	sentCount, acknowledgedCount int
}

func getOutageMessage(sessionIndex, messageIndex int) []byte {
	var seed [32]byte
	binary.PutUvarint(seed[:], uint64(sessionIndex)<<32|uint64(messageIndex))
	message := make([]byte, outageMessageSize)
	_, _ = rand.NewChaCha8(seed).Read(message)
	return message
}

func (l *outageLoad) handleResponse(response *pb.Response) {
	l.acknowledgedCount++
	if response.Error != nil {
		l.fail("commit %d has failed: %w", l.acknowledgedCount, response.Error)
	}
}

func (l *outageLoad) runSecond() {
	groups := l.inspectGroups()
	for range outageCommitRate {
		index := l.sentCount/outageSessionLength + l.random.IntN(outageLiveCount)
		l.messageCounts = append(l.messageCounts, make([]int, max(0, index+1-len(l.messageCounts)))...)
		write, _ := backend.PrepareCommit(&pb.CommitRequest{
			SessionId: fmt.Sprint("load/", index), CommitId: l.generateCommitID(),
			Messages: [][]byte{getOutageMessage(index, l.messageCounts[index])},
		})
		findLeaderOfHash(groups, uint64(write.SessionHash)).node.Backend().Submit(
			backendtest.NewSubmission(l.main, l.handleResponse, write))
		l.messageCounts[index]++
		l.sentCount++
	}
	l.sleep(time.Second)
}

func (l *outageLoad) runFor(duration time.Duration) {
	for range duration / time.Second {
		l.runSecond()
	}
}

func (l *outageLoad) verifySessions() {
	for index, count := range l.messageCounts {
		sessionID := fmt.Sprint("load/", index)
		leader := findLeaderOfHash(l.inspectGroups(), uint64(keyspace.HashSessionID(sessionID)))
		for next := 0; next < count; {
			page, err := callMachine(l.simulatedCluster, leader,
				time.Minute, func(ctx context.Context) (*pb.ReadResponse, error) {
					request := &pb.ReadRequest{SessionId: sessionID, FromIndex: new(uint64(next))}
					return leader.node.Backend().Read(ctx, request)
				})
			if len(page.GetMessages()) == 0 {
				l.fail("%s has no message %d: %w", sessionID, next, err)
				return
			}
			for _, message := range page.Messages {
				if next >= count || !bytes.Equal(message, getOutageMessage(index, next)) {
					l.fail("message %d of %s is wrong", next, sessionID)
				}
				next++
			}
		}
	}
}

// getBufferHeapBytes returns the live objects that the log, the partitions and the backlog have allocated. It is
// exact with -memprofilerate 1.
func getBufferHeapBytes() (size int64) {
	for range 3 { // The profile lags by two collections.
		runtime.GC()
	}
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*count)
	count, _ = runtime.MemProfile(records, false)
	owners := regexp.MustCompile(`/(partition|raftlog/\w+|backlog|replication)\.`)
	for _, record := range records[:count] {
		frames := runtime.CallersFrames(record.Stack())
		frame, hasMore := frames.Next()
		for hasMore && (!strings.Contains(frame.Function, "qcommit/") || strings.Contains(frame.Function, "/gen/")) {
			frame, hasMore = frames.Next()
		}
		if owners.MatchString(frame.Function) {
			size += record.InUseBytes()
		}
	}
	return size
}

// checkResources requires that the WAL, which a restart reads, and the tables that a lookup visits stay bounded.
func (l *outageLoad) checkResources(t *testing.T) {
	m := l.machines[0]
	_, segmentBytes := m.getFileBytes(".segment")
	archiveCount, archiveBytes := m.getFileBytes(".archive")
	tableCount, tableBytes := m.getFileBytes("backlog/")
	t.Logf("%d commits; per node: WAL %d kB, %d archives with %d kB, %d tables with %d kB", l.sentCount,
		segmentBytes/1000, archiveCount, archiveBytes/1000, tableCount, tableBytes/1000)
	if runtime.MemProfileRate == 1 {
		t.Logf("heap of the buffer per node: %d kB", getBufferHeapBytes()/replicaCount/1000)
	}
	if segmentBytes > 4e9/outageScale || tableCount > 16*l.settings.partitionCount {
		l.fail("the WAL has %d bytes and the backlog %d tables, so one grows with the outage", segmentBytes, tableCount)
	}
}

func (l *outageLoad) restartAllNodes(t *testing.T) {
	startTime, tableCount := l.scheduler.Elapsed(), l.eventCounts["spill table"]
	for _, m := range l.machines {
		m.readLatency = 100 * time.Microsecond
		m.holdDown(true)()
	}
	l.resumeWithoutStore()
	l.waitUntil("the readiness of all nodes", l.checkReadiness)
	t.Logf("ready %v after a power loss of all nodes", (l.scheduler.Elapsed() - startTime).Round(time.Millisecond))
	l.sleep(30 * time.Second) // The leaderships move to their targets.
	if count := l.eventCounts["spill table"] - tableCount; count > 4*replicaCount*l.settings.partitionCount {
		l.fail("the nodes have written %d tables after the restart, so they have replayed their backlogs", count)
	}
}

func TestLongOutage(t *testing.T) {
	_, err := runScriptWithin(timeLimit+2**outageDuration, *firstSeed, getLogOutput(), func(sim *simulatedCluster) {
		s := &sim.settings
		s.Settings = node.GetDefaultSettings()
		s.nodeCount, s.partitionCount, s.oldBinaryProbability = replicaCount, 12, 0
		s.SegmentSize, s.syncLatency = 64<<20, time.Millisecond
		sim.network.latency, sim.store.latency = 500*time.Microsecond, 30*time.Millisecond
		for _, size := range []*int64{
			&s.BufferLimit, &s.ResidentLimit, &s.MemtableSize, &s.SegmentSize, &s.MemoryCacheSize, &s.DiskCacheSize,
		} {
			*size /= outageScale
		}
		sim.startCluster()
		for _, m := range sim.machines {
			m.disk.SetCapacity(outageDiskSize)
		}
		sim.sleep(20 * time.Second)
		load := &outageLoad{client: sim.newClient()}
		sim.store.outageCount++
		for range 4 {
			load.runFor(*outageDuration / 4)
			load.checkResources(t)
		}
		load.restartAllNodes(t)
		load.verifySessions()
		sim.store.outageCount--
		drainStart := sim.scheduler.Elapsed()
		for isDrained := false; !isDrained; load.runSecond() {
			status, err := sim.getStatus(sim.machines[0])
			isDrained = err == nil && status.Total.OldestUnflushedAgeMs < 20000
		}
		drainTime := sim.scheduler.Elapsed() - drainStart
		t.Logf("drained in %v", drainTime.Round(time.Second))
		if drainTime > *outageDuration/2 || load.acknowledgedCount != load.sentCount {
			sim.fail("the drain took %v, and %d of %d commits have a response",
				drainTime, load.acknowledgedCount, load.sentCount)
		}
		load.verifySessions()
		sim.result.Set(struct{}{}, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
}
