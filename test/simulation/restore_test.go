package simulation

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (sim *simulatedCluster) requireErrorText(err error, text string) {
	if err == nil || !strings.Contains(err.Error(), text) {
		sim.fail("the error is %v, expected one with %q", err, text)
	}
}

func (sim *simulatedCluster) requireSuccess(err error) {
	if err != nil {
		sim.fail("unexpected error: %w", err)
	}
}

func (sim *simulatedCluster) readMarker() bucket.ClusterMarker {
	marker, err := bucket.ReadClusterMarker(context.Background(), sim.store.content)
	sim.requireSuccess(err)
	return marker
}

// removeObjects deletes the keys that contain text, until putBack is called.
func (sim *simulatedCluster) removeObjects(text string) (putBack func()) {
	ctx, content, removed := context.Background(), sim.store.content, map[string][]byte{}
	sim.requireSuccess(objstore.ListAll(ctx, content, "", func(object objstore.ObjectInfo) (err error) {
		if !strings.Contains(object.Key, text) {
			return nil
		}
		removed[object.Key], err = content.Get(ctx, object.Key, 0, objstore.WholeObject)
		return errors.Join(err, content.Delete(ctx, []string{object.Key}))
	}))
	return func() {
		for key, data := range removed {
			sim.requireSuccess(content.Put(ctx, key, data))
		}
	}
}

// writeFlushedAndUnflushed leaves a delete and commits in the bucket, and others only in the logs.
func (s *scenario) writeFlushedAndUnflushed() {
	s.commitToAllSessions()
	s.deleteSession(1)
	s.requireFlush()
	s.requireWrite(s.newAppend(s.sessions[0].id))
	s.deleteSession(2)
}

func TestRestoreBesideRunningClusterIsRefusedOrFencesIt(t *testing.T) {
	for name, isolate := range map[string]func(*restoration){
		"connected":        func(*restoration) {},
		"only the network": func(r *restoration) { r.isOldStoreDown = true },
		"only the store":   func(r *restoration) { r.separateNetworks() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.writeFlushedAndUnflushed()
				marker, r := s.readMarker(), s.startRestoration()
				isolate(r)
				s.requireErrorText(r.attemptRestore(false), "running")
				s.commitToAllSessions()
				if s.readMarker() != marker {
					s.fail("a refused restore replaced the marker")
				}
				s.startWorkload()
				s.requireSuccess(r.attemptRestore(true))
				r.finishRestore()
			})
		})
	}
}

func TestRestoreIsRefusedWhileOldClusterIsSilent(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		r := s.startRestoration()
		r.separateNetworks()
		r.isOldStoreDown = true
		s.requireErrorText(r.attemptRestore(false), "may be running")
		s.commitToAllSessions()
		r.isOldStoreDown = false
	})
}

func TestRestoreFindsNodesThatJoinedLater(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		joined := s.addMachine()
		s.sleep(10 * time.Second)
		r := s.startRestoration()
		releaseJoined, release := joined.holdDown(true), r.holdOldMachinesDown(false)
		s.requireErrorText(r.attemptRestore(false), joined.address)
		releaseJoined()
		release()
	})
}

func TestOldClusterThatStartsDuringStoreOutageIsFenced(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.writeFlushedAndUnflushed()
		r := s.startRestoration()
		release := r.holdOldMachinesDown(false)
		s.requireSuccess(r.attemptRestore(false))
		s.store.outageCount++
		s.crashMachines(true, r.candidates...)
		s.sleep(10 * time.Second)
		// The first notices are later than an election.
		s.scheduler.AfterFunc(1200*time.Millisecond, r.separateNetworks())
		s.startWorkload()
		release()
		s.sleep(time.Second)
		if s.a.node != nil {
			s.fail("fencing: %s started its replicas before a notice could arrive", s.a.address)
		}
		s.requireNoService(10 * time.Second)
		r.waitUntilOldClusterIsFenced()
		s.store.outageCount--
		r.finishRestore()
	})
}

func TestFenceSurvivesPowerLossWithoutStoreOrSuccessor(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.writeFlushedAndUnflushed()
		r := s.startRestoration()
		s.requireSuccess(r.attemptRestore(true))
		r.separateNetworks()
		r.isOldStoreDown = true
		s.loseAllPower()
		s.requireNoService(10 * time.Second)
		r.finishRestore()
	})
}

// The PUT of the manifest takes effect after the restore has read the manifests.
func TestManifestAfterTheRestoreReleasesNoCommit(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.writeFlushedAndUnflushed()
		r := s.startRestoration()
		r.separateNetworks()
		isPublishing := false
		s.store.intercept = func(call storeCall) storeOutcome {
			if s.findMachine(call.address) == nil {
				return storeOutcome{}
			}
			if call.method == "put" && strings.HasPrefix(call.key, format.ManifestPrefix) {
				isPublishing = true
				return storeOutcome{effectDelay: 40 * time.Second, responseDelay: 41 * time.Second}
			}
			isOwnershipCall := call.key == "cluster.json" || strings.HasPrefix(call.key, "init/")
			return storeOutcome{isFailure: isPublishing && isOwnershipCall}
		}
		s.waitUntil("the PUT of a manifest", func() error {
			if err := s.flushSessions(s.sessions[0].id, 1); !isPublishing {
				return fmt.Errorf("the flush returned %w", err)
			}
			return nil
		})
		s.requireSuccess(r.attemptRestore(true))
		s.sleep(30 * time.Second)
		s.store.intercept = nil
		r.finishRestore()
	})
}

func TestRestoreInterruptedAtEveryStoreCall(t *testing.T) {
	const maxCallCount, groupCount = 160, 8
	for firstCall := 1; firstCall <= groupCount; firstCall++ {
		t.Run(fmt.Sprint(firstCall), func(t *testing.T) {
			// Three partitions do not split, so the calls keep their numbers.
			runScenario(t, func(s *settings) { s.partitionCount = replicaCount }, func(s *scenario) {
				for callNumber := firstCall; s.interruptAndContinue(callNumber); callNumber += groupCount {
					if callNumber > maxCallCount {
						s.fail("a restore makes more than %d store calls", callNumber)
					}
				}
			})
		})
	}
}

// interruptAndContinue restarts the old cluster after the interruption. That must serve if the marker
// is unchanged, and otherwise a repetition must complete the restore.
func (s *scenario) interruptAndContinue(callNumber int) (isInterrupted bool) {
	s.client = s.newClient()
	s.writeFlushedAndUnflushed()
	marker, r := s.readMarker(), s.startRestoration()
	release := r.holdOldMachinesDown(false)
	isInterrupted = r.interruptRestore(false, callNumber)
	s.recordExport()
	release()
	for s.store.pendingCounts["cluster.json"] > 0 {
		s.probeEveryNode()
	}
	if s.readMarker() == marker {
		s.writeFlushedAndUnflushed()
		for _, m := range r.spares {
			m.removePermanently()
		}
		r.spares = nil
		return isInterrupted
	}
	// A call of the interrupted attempt that takes effect during a repetition aborts that one.
	err := r.attemptRestore(false)
	if status.Code(err) == codes.Aborted {
		err = r.attemptRestore(false)
	}
	if err != nil {
		s.requireErrorText(err, "is already initialized, and")
	}
	r.finishRestore()
	return isInterrupted
}

func TestTwoRestoresAtOnceStartOneCluster(t *testing.T) {
	for _, stalledKey := range []string{"init/takeover", "init/claim-", "cluster.json", "init/plan-", "manifests/"} {
		t.Run(stalledKey, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.writeFlushedAndUnflushed()
				r := s.startRestoration()
				release, first := r.holdOldMachinesDown(false), r.candidates
				r.replaceCandidates()
				isStalled := false
				s.store.intercept = func(call storeCall) storeOutcome {
					if isStalled || call.method != "put" || !strings.HasPrefix(call.key, stalledKey) {
						return storeOutcome{}
					}
					isStalled = true
					s.startWorkloadTask(func() { s.requireSuccess(r.attemptRestore(false)) })
					return storeOutcome{effectDelay: 20 * time.Second, responseDelay: 20*time.Second + time.Millisecond}
				}
				if s.callInitialize(first, &pb.InitializeRequest{Restore: true}) == nil {
					s.fail("fencing: the stalled restore succeeded after the other one")
				}
				r.checkSingleSpareCluster()
				release()
				r.finishRestore()
			})
		})
	}
}

// Release 73c4f65 published the manifests of a restore first.
func TestAbandonedManifestsOfReleaseAreIgnored(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		s.writeFlushedAndUnflushed()
		ctx := context.Background()
		published, err := bucket.LoadManifests(ctx, s.store.content, keyspace.AllHashes)
		s.requireSuccess(err)
		abandoned, err := bucket.BuildRestoredManifests(published, 2, 0)
		s.requireSuccess(err)
		for _, manifest := range abandoned {
			s.requireSuccess(bucket.PublishManifest(ctx, s.store.content, manifest))
		}
		s.deleteSession(3)
		s.writeFlushedAndUnflushed()
		s.recordExport()
		r := s.startRestoration()
		s.requireSuccess(r.attemptRestore(true))
		r.finishRestore()
	})
}

func TestRestoreRefusesMissingObjects(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.writeFlushedAndUnflushed()
		marker, r := s.readMarker(), s.startRestoration()
		release := r.holdOldMachinesDown(false)
		for _, suffix := range []string{".data", ".index0"} {
			putBack := s.removeObjects(suffix)
			s.requireErrorText(r.attemptRestore(true), suffix)
			putBack()
		}
		if s.readMarker() != marker {
			s.fail("a refused restore replaced the marker")
		}
		release()
	})
}

func TestInitOnEmptiedBucketIsRefusedOrFencesOldCluster(t *testing.T) {
	runScenario(t, func(s *settings) { s.partitionCount = replicaCount }, func(s *scenario) {
		s.commitToAllSessions()
		r := s.startRestoration()
		r.separateNetworks()
		s.removeObjects("")
		s.requireErrorText(s.callInitialize(r.candidates, &pb.InitializeRequest{}), "answered through the store")
		s.requireErrorText(s.checkStatus(), "wrong_store")
		s.commitToAllSessions()
		s.requireSuccess(s.callInitialize(r.candidates, &pb.InitializeRequest{Force: true}))
		s.requireNoService(5 * time.Second)
		r.finishRestore()
	})
}

func TestDeletedMarkerIsRewritten(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.writeFlushedAndUnflushed()
		marker := s.readMarker()
		for _, change := range []func(){
			func() {},
			s.loseAllPower,
			func() { s.requireSuccess(s.store.content.Put(context.Background(), "cluster.json", []byte("{"))) },
			func() { // The bucket of release 73c4f65 has no claim.
				s.removeObjects("init/claim-")
				s.loseAllPower()
			},
		} {
			s.removeObjects("cluster.json")
			change()
			s.sleep(5 * time.Second)
			s.commitToAllSessions()
			if s.readMarker() != marker {
				s.fail("the marker is %v, expected %v", s.readMarker(), marker)
			}
		}
	})
}

func TestDeletedMarkerDoesNotReviveReplacedCluster(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.writeFlushedAndUnflushed()
		r := s.startRestoration()
		release := r.holdOldMachinesDown(false)
		s.removeObjects("cluster.json")
		s.requireSuccess(r.attemptRestore(false))
		for _, m := range r.candidates {
			s.scheduler.AfterFunc(5*time.Second, m.holdDown(false))
		}
		s.removeObjects("cluster.json")
		release()
		s.requireNoService(5 * time.Second)
		r.finishRestore()
	})
}

func TestIdleClusterOnlyPollsTheStore(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.sleep(2 * time.Minute)
		requestReadCounts, otherCallCount := map[string]int{}, 0
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.method == "put" || call.method == "delete" {
				s.fail("an idle cluster made the call %v", call)
			} else if call.key == "init/takeover" {
				requestReadCounts[call.address]++
			} else if call.key == "cluster.json" || strings.HasPrefix(call.key, "init/") {
				otherCallCount++
			}
			return storeOutcome{}
		}
		s.sleep(time.Minute)
		for _, m := range s.machines {
			if count := requestReadCounts[m.address]; count == 0 || count > 30 {
				s.fail("%s read the takeover request %d times in a minute, expected 1 to 30", m.address, count)
			}
		}
		// Only the controller leader reads the marker, and once its claim.
		if otherCallCount == 0 || otherCallCount > 31 {
			s.fail("an idle cluster made %d other calls for its ownership in a minute, expected 1 to 31",
				otherCallCount)
		}
		s.store.intercept = nil
	})
}

func TestExtractionUsesNewestReplica(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.writeFlushedAndUnflushed()
		release := s.b.holdDown(false)
		s.splitPartition(s.a)
		s.writeFlushedAndUnflushed()
		r := s.startRestoration()
		r.omittedMachine = s.a
		s.requireSuccess(r.attemptRestore(true))
		release()
		r.finishRestore()
	})
}

func TestRestoreOfCopyStopsNoNodeOfOriginal(t *testing.T) {
	for name, test := range map[string]struct {
		hideOriginal func(*restoration) (reveal func())
		refusal      string
	}{
		"running":  {func(*restoration) func() { return func() {} }, "cannot read their store"},
		"isolated": {(*restoration).separateNetworks, "neither answer nor refuse"},
		"stopped":  {func(r *restoration) func() { return r.holdOldMachinesDown(false) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.writeFlushedAndUnflushed()
				copied := *s.store
				copied.content, copied.pendingCounts = memstore.New(), map[string]int{}
				for key, data := range s.readObjects("") {
					s.requireSuccess(copied.content.Put(context.Background(), key, []byte(data)))
				}
				r := s.startRestoration()
				for _, m := range r.candidates {
					m.copiedStore = &copied
					m.holdDown(false)()
				}
				for _, m := range s.machines {
					m.mayBeFenced = false
				}
				r.isOldStoreDown = true
				reveal := test.hideOriginal(r)
				s.sleep(time.Second)
				if test.refusal != "" {
					s.requireErrorText(r.attemptRestore(false), test.refusal)
				}
				request := &pb.InitializeRequest{Restore: true, Force: true}
				if name == "running" {
					s.requireErrorText(r.attemptRestore(true), "--store-is-copy")
					request.IsStoreCopy = true
				}
				s.requireSuccess(r.callInitialize(r.candidates, request))
				s.sleep(3 * time.Second)
				reveal()
				s.sleep(20 * time.Second)
				if name == "stopped" {
					s.resumeWithoutStore()
				}
				s.commitToAllSessions()
				r.isOldStoreDown = false
				for _, m := range r.candidates {
					m.removePermanently()
				}
			})
		})
	}
}

func TestRestoreWithLostManifestSavesOtherPartitions(t *testing.T) {
	for _, damage := range []treetest.Damage{treetest.FlippedBit, treetest.Deletion} {
		t.Run(string(damage), func(t *testing.T) {
			runScenario(t, func(s *settings) {
				s.sessionCount, s.EraseDeadline = 12, 4*time.Minute
			}, func(s *scenario) {
				s.waitForInitialSplits()
				s.commitToAllSessions()
				s.requireFlush()
				s.sleep(3 * time.Minute) // The maintenance collects all older manifests.
				expected, r := s.readBucket(), s.startRestoration()
				r.holdOldMachinesDown(false)
				manifests, err := bucket.LoadManifests(context.Background(), s.store.content, keyspace.AllHashes)
				s.requireSuccess(err)
				lost := format.GetManifestID(manifests[0])
				keys := s.listKeys(format.ManifestPrefix + "0000000000000000")
				for _, key := range append(keys, s.listKeys(bucket.ManifestCopyPrefix+"0000000000000000")...) {
					_, err = treetest.ApplyDamage(context.Background(), s.store.content, key, damage)
					s.requireSuccess(err)
				}
				s.requireErrorText(r.attemptRestore(true), "the store is incomplete")
				request := &pb.InitializeRequest{Restore: true, AllowMissingData: true}
				s.requireSuccess(s.callInitialize(r.candidates, request))
				restored := s.readBucket()
				for _, checked := range s.sessions {
					isLost := lost.Range.ContainsSession(keyspace.HashSessionID(checked.id))
					if isKept := reflect.DeepEqual(restored[checked.id], expected[checked.id]); isKept == isLost {
						s.fail("session %q: restored is %t, expected %t", checked.id, isKept, !isLost)
					}
				}
				r.switchCluster()
				s.checkRetainedKeys(lost.Range, lost.Generation)
			})
		})
	}
}

// checkRetainedKeys requires that the keys of a lost partition stay until the operator deletes its marker.
func (s *scenario) checkRetainedKeys(lost keyspace.Range, generation uint64) {
	listLostKeys := func() []string {
		isOtherKey := func(key string) bool { return !strings.Contains(key, fmt.Sprintf("/%v/%d-", lost, generation)) }
		return slices.DeleteFunc(s.listKeys(""), isOtherKey)
	}
	runCollections := func() {
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(s.settings.EraseDeadline)
	}
	expected := listLostKeys()
	runCollections()
	if actual := listLostKeys(); len(expected) == 0 || !slices.Equal(actual, expected) {
		s.fail("the keys of the lost partition are %q, expected %q", actual, expected)
	}
	s.requireSuccess(s.store.content.Delete(context.Background(), s.listKeys(bucket.InitPrefix+"retained-")))
	runCollections()
	if actual := listLostKeys(); len(actual) > 0 {
		s.fail("the keys %q remain after the deletion of their marker", actual)
	}
}
