package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func useTokens(s *settings) { s.usesTokens, s.oldBinaryProbability = true, 0 }

func (s *scenario) requireToken() (issued *issuedToken) {
	s.waitUntil("the issue of a token", func() (err error) {
		issued, err = s.issueToken()
		return err
	})
	return issued
}

func (s *scenario) requireRevocation(revoked *issuedToken, entry *machine) {
	s.entryMachine, s.timeout = entry, 10*time.Second
	s.waitUntil("the revocation", func() error { return s.revokeToken(revoked) })
	s.entryMachine, s.timeout = nil, time.Second
}

// assignTokenRoles makes a the leader of the partition, and b that of the controller.
func (s *scenario) assignTokenRoles() {
	s.waitUntil("separate leaders", func() error {
		s.assignRoles()
		if !s.a.getReplica(controller.GroupID).IsLeading() {
			if s.c.getReplica(controller.GroupID).IsLeading() {
				s.b, s.c = s.c, s.b
			}
			return nil
		}
		// The partition returns to its home, and the controller stays where it was elected.
		release := s.a.holdDown(false)
		s.sleep(2 * time.Second)
		release()
		s.sleep(4 * time.Second)
		return fmt.Errorf("%s leads both groups", s.a.address)
	})
}

// withholdTable keeps target from receiving the table, while it still exchanges frames with its peers.
func (s *scenario) withholdTable(target *machine) (release func()) {
	s.network.dropsControlMessage = func(message *controllerpb.ControlMessage) bool {
		return message.FromAddress == target.address && message.GetTenantRequest() != nil ||
			message.ToNodeId == target.lastNodeID &&
				(message.GetTenantRequest() != nil || message.GetReportReply() != nil)
	}
	return func() { s.network.dropsControlMessage = nil }
}

// probeConcurrently returns once every kind of request has had several attempts.
func (s *scenario) probeConcurrently(probed *issuedToken, entry *machine) {
	probes := sched.NewGroup(s.main, 0)
	for range 16 {
		probes.Go(func() error { return s.probeToken(probed, entry) })
	}
	_ = probes.Wait() // probeToken checks every outcome.
}

func TestLeaderWithoutTheTableServesNoRevokedToken(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		revoked := s.requireToken()
		s.assignTokenRoles()
		release := s.withholdTable(s.a)
		s.requireRevocation(revoked, s.b)
		s.probeConcurrently(revoked, s.a)
		s.a.holdDown(true)()
		s.sleep(2 * time.Second)
		s.probeConcurrently(revoked, s.a)
		release()
	})
}

// The revocation must wait, because the leader can still commit with the third node, which the controller reaches.
func TestRevocationWaitsForALeaderThatOnlyItsFollowerReaches(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		revoked := s.requireToken()
		s.assignTokenRoles()
		release := s.withholdTable(s.a)
		unblock := s.blockLinks(func(from, to *machine) bool { return from == s.b && to == s.a })
		s.network.sendDelays[s.c.address] = 40 * time.Millisecond
		s.requireRevocation(revoked, s.b)
		if !s.a.node.Tenants().IsStale() && s.a.getReplica(0).IsLeading() {
			s.fail("the revocation has returned, but the leader has not learned of it")
		}
		clear(s.network.sendDelays)
		unblock()
		release()
	})
}

func TestPausedLeaderAppliesNoCommitOfARevokedToken(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		revoked := s.requireToken()
		s.a.process.Pause()
		s.requireRevocation(revoked, s.b)
		s.scheduler.AfterFunc(100*time.Millisecond, s.a.process.Resume)
		commit := &pb.CommitRequest{SessionId: tokenPrefix + "late"}
		err := s.executeWithToken(revoked.token, s.a, commit)
		s.sleep(time.Second)
		_, statError := s.getRouter().Stat(context.Background(), &pb.StatRequest{SessionId: commit.SessionId})
		if err == nil || !isErrorCode(statError, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
			s.fail("a commit with a revoked token has error %v, and the stat of its session %v", err, statError)
		}
	})
}

// startStaleGateway returns a node without replicas, which learns nothing about the table.
func (s *scenario) startStaleGateway() (gateway *machine, release func()) {
	gateway = s.addMachine()
	s.waitUntil("the table of the gateway", func() error {
		if gateway.node == nil || gateway.node.Tenants().GetTable().GetVersion() == 0 ||
			!gateway.node.Agent().HasMap() {
			return fmt.Errorf("%s has none", gateway.address)
		}
		return nil
	})
	if len(gateway.node.Host().Groups()) > 0 {
		s.fail("the gateway has a replica")
	}
	return gateway, s.withholdTable(gateway)
}

func TestGatewayThatMissedChangesGivesNoWrongAnswer(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		revoked := s.requireToken()
		gateway, release := s.startStaleGateway()
		s.requireRevocation(revoked, s.a)
		s.entryMachine = s.a
		issued := s.requireToken()
		s.entryMachine = nil
		if gateway.node.Tenants().IsStale() {
			s.fail("the gateway has learned of the changes")
		}
		s.probeConcurrently(revoked, gateway)
		s.probeConcurrently(issued, gateway)
		release()
	})
}

func TestRevokedAdminIssuesNoTokenThroughStaleNode(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		request := &pb.IssueTokenRequest{Name: "operator", Role: "admin", RetrySecret: s.generateSecret()}
		response, err := s.getRouter().IssueToken(context.Background(), request)
		if err != nil {
			s.fail("issue an admin token: %w", err)
			return
		}
		gateway, release := s.startStaleGateway()
		s.requireRevocation(&issuedToken{name: request.Name}, s.a)
		s.scheduler.AfterFunc(100*time.Millisecond, release)
		s.timeout = 5 * time.Second
		err = s.executeWithToken(response.Token, gateway, &pb.IssueTokenRequest{Name: "successor", Role: "admin"})
		if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED) {
			s.fail("the issue by a revoked admin has error %v", err)
		}
	})
}

func TestRevocationNeedsTheBucketAndIssueDoesNot(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		s.requireToken()
		s.store.outageCount++
		s.entryMachine, s.timeout = s.a, 3*time.Second
		issued, err := s.issueToken()
		if err != nil {
			s.fail("issue a token during an outage: %w", err)
			return
		}
		if err := s.revokeToken(issued); !isErrorCode(err, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN) {
			s.fail("a revocation during an outage has error %v", err)
		}
		issued.isRevoked = true // It is in effect all the same.
		s.probeConcurrently(issued, s.b)
		s.store.outageCount--
		s.requireRevocation(issued, s.a)
	})
}

func TestRecoveryFromStaleSurvivorRevivesNoToken(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		revoked := s.requireToken()
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(time.Second)
		release := s.c.holdDown(false)
		s.requireRevocation(revoked, s.a)
		s.isRecovering = true
		s.a.replaceDisk(s.newDisk())
		s.b.replaceDisk(s.newDisk())
		release()
		// The new controller leader cannot adopt the bucket's table before the partition serves again.
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.method == "get" && strings.Contains(call.key, bucket.TenantPrefix)}
		}
		s.waitUntil("the recovery", func() error {
			_, err := s.callRecover(s.c, &pb.RecoverRequest{LostNodes: []string{s.a.address, s.b.address}, Force: true})
			return err
		})
		s.probeConcurrently(revoked, s.c)
		s.store.intercept = nil
	})
}

func TestEarlierTablesLeaveTheBucketWithoutAnotherChange(t *testing.T) {
	const historyWindow = 2 * time.Minute
	runScenario(t, func(s *settings) {
		useTokens(s)
		s.HasHistoryWindow, s.HistoryWindow = true, historyWindow
	}, func(s *scenario) {
		requireObjectCount := func(minCount, maxCount int) {
			objects, err := bucket.ListTenantObjects(context.Background(), s.store.content)
			if count := len(slices.Compact(objects)); count < minCount || count > maxCount {
				s.fail("the bucket has the tables %v, %v; expected %d to %d", objects, err, minCount, maxCount)
			}
		}
		// The simulated store has no times of PUTs, so an upload keeps no history by itself.
		history := map[string]string{}
		for range 3 {
			s.requireToken()
			s.sleep(5 * time.Second)
			maps.Copy(history, s.readObjects(bucket.TenantPrefix))
		}
		for key, data := range history {
			s.requireSuccess(s.store.content.Put(context.Background(), key, []byte(data)))
		}
		s.sleep(historyWindow - 10*time.Second)
		requireObjectCount(3, 4)
		s.sleep(3 * timeouts.SettingsCheckInterval)
		requireObjectCount(1, 2)
		s.requireRevocation(s.tokens[0], s.a)
		_, err := bucket.ReadTenantTable(context.Background(), s.store.content)
		s.requireSuccess(err)
	})
}

func TestOldDisksAdoptTheTableOfTheBucket(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		revoked := s.requireToken()
		s.waitForInitialSplits()
		saved := s.takeUnrecordedSnapshots(s.machines...)
		s.requireRevocation(revoked, s.a)
		s.publishChanges()
		s.startFromSnapshots(saved, getRestartDelay)
		s.waitForProblemCode("log_behind_bucket")
		s.requireToken() // Its batch must not replace the revocation in the bucket.
		s.sleep(2 * time.Second)
		s.recoverFromBucket()
		s.removeAbandonedLogs()
		s.probeConcurrently(revoked, s.a)
	})
}

func TestNodeWithDamagedFileFetchesALargeTable(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		revoked, issues := s.requireToken(), sched.NewGroup(s.main, 0)
		for index := range 1500 {
			issues.Go(func() error {
				_, err := s.getRouter().IssueToken(context.Background(), &pb.IssueTokenRequest{
					Name: fmt.Sprint(index), Role: "read-only", RetrySecret: s.generateSecret(),
					Prefix: strings.Repeat("p", backend.MaxSessionIDSize),
				})
				return err
			})
		}
		if err := issues.Wait(); err != nil {
			s.fail("issue many tokens: %w", err)
		}
		s.requireRevocation(revoked, s.a)
		release := s.c.holdDown(false)
		if !s.c.flipBit(func(name string) bool { return strings.HasPrefix(name, "tenant-table-") }) {
			s.fail("%s has no table file", s.c.address)
		}
		release()
		s.waitUntil("equal tables", func() error {
			if s.c.node == nil ||
				s.c.node.Tenants().GetTable().GetSnapshot() != s.a.node.Tenants().GetTable().GetSnapshot() {
				return fmt.Errorf("that of %s differs", s.c.address)
			}
			return nil
		})
		s.sleep(3 * time.Second)
		objects, _ := bucket.ListTenantObjects(context.Background(), s.store.content)
		if count := len(slices.Compact(objects)); count > 2 {
			s.fail("the bucket has %d tenant objects, expected a snapshot and at most one batch", count)
		}
	})
}

// A node can authorize a write, learn of a revocation from the votes that elect it, and catch up before its proposal.
func TestNewLeaderRefusesWriteThatWasAuthorizedBeforeItLearnedOfAChange(t *testing.T) {
	runScenario(t, useTokens, func(s *scenario) {
		revoked := s.requireToken()
		write, _ := backend.PrepareDelete(&pb.DeleteRequest{SessionId: tokenPrefix + "missing"})
		write.HasToken, write.TenantVersion = true, s.a.node.Tenants().GetTable().GetVersion()
		s.requireRevocation(revoked, s.a)
		s.loseAllPower()
		s.assignRoles()
		s.commitToAllSessions()
		s.assignRoles()
		submitWrite := func(ctx context.Context) (*pb.Response, error) {
			results := backend.NewResultQueue(s.a.process)
			submission := backend.Submission{Writes: []backend.Write{write}, Sink: backend.Sink{Queue: results}}
			s.a.node.Backend().Submit(submission)
			return results.Take(ctx, sched.NoTimeout)[0].Response, nil
		}
		response, err := callMachine(s.simulatedCluster, s.a, time.Second, submitWrite)
		if response.GetError() != tenanttable.ErrStale {
			s.fail("the write has the response %v and error %v", response, err)
		}
	})
}
