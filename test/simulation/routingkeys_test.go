package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestRoutingKeyFaults(t *testing.T) { runSeeds(t, (*seedCount+5)/6, RunRoutingKeySeed) }

func usePlainHashes(s *settings) {
	s.oldBinaryProbability, s.upgradeProbability, s.partitionCount = 1, 0, 3
}

func (s *scenario) finishUpgrade() {
	for _, m := range s.machines {
		s.restartWithBinary(m, false)
	}
	s.waitUntil("the finalization", func() error { return s.finalizeUpgrade(s.a) })
	s.assignRoles()
}

// addMovingSession adds a session whose partition depends on the scheme.
func (s *scenario) addMovingSession() *session {
	routes := s.a.node.Agent().GetRoutes()
	for number := 0; ; number++ {
		id := fmt.Sprintf("{key%d}/%d", len(s.sessions), number)
		if routes.FindRoute(uint64(keyspace.Plain.GetRoutingHash(id))) !=
			routes.FindRoute(uint64(keyspace.Keyed.GetRoutingHash(id))) {
			s.sessions = append(s.sessions, &session{id: id})
			return s.sessions[len(s.sessions)-1]
		}
	}
}

func TestRoutingKeysStayOffUntilEverySuchIDIsErased(t *testing.T) {
	runScenario(t, func(s *settings) { usePlainHashes(s); useShortErasure(s) }, func(s *scenario) {
		s.requireErrorText(s.enableRoutingKeys(s.a), "upgrade finalize")
		s.finishUpgrade()
		moving := s.addMovingSession()
		for range 20 { // The session's versions exceed those of its later partition.
			s.requireWrite(s.newAppend(moving.id))
		}
		for _, step := range []func(){s.commitToAllSessions, s.requireFlush, func() { s.deleteSession(4) }} {
			step()
			s.requireErrorText(s.enableRoutingKeys(s.b), "starts with {key}")
			s.sleep(time.Second)
		}
		s.waitUntil("routing keys", func() error { return s.enableRoutingKeys(s.b) })
		s.sessions = append(s.sessions, &session{id: "{new}/1"})
		s.addMovingSession()
		s.commitToAllSessions()
		s.requireFlush()
		s.restoreCluster()
		s.commitToAllSessions()
	})
}

// The history check finds a session that has vanished. Slow syncs keep a write uncommitted during a whole scan, whose
// barrier needs no sync.
func TestRoutingKeySwitchRacesWithTheFirstCommit(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second; delay += 100 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, usePlainHashes, func(s *scenario) {
				s.finishUpgrade()
				for _, m := range s.machines {
					m.disk.SetLatency(0, 100*time.Millisecond)
				}
				moving, tasks := s.addMovingSession(), sched.NewGroup(s.main, 0)
				tasks.Go(func() error { return s.enableRoutingKeys(s.b) })
				s.sleep(delay)
				s.requireWrite(s.newAppend(moving.id))
				if err := tasks.Wait(); err != nil {
					s.requireErrorText(err, "starts with {key}")
				}
				s.commitToAllSessions()
			})
		})
	}
}

// Every reservation reaches the bucket without a response, and no later manifest does. The restore adopts the flushes.
func TestRestoreAfterFailedRoutingKeySwitchKeepsPlainHashes(t *testing.T) {
	runScenario(t, func(s *settings) { usePlainHashes(s); s.FlushInterval = time.Second }, func(s *scenario) {
		s.finishUpgrade()
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(5 * time.Second)
		hasReservation := map[keyspace.Range]bool{}
		s.store.intercept = func(call storeCall) (outcome storeOutcome) {
			id, isManifest := format.ParseManifestKey(call.key)
			outcome.isFailure = call.method == "put" && isManifest
			if outcome.isFailure && !hasReservation[id.Range] {
				hasReservation[id.Range], outcome.effectDelay = true, time.Millisecond
			}
			return outcome
		}
		s.requireErrorText(s.enableRoutingKeys(s.b), "routing keys remain off")
		s.sleep(time.Second)
		s.requireWrite(s.newAppend(s.addMovingSession().id))
		s.sleep(5 * time.Second)
		manifests, err := bucket.LoadManifests(context.Background(), s.store.content, keyspace.AllHashes)
		s.requireSuccess(err)
		for _, manifest := range manifests {
			if manifest.RoutingKeyStep != 1 {
				s.fail("a manifest has step %d, expected the reservation", manifest.RoutingKeyStep)
			}
		}
		changes, err := bucket.FindUnpublishedChanges(context.Background(), s.main, s.store.content, bucket.Shard{})
		if err != nil || len(changes) != 1 {
			s.fail("the unpublished changes are %v, %v; expected one partition with the session", changes, err)
		}
		s.store.intercept = nil
		s.restoreCluster()
		s.commitToAllSessions()
		if s.a.node.Agent().GetRoutes().GetHasRoutingKeys() {
			s.fail("the restore has enabled routing keys")
		}
	})
}

// The first write with a routing key raises its partition's version to the highest one in the cluster.
func TestRestoreAdoptsFlushAfterRoutingKeyVersionJumpOnlyWithoutGap(t *testing.T) {
	for _, hasGap := range []bool{false, true} {
		t.Run(fmt.Sprint("gap=", hasGap), func(t *testing.T) {
			runScenario(t, func(s *settings) { usePlainHashes(s); s.FlushInterval = time.Second }, func(s *scenario) {
				s.checkAdoptionAfterVersionJump(hasGap)
			})
		})
	}
}

func (s *scenario) checkAdoptionAfterVersionJump(hasGap bool) {
	s.finishUpgrade()
	routes := s.a.node.Agent().GetRoutes()
	findRoute := func(id string) any { return routes.FindRoute(uint64(keyspace.Keyed.GetRoutingHash(id))) }
	addSession := func(pattern string, isMatch func(id string) bool) string {
		for number := 0; ; number++ {
			if id := fmt.Sprintf(pattern, number); isMatch(id) {
				s.sessions = append(s.sessions, &session{id: id})
				return id
			}
		}
	}
	for range 20 {
		s.requireWrite(s.newAppend(s.sessions[0].id))
	}
	s.requireFlush()
	s.sleep(5 * time.Second)
	s.waitUntil("routing keys", func() error { return s.enableRoutingKeys(s.b) })
	s.sleep(5 * time.Second)
	keyedID := addSession("{key%d}/1", func(id string) bool { return findRoute(id) != findRoute(s.sessions[0].id) })
	var indexKeys []string
	s.store.intercept = func(call storeCall) (outcome storeOutcome) {
		if _, isData, ok := format.ParseObjectKey(call.key); ok && !isData && call.method == "put" {
			indexKeys = append(indexKeys, call.key)
		}
		_, isManifest := format.ParseManifestKey(call.key)
		outcome.isFailure = call.method == "put" && isManifest
		return outcome
	}
	var lostKeys []string
	if hasGap {
		s.requireWrite(s.newAppend(addSession("plain%d", func(id string) bool {
			return findRoute(id) == findRoute(keyedID)
		})))
		s.sleep(5 * time.Second)
		lostKeys = indexKeys
	}
	s.requireWrite(s.newAppend(keyedID))
	s.sleep(5 * time.Second)
	ctx, store := context.Background(), memstore.New()
	s.requireSuccess(objstore.ListAll(ctx, s.store.content, "", func(object objstore.ObjectInfo) error {
		data, err := s.store.content.Get(ctx, object.Key, 0, object.Size)
		return errors.Join(err, store.Put(ctx, object.Key, data))
	}))
	s.store.intercept = nil
	s.requireSuccess(store.Delete(ctx, lostKeys))
	check := bucket.NewIndexCheck(s.main, store)
	manifests, err := check.LoadManifests(ctx)
	s.requireSuccess(err)
	adopted, unpublished, err := check.AdoptFlushes(ctx, manifests)
	s.requireSuccess(err)
	index := slices.IndexFunc(manifests, func(manifest *format.Manifest) bool {
		return keyspace.GetSessionRange(manifest).ContainsID(keyedID)
	})
	jumpVersion := manifests[index].RoutingKeyVersion
	if manifests[index].LastVersion+1 >= jumpVersion {
		s.fail("the published version is %d, expected a jump to %d", manifests[index].LastVersion, jumpVersion)
	}
	if (adopted[index].LastVersion > jumpVersion) == hasGap || (len(unpublished) > 0) != hasGap {
		s.fail("after a jump to %d, the manifest has version %d and lacks %v; expected an adoption = %t",
			jumpVersion, adopted[index].LastVersion, unpublished, !hasGap)
	}
}

func TestHotRoutingKeyIsSplitMergedAndRestored(t *testing.T) {
	configure := func(s *settings) {
		s.oldBinaryProbability, s.sessionCount, s.EraseDeadline = 0, 16, 10*time.Second
	}
	runScenario(t, configure, func(s *scenario) {
		for index, renamed := range s.sessions[1:] {
			renamed.id = fmt.Sprint("{hot}/", index)
		}
		hashes := keyspace.Keyed.GetPrefixRange("{hot}")
		for s.a.node.Agent().FindRoute(hashes.First).LastHash >= hashes.Last {
			s.commitToAllSessions()
			s.waitUntil("a split", func() error { return s.splitAtHash(fmt.Sprintf("%x", hashes.First)) })
		}
		s.deleteSession(1)
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(2 * s.settings.EraseDeadline) // The erasure merges the runs.
		for _, order := range []pb.ListOrder{pb.ListOrder_LIST_ORDER_UNSPECIFIED, pb.ListOrder_LIST_ORDER_RECENT} {
			s.requireSuccess(s.listPage(&pb.ListRequest{Prefix: "{hot}", Order: order}, workloadAttemptLimit))
		}
		isExported := map[string]bool{}
		s.requireSuccess(bucket.Export(context.Background(), s.main, s.store.content,
			bucket.ExportOptions{Prefix: "{hot}"}, func(id string, _ format.Commit) error {
				isExported[id] = true
				return nil
			}))
		if len(isExported) != len(s.sessions)-1 {
			s.fail("the export of the key has %d sessions, expected %d", len(isExported), len(s.sessions)-1)
		}
		s.restoreCluster()
		s.commitToAllSessions()
	})
}
