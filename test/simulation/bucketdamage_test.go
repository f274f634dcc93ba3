package simulation

import (
	"bytes"
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func runDamageScenarios(t *testing.T, configure func(*settings), script func(*scenario, objectDamage)) {
	damages := map[string]objectDamage{
		"bit flip": flipObjectBit, "truncation": truncateObject, "deletion": deleteObject,
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) { runScenario(t, configure, func(s *scenario) { script(s, damage) }) })
	}
}

func (s *scenario) findObjectKey(suffix string) string {
	keys := s.listKeys(format.ObjectPrefix)
	return keys[slices.IndexFunc(keys, func(key string) bool { return strings.HasSuffix(key, suffix) })]
}

// damageLastSession damages the session "c/2", which is the last one in an object with all sessions.
// No node has a copy of the object.
func (s *scenario) damageLastSession(damage objectDamage) (key string, original []byte) {
	s.commitToAllSessions()
	s.requireFlush()
	key = s.findObjectKey(".data")
	s.commitToAllSessions()
	s.requireFlush()
	s.sleep(time.Second)
	s.loseAllPower()
	return key, s.damageObject(key, damage, 0.999)
}

func (s *scenario) waitForProblemText(code, text string) {
	s.waitUntil("the problem "+code, func() error {
		m := drawElement(s.random, s.machines...)
		status, err := callMachine(s.simulatedCluster, m,
			time.Second, func(ctx context.Context) (*pb.ClusterStatus, error) {
				return m.node.Agent().GetStatus(ctx)
			})
		isExpected := func(problem *pb.Problem) bool {
			return problem.Code == code && strings.Contains(problem.Message, text)
		}
		if err == nil && !slices.ContainsFunc(status.Problems, isExpected) {
			return fmt.Errorf("the problems are %v", status.Problems)
		}
		return err
	})
}

func (s *scenario) waitForContent(key string, expected []byte) {
	s.waitUntil("the repair of "+key, func() error {
		stored, err := s.store.content.Get(context.Background(), key, 0, objstore.WholeObject)
		if err == nil && !bytes.Equal(stored, expected) {
			return fmt.Errorf("its %d bytes differ from the original", len(stored))
		}
		return err
	})
}

func TestDamagedObjectIsReportedAndStopsNoErasure(t *testing.T) {
	configure := func(s *settings) { s.EraseDeadline = 20 * time.Second }
	runDamageScenarios(t, configure, func(s *scenario, damage objectDamage) {
		key, original := s.damageLastSession(damage)
		s.waitForProblemText("data_damaged", `"c/2"`)
		s.deleteSession(0)
		s.sleep(s.settings.EraseDeadline)
		liveMarkers := map[marker]bool{}
		for _, submitted := range s.attempts {
			for _, value := range submitted.markers {
				liveMarkers[value] = submitted.request.getSessionID() != s.sessions[0].id
			}
		}
		s.checkErasure(liveMarkers)
		s.loseAllPower()
		s.waitForProblemText("data_damaged", key)
		_, err := s.readSession(&pb.ReadRequest{SessionId: "c/2"}, 100)
		if err == nil || !strings.Contains(err.Error(), "data_loss") {
			s.fail("a read of the damaged session returned the error %w", err)
		}
		s.restoreObject(key, original)
	})
}

func TestScrubFindsDamageWithDefaultSettings(t *testing.T) {
	runDamageScenarios(t, nil, func(s *scenario, damage objectDamage) {
		key, original := s.damageLastSession(damage)
		s.waitForProblemText("data_damaged", `"c/2"`)
		s.restoreObject(key, original)
	})
}

func TestKnownDamageStaysInStatusThroughRestarts(t *testing.T) {
	runDamageScenarios(t, nil, func(s *scenario, damage objectDamage) {
		key, original := s.damageLastSession(damage)
		s.waitForProblemText("data_damaged", `"c/2"`)
		s.sleep(5 * time.Second) // A merge records the object in the manifest.
		s.loseAllPower()
		for end := s.scheduler.Elapsed() + 20*time.Second; s.scheduler.Elapsed() < end; s.sleep(pollInterval) {
			m := drawElement(s.random, s.machines...)
			status, _ := callMachine(s.simulatedCluster, m,
				time.Second, func(ctx context.Context) (*pb.ClusterStatus, error) {
					return m.node.Agent().GetStatus(ctx)
				})
			if status.GetIsHealthy() {
				s.fail("%s reports no problem, although %s is still damaged", m.address, key)
			}
		}
		s.waitForProblemText("data_damaged", `"c/2"`)
		s.restoreObject(key, original)
	})
}

func TestRebuildTakesDamagedIndexFileFromOtherReplicas(t *testing.T) {
	runDamageScenarios(t, nil, func(s *scenario, damage objectDamage) {
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(time.Second)
		key := s.findObjectKey(".index0")
		original := s.damageObject(key, damage, 0.5)
		s.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.isPut(key)} }
		for _, m := range s.machines {
			m.replaceDisk(s.newDisk())
			s.waitUntil("the rebuild of "+m.address, s.checkReplication)
		}
		s.readAllSessions()
		s.waitForProblemText("scrub_failing", key)
		s.store.intercept = nil
		s.waitForContent(key, original)
	})
}

func TestStatusReportsFailingDeletesAndCompactions(t *testing.T) {
	for code, method := range map[string]string{"collection_failing": "delete", "compaction_failing": "get"} {
		t.Run(code, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.store.intercept = func(call storeCall) storeOutcome {
					isSelected := method == "delete" || strings.HasSuffix(call.key, ".data")
					return storeOutcome{isFailure: call.method == method && isSelected}
				}
				for range 4 {
					s.commitToAllSessions()
					s.requireFlush()
				}
				s.waitForProblemText(code, errStoreFault.Error())
				s.store.intercept = nil
			})
		})
	}
}

func TestReadThatRacesWithTwoCollectionsIsNoDataLoss(t *testing.T) {
	configure := func(s *settings) { s.EraseDeadline, s.DiskCacheSize, s.MemoryCacheSize = 5*time.Second, 0, 16<<10 }
	runScenario(t, configure, func(s *scenario) {
		// The object of a deleted session is collected within the erase deadline, and so before its GET takes effect.
		getDelay := s.settings.EraseDeadline
		// Only a session that exceeds the cache is fetched again after its compaction.
		// That compaction encrypts the object, which the second delete replaces only if it leaves it sparse.
		for index, messageCount := range []int{1000, 0, 4000} {
			request := s.newAppend(s.sessions[index].id)
			for range messageCount {
				request.commit.Messages = append(request.commit.Messages, s.drawMessages(1)...)
			}
			s.requireWrite(request)
		}
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(100 * time.Millisecond)
		var delayedKeys []string
		s.store.intercept = func(call storeCall) (outcome storeOutcome) {
			if call.method != "get" || !bytes.Contains(debug.Stack(), []byte("internal/storage/cache.")) {
				return outcome
			}
			if len(delayedKeys) < 2 && !slices.Contains(delayedKeys, call.key) {
				delayedKeys = append(delayedKeys, call.key)
				s.main.Go(func() { s.deleteSession(len(delayedKeys)) })
			}
			if slices.Contains(delayedKeys, call.key) {
				outcome = storeOutcome{effectDelay: getDelay, responseDelay: getDelay}
			}
			return outcome
		}
		reader := s.newClient()
		reader.timeout = 4 * getDelay
		// A probe is one read of the backend, which has to lose both races.
		if err := reader.repeatCall(10, func() error {
			reader.pinnedMachine = s.drawLeader(s.sessions[0].id)
			_, err := reader.readSession(&pb.ReadRequest{SessionId: s.sessions[0].id}, 1)
			return err
		}); err != nil {
			s.fail("the read failed after it had fetched %q: %w", delayedKeys, err)
		}
		s.store.intercept = nil
	})
}
