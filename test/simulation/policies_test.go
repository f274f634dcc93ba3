package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestPoliciesUnderRandomFaults(t *testing.T) { runSeeds(t, (*seedCount+5)/6, RunPolicySeed) }

// useShortFlushInterval shortens the wait of a retention scan, whose record of the time joins a pending flush.
func useShortFlushInterval(s *settings) { s.oldBinaryProbability, s.FlushInterval = 0, 2*time.Second }

func (s *scenario) requireRefusal(request writeRequest, code pb.ErrorCode) {
	if _, err := s.writeSession(request, workloadAttemptLimit); !isErrorCode(err, code) {
		s.fail("%v returned the error %v, expected %s", request.getOperation(), err, code.Name())
	}
}

func (s *scenario) newDelete(sessionID string) writeRequest {
	return writeRequest{delete: &pb.DeleteRequest{SessionId: sessionID, CommitId: s.generateCommitID()}}
}

func (s *scenario) requireExistence(sessionIDs ...string) {
	for _, sessionID := range sessionIDs {
		_, err := s.statSession(sessionID, workloadAttemptLimit)
		s.requireSuccess(err)
	}
}

func TestHoldRefusesEveryRemovalBelowItsPrefix(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		const sessionID = "held/nested/1"
		created, trimmed := s.newAppend(sessionID), s.newAppend(sessionID)
		created.commit.Metadata, trimmed.commit.TrimBefore = []byte(`"first"`), new(uint64(1))
		s.requireWrite(created)
		s.requireWrite(trimmed)
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "held/", Hold: new(true)})
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "held/nested/", Hold: new(false), MaxBytes: new(uint64(1 << 30))})
		s.requireWrite(trimmed) // A retry has its first result.
		s.requireRefusal(s.newDelete(sessionID), pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
		for _, commit := range []*pb.CommitRequest{
			{TruncateFrom: new(uint64(3))}, {TrimBefore: new(uint64(2))},
			{Metadata: []byte(`"second"`)}, {Metadata: []byte{}},
			{TruncateFrom: new(uint64), Messages: s.newLargeAppend(sessionID).commit.Messages},
		} {
			commit.SessionId, commit.CommitId = sessionID, s.generateCommitID()
			s.requireRefusal(writeRequest{commit: commit}, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
		}
		for _, prefix := range []string{"h", "held/nested/"} {
			_, err := s.getRouter().DeletePrefix(context.Background(), &pb.DeletePrefixRequest{Prefix: prefix})
			if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED) {
				s.fail("the delete of prefix %q returned the error %v, expected permission_denied", prefix, err)
			}
		}
		unchanged := s.newAppend(sessionID)
		unchanged.commit.TrimBefore, unchanged.commit.Metadata = trimmed.commit.TrimBefore, created.commit.Metadata
		s.requireWrite(unchanged)
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "held/", Hold: new(false), ReadOnly: new(true)})
		s.requireWrite(unchanged)
		s.requireWrite(s.newDelete(sessionID))
		s.requireRefusal(s.newAppend(sessionID), pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	})
}

func TestSetPolicyWaitsForProposedWrites(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		g, sessionID := s.selectGroup(0), s.sessions[0].id
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool { return !hasType(message, raftpb.MsgApp) }
		g.newClient().submitWrites(g.a, time.Millisecond, g.newDelete(sessionID))
		g.sleep(replicationDelay)
		g.scheduler.AfterFunc(1500*time.Millisecond, func() { g.filter = nil })
		g.timeout = 10 * time.Second
		g.requirePolicy(&pb.SetPolicyRequest{Prefix: sessionID, Hold: new(true)})
		_, errorAtReturn := g.statSession(sessionID, workloadAttemptLimit)
		g.sleep(3 * time.Second)
		if _, err := g.statSession(sessionID, workloadAttemptLimit); errorAtReturn == nil && err != nil {
			g.fail("the session existed when its hold was set, and then its stat returned %v", err)
		}
		g.requirePolicy(&pb.SetPolicyRequest{Prefix: sessionID, Hold: new(false)})
	})
}

func TestLargeCommitIsCheckedAgainAfterItsFragments(t *testing.T) {
	configure := func(s *settings) { s.oldBinaryProbability, s.FragmentSize = 0, 256 }
	runScenario(t, configure, func(s *scenario) {
		s.waitForInitialSplits()
		g, request := s.selectGroup(0), s.newAppend(s.sessions[0].id)
		request.commit.Messages = s.drawMessages(4000)
		for _, m := range g.machines {
			defer m.delaySyncs(30 * time.Millisecond)()
		}
		g.newClient().submitWrites(g.a, time.Millisecond, request)
		g.sleep(replicationDelay)
		g.timeout = 10 * time.Second
		g.requirePolicy(&pb.SetPolicyRequest{Prefix: request.getSessionID(), ReadOnly: new(true)})
		atReturn := g.requireFirstSessionStat()
		g.sleep(30 * time.Second)
		if later := g.requireFirstSessionStat(); later.Version != atReturn.Version {
			g.fail("a read-only session has changed from {%v} to {%v}", atReturn, later)
		}
		g.requirePolicy(&pb.SetPolicyRequest{Prefix: request.getSessionID(), ReadOnly: new(false)})
	})
}

func TestRemovedRetentionDeletesNothingMore(t *testing.T) {
	runScenario(t, useShortFlushInterval, func(s *scenario) {
		s.waitForInitialSplits()
		operationCount := len(s.operations)
		countSessions := func() uint64 {
			usage, err := s.getRouter().GetUsage(context.Background(), &pb.GetUsageRequest{Prefix: "t/"})
			s.requireSuccess(err)
			return usage.GetSessionCount()
		}
		for round := range 6 {
			s.requirePolicy(&pb.SetPolicyRequest{Prefix: "t/", RetentionMs: new(uint64(1000))})
			for index := range 10 + round {
				s.requireWrite(s.newAppend(fmt.Sprint("t/", index)))
				s.requireSuccess(s.flushSessions("", 3))
				// Background work notices only one change per interval.
				s.requirePolicy(&pb.SetPolicyRequest{Prefix: "other/", MaxBytes: new(uint64(index + 1))})
			}
			s.requirePolicy(&pb.SetPolicyRequest{Prefix: "t/", RetentionMs: new(uint64)})
			expectedCount := countSessions()
			if s.sleep(3 * time.Second); countSessions() != expectedCount {
				s.fail("%d of %d sessions remain after the retention was removed", countSessions(), expectedCount)
			}
		}
		_, err := s.getRouter().DeletePrefix(context.Background(), &pb.DeletePrefixRequest{Prefix: "t/"})
		s.requireSuccess(err)
		s.operations = s.operations[:operationCount] // The history knows no retention.
	})
}

func TestHeldSessionsExpireOnlyAfterTheRelease(t *testing.T) {
	runScenario(t, useShortFlushInterval, func(s *scenario) {
		s.waitForInitialSplits()
		operationCount := len(s.operations)
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "held/", Hold: new(true)})
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "held/policy/", RetentionMs: new(uint64(2000))})
		for _, prefix := range []string{"held/", "other/"} {
			for index := range 8 {
				s.createExpiringSession(fmt.Sprint(prefix, "ttl/", index), 2*time.Second)
			}
			s.requireWrite(s.newAppend(prefix + "policy/1"))
			s.requireWrite(s.newAppend(prefix + "cluster"))
		}
		s.requireSuccess(s.flushSessions("", 3))
		s.createExpiringSession("held/unflushed", 2*time.Second)
		s.requireExpiration("other/ttl/7", s.scheduler.Elapsed()+5*time.Second)
		s.requireSuccess(s.changeSettings(s.a,
			func(values *clustersettings.Values) { values.Retention = 20 * time.Second }))
		s.requireExpiration("other/cluster", s.scheduler.Elapsed()+time.Minute)
		s.restartAllProcesses(time.Second)
		s.sleep(time.Minute)
		s.requireExistence("held/ttl/0", "held/unflushed", "held/policy/1", "held/cluster")
		s.requireSuccess(s.changeSettings(s.a, func(values *clustersettings.Values) { values.Retention = 0 }))
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "held/", Hold: new(false)})
		for _, sessionID := range []string{"held/ttl/0", "held/ttl/7", "held/unflushed", "held/policy/1"} {
			s.requireExpiration(sessionID, s.scheduler.Elapsed()+5*time.Second)
		}
		s.requireExistence("held/cluster")
		s.requireWrite(s.newDelete("held/cluster"))
		s.operations = s.operations[:operationCount] // The history knows no retention.
	})
}

func TestShortestRetentionOfNestedPrefixesApplies(t *testing.T) {
	runScenario(t, useShortFlushInterval, func(s *scenario) {
		s.waitForInitialSplits()
		operationCount := len(s.operations)
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "t/", RetentionMs: new(uint64(30_000))})
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "t/short/", RetentionMs: new(uint64(5000))})
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "t/long/", RetentionMs: new(uint64(3_600_000))})
		for _, sessionID := range []string{"t/1", "t/short/1", "t/long/1", "t", "u/1"} {
			s.requireWrite(s.newAppend(sessionID))
		}
		startTime := s.scheduler.Elapsed()
		s.requireSuccess(s.flushSessions("", 3))
		s.sleep(startTime + 4*time.Second - s.scheduler.Elapsed())
		s.requireExistence("t/short/1")
		s.requireExpiration("t/short/1", startTime+10*time.Second)
		s.sleep(startTime + 28*time.Second - s.scheduler.Elapsed())
		s.requireExistence("t/1", "t/long/1")
		s.requireExpiration("t/1", startTime+45*time.Second)
		s.requireExpiration("t/long/1", startTime+45*time.Second)
		s.requireExistence("t", "u/1")
		s.requireWrite(s.newDelete("t"))
		s.requireWrite(s.newDelete("u/1"))
		s.operations = s.operations[:operationCount] // The history knows no retention.
	})
}

// commitForQuota returns the size of the messages that were accepted.
func (s *scenario) commitForQuota(sessionID string, size int) int {
	request := s.newAppend(sessionID)
	request.commit.Messages = [][]byte{append(s.drawMessages(1)[0], make([]byte, size)...)[:size]}
	_, err := s.writeSession(request, workloadAttemptLimit)
	if isErrorCode(err, pb.ErrorCode_ERROR_CODE_QUOTA_EXCEEDED) {
		return 0
	}
	s.requireSuccess(err)
	return size
}

func TestSizeQuotaHoldsThroughTrimsAndFailovers(t *testing.T) {
	const maxBytes, size = 100_000, 1000
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "quota/", MaxBytes: new(uint64(maxBytes))})
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "quota/1", MaxBytes: new(uint64(10 * maxBytes))})
		storedSize := 0
		for index := range 200 {
			sessionID := fmt.Sprint("quota/", index%8)
			storedSize += s.commitForQuota(sessionID, size)
			if index/8 == 6 { // The sizes in the heads then omit the remaining messages.
				trim := s.newAppend(sessionID)
				trim.commit.Messages, trim.commit.TrimBefore = nil, new(uint64(1))
				s.requireWrite(trim)
				storedSize -= size
			}
			s.sleep(100 * time.Millisecond)
		}
		usage, err := s.getRouter().GetUsage(context.Background(), &pb.GetUsageRequest{Prefix: "quota/"})
		if storedSize < maxBytes || storedSize > maxBytes+25*size || usage.GetSizeBytes() != uint64(storedSize) {
			s.fail("%d bytes are stored and the usage is {%v}, %v; expected about %d", storedSize, usage, err, maxBytes)
		}
		for _, m := range s.machines {
			restart := m.holdDown(false)
			for index := range 8 {
				if s.commitForQuota(fmt.Sprint("quota/", index), size) != 0 {
					s.fail("a full prefix has accepted a commit while %s is down", m.address)
				}
			}
			restart()
			s.waitUntil("the repair of all groups", s.checkReplication)
			s.sleep(3 * time.Second)
		}
		summary := s.newAppend("quota/0")
		summary.commit.Messages, summary.commit.TruncateFrom = nil, new(uint64)
		s.requireWrite(summary)
		s.requireWrite(s.newDelete("quota/1"))
		s.requireWrite(s.newDelete("quota/2"))
		s.sleep(3 * time.Second)
		for index := range 8 {
			if s.commitForQuota(fmt.Sprint("quota/", index), size) == 0 {
				s.fail("a prefix is still full after its removals")
			}
		}
	})
}

func TestSizeQuotaLimitsIDsMetadataAndEmptyMessages(t *testing.T) {
	const maxBytes, size = 10_000, 1000
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		padding := strings.Repeat("x", size)
		for _, prefix := range []string{"ids/", "metadata/", "messages/"} {
			s.requirePolicy(&pb.SetPolicyRequest{Prefix: prefix, MaxBytes: new(uint64(maxBytes))})
			commitCount, cluster := 0, router.New(router.Options{
				Runtime: s.main, Transport: socketTransport{sim: s.simulatedCluster}, Endpoints: s.getEndpoints(),
			})
			for err := error(nil); !isErrorCode(err, pb.ErrorCode_ERROR_CODE_QUOTA_EXCEEDED); commitCount++ {
				if commitCount > 2*maxBytes/size || err != nil {
					s.fail("prefix %q has had %d commits of %d bytes: %v", prefix, commitCount, size, err)
				}
				request := &pb.CommitRequest{SessionId: fmt.Sprint(prefix, commitCount)}
				switch prefix {
				case "ids/":
					request.SessionId += padding
				case "metadata/":
					request.Metadata = []byte(`"` + padding + `"`)
				default:
					request.SessionId, request.Messages = prefix, make([][]byte, size)
				}
				_, err = cluster.Commit(context.Background(), request)
				s.sleep(500 * time.Millisecond)
			}
			s.requireFlush()
			usage, err := cluster.GetUsage(context.Background(), &pb.GetUsageRequest{Prefix: prefix})
			if usage.GetOverheadBytes() < maxBytes || usage.SizeBytes != 0 {
				s.fail("the usage of the full prefix %q is {%v}, %v", prefix, usage, err)
			}
			_, err = cluster.DeletePrefix(context.Background(), &pb.DeletePrefixRequest{Prefix: prefix})
			s.requireSuccess(err)
			cluster.Close()
		}
	})
}

func TestRateQuotaHoldsAcrossNodesAndFailover(t *testing.T) {
	const maxRate, duration = 10, 30 * time.Second
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "quota/", MaxCommitsPerS: new(uint64(maxRate))})
		s.scheduler.AfterFunc(duration/2, func() {
			_, coordinator := s.findSessionGroup("quota/0")
			s.scheduler.AfterFunc(5*time.Second, coordinator.holdDown(false))
		})
		var results []*sched.Future[*pb.Response]
		for end := s.scheduler.Elapsed() + duration; s.scheduler.Elapsed() < end; s.sleep(time.Second / maxRate / 5) {
			results = append(results, s.startRoutedWrite(s.newAppend(fmt.Sprint("quota/", len(results)%50))))
		}
		acceptedCount := 0
		for _, result := range results {
			_, err := result.Wait(context.Background(), sched.NoTimeout)
			if details, _ := errors.AsType[*pb.Error](err); err == nil {
				acceptedCount++
			} else if details.GetCode() == pb.ErrorCode_ERROR_CODE_QUOTA_EXCEEDED && details.RetryAfterMs == 0 {
				s.fail("%v has no retry_after_ms", err)
			}
		}
		if rate := float64(acceptedCount) / duration.Seconds(); rate < 0.8*maxRate || rate > 1.3*maxRate {
			s.fail("%.1f commits per second were accepted, expected about %d", rate, maxRate)
		}
		for index := range 50 {
			_, err := s.writeSession(s.newDelete(fmt.Sprint("quota/", index)), workloadAttemptLimit)
			s.requireSuccess(err)
		}
	})
}

func TestReplacedLeaderRefusesNothingByItsOldQuota(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		g, sessionID := s.selectGroup(0), s.sessions[0].id
		g.requirePolicy(&pb.SetPolicyRequest{Prefix: sessionID, MaxBytes: new(uint64(1))})
		for g.commitForQuota(sessionID, 100) != 0 {
			g.sleep(time.Second)
		}
		g.isLinkDown = func(from, to *machine) bool { return from == g.a || to == g.a }
		probe := g.newClient()
		probe.pinnedMachine = g.a
		_, err := probe.writeSession(g.newAppend(sessionID), 1)
		if isErrorCode(err, pb.ErrorCode_ERROR_CODE_QUOTA_EXCEEDED) {
			g.fail("a leader without a quorum has answered %v, although another may have applied the commit", err)
		}
		g.isLinkDown = nil
		g.requirePolicy(&pb.SetPolicyRequest{Prefix: sessionID, MaxBytes: new(uint64)})
	})
}

func TestNodeWithOldPoliciesDeletesNothingBesideAHold(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		for _, sessionID := range []string{"acme/a", "acme/case/1", "acme/z"} {
			s.requireWrite(s.newAppend(sessionID))
		}
		reconnect := s.isolateMachine(s.c)
		s.sleep(3 * time.Second)
		s.timeout = 10 * time.Second
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: "acme/case/", Hold: new(true)})
		reconnect()
		s.entryMachine = s.c
		_, err := executeQuery(s.client, &pb.DeletePrefixRequest{Prefix: "acme/"}, s.timeout,
			(*router.Router).DeletePrefix, nil)
		if s.entryMachine = nil; !isErrorCode(err, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED) {
			s.fail("the prefix delete returned the error %v, expected permission_denied", err)
		}
		s.requireExistence("acme/a", "acme/z")
	})
}
