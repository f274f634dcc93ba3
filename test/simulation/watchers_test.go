package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/readcursor"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// runWithBothRoutings runs script with direct routing and with gateways.
func runWithBothRoutings(t *testing.T, configure func(*settings), script func(*scenario)) {
	for name, mode := range map[string]routing.Mode{"direct": routing.ModeDirect, "gateways": routing.ModeGateway} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *settings) {
				if s.clientRouting = mode; configure != nil {
					configure(s)
				}
			}, script)
		})
	}
}

// requireDelivery requires that each of watchers becomes current.
func (s *scenario) requireDelivery(watchers ...watcher) {
	for _, w := range watchers {
		s.waitUntil("the delivery to a watcher", func() error { return w.checkCurrent(s.client) })
	}
}

// catchUp runs w until it is current.
func (s *scenario) catchUp(w watcher) {
	defer s.startWatcher(w)()
	s.sleep(time.Second)
	s.requireDelivery(w)
}

func (s *scenario) countHeldSubscriptions() (count int) {
	for _, m := range s.machines {
		limiter := s.listeners[m.address].pipeline.Limiter
		count += limiter.Subscriptions.GetHeldCost() + limiter.WatchQueues.GetHeldCost()
	}
	return count
}

func TestIdleWatcherLeavesFailedLeader(t *testing.T) {
	for name, inject := range map[string]func(*scenario) func(){
		"kill":       func(s *scenario) func() { return s.a.holdDown(false) },
		"pause":      func(s *scenario) func() { s.a.process.Pause(); return s.a.process.Resume },
		"partition":  func(s *scenario) func() { return s.isolateMachine(s.a) },
		"power loss": func(s *scenario) func() { return s.a.holdDown(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useThreePartitions, func(s *scenario) {
				s.warmUp()
				id := s.sessions[0].id
				clients := []*client{s.newClient(), s.newClient()}
				defer clients[0].startWatcher(&sessionWatcher{request: &pb.ReadRequest{SessionId: id}})()
				defer clients[1].startWatcher(&prefixWatcher{prefix: id})()
				s.sleep(time.Second)
				defer inject(s)()
				version := s.requireWrite(s.newAppend(id)).Commit.Version
				// The node that takes over a prefix watch may first ask the silent leader too.
				for index, delay := range []time.Duration{50 * time.Millisecond, 250 * time.Millisecond} {
					s.sleep(delay)
					if !slices.ContainsFunc(s.operations, func(page history.Operation) bool {
						return page.Client == clients[index].id && page.Result.Version >= version
					}) {
						s.fail("watcher %d lacks the acknowledged version %d", index, version)
					}
				}
			})
		})
	}
}

func TestWatchersFollowSplitsAndLeaderChanges(t *testing.T) {
	runWithBothRoutings(t, nil, func(s *scenario) {
		watchers, stops := []watcher{&prefixWatcher{}}, []func(){}
		for _, watched := range s.sessions {
			watchers = append(watchers, &sessionWatcher{request: &pb.ReadRequest{SessionId: watched.id}})
		}
		for _, w := range watchers {
			stops = append(stops, s.startWatcher(w))
		}
		for round := range 8 {
			s.commitToAllSessions()
			s.requireDelivery(watchers...)
			if round%2 == 0 {
				s.splitPartition(s.machines[0])
				s.requireFlush()
			} else if round == 5 {
				s.scheduler.AfterFunc(2*time.Second, s.isolateMachine(s.a))
			}
			s.sleep(3 * time.Second)
		}
		for _, stop := range stops {
			stop()
		}
		s.waitUntil("the release of all subscriptions", func() error {
			if size := s.countHeldSubscriptions(); size > 0 {
				return fmt.Errorf("the subscriptions hold %d bytes", size)
			}
			return nil
		})
	})
}

// Each commit races with the reads that start the subscriptions.
func TestSubscriptionStartsWithoutGap(t *testing.T) {
	runWithBothRoutings(t, nil, func(s *scenario) {
		id := s.sessions[0].id
		for range 20 {
			watchers, stops := []watcher{}, []func(){}
			s.startWorkloadTask(func() { s.newClient().runOrderedWrites(id, 8, s.network.latency/2) })
			for range 4 {
				request := &pb.ReadRequest{SessionId: id, LastCount: new(uint64(1))}
				watchers = append(watchers, &sessionWatcher{request: request}, &prefixWatcher{prefix: id})
			}
			for _, w := range watchers {
				s.sleep(s.random.drawDuration(time.Microsecond, s.network.latency))
				stops = append(stops, s.startWatcher(w))
			}
			_ = s.workload.Wait() // the task returns no error
			s.requireDelivery(watchers...)
			for _, stop := range stops {
				stop()
			}
		}
	})
}

func TestCommitsArePushedWithoutReads(t *testing.T) {
	runWithBothRoutings(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		id := s.sessions[0].id
		w := &sessionWatcher{request: &pb.ReadRequest{SessionId: id, WithTruncations: true, WithMetadata: true}}
		defer s.startWatcher(w)()
		s.sleep(time.Second)
		s.requireWrite(s.newAppend(id))
		replacement := s.newAppend(id)
		replacement.commit.TruncateFrom, replacement.commit.Metadata = new(uint64(1)), s.drawMetadata()
		s.requireWrite(replacement)
		s.requireWrite(s.newAppend(id))
		s.requireDelivery(w)
		if pageCount := s.eventCounts["page of a watch"]; pageCount != 3 || w.truncationCount != 1 ||
			w.historyChangeCount != 0 {
			s.fail("the watcher has had %d pages, %d truncations and %d changed histories; expected 3, 1 and 0",
				pageCount, w.truncationCount, w.historyChangeCount)
		}
	})
}

func TestResumedWatchReceivesOnlyReplacedMessages(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		id, nextIndex := s.sessions[0].id, uint64(0)
		_, formatVersion := s.a.node.Agent().GetMap().GetFormatVersions()
		w := &sessionWatcher{request: &pb.ReadRequest{SessionId: id, WithTruncations: true}}
		for range 8 {
			for range 1 + s.random.IntN(12) {
				nextIndex = s.requireWrite(s.newAppend(id)).Commit.NextIndex
			}
			s.catchUp(w)
			lowestIndex := nextIndex
			for range 1 + s.random.IntN(3) {
				replacement := s.newAppend(id)
				replacement.commit.TruncateFrom = new(s.random.Uint64N(nextIndex))
				lowestIndex = min(lowestIndex, *replacement.commit.TruncateFrom)
				nextIndex = s.requireWrite(replacement).Commit.NextIndex
			}
			if s.random.drawChance(0.5) {
				s.requireFlush()
			}
			// Without extensions, a truncation from index 0 cannot be told from a recreation.
			if page := s.readAfterCursor(w); lowestIndex == 0 && formatVersion < clusterformat.SessionExtensions {
				if page != nil {
					s.fail("the page after a possible recreation is {%v}; expected a changed history", page)
				}
			} else if !page.GetTruncated() || page.FirstIndex != lowestIndex {
				s.fail("the page after the truncations is {%v}; expected one from index %d", page, lowestIndex)
			}
		}
		// The messages before the session's first one may have been replaced too.
		s.catchUp(w)
		replacement := s.newAppend(id)
		replacement.commit.TruncateFrom, replacement.commit.TrimBefore = new(uint64(0)), new(uint64(1))
		if s.requireWrite(replacement); s.readAfterCursor(w) != nil {
			s.fail("a watch continues after a truncation of messages that are trimmed")
		}
	})
}

// readAfterCursor returns nil for a changed history.
func (s *scenario) readAfterCursor(w *sessionWatcher) *pb.ReadResponse {
	position := readcursor.Position{Request: w.request.CloneVT()}
	_ = position.ApplyCursor(w.cursor) // The cursor is that of a page.
	watch := s.getRouter().Watch(position)
	defer watch.Close()
	page, _, err := watch.NextPage(context.Background())
	if err != nil {
		return nil
	}
	return page
}

func TestPrefixWatchReportsDeletesOrTheirLoss(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		resumed, connected := &prefixWatcher{}, &prefixWatcher{prefix: s.sessions[2].id}
		s.catchUp(resumed)
		s.deleteSession(0)
		if s.catchUp(resumed); resumed.missingDeletesCount != 0 {
			s.fail("a watch reports missing deletes before the first flush")
		}
		stop := s.startWatcher(connected)
		s.sleep(time.Second)
		s.deleteSession(1)
		s.requireFlush()
		s.sleep(30 * time.Second) // The erasure drops the tombstones.
		stop()
		s.catchUp(connected)
		if s.catchUp(resumed); resumed.missingDeletesCount == 0 || connected.missingDeletesCount != 0 {
			s.fail("deletes_missing was set %d times after a pause and %d times without; expected some and none",
				resumed.missingDeletesCount, connected.missingDeletesCount)
		}
	})
}

func TestWatchersLearnOfLostCommits(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		id := s.sessions[0].id
		s.requireWrite(s.newAppend(id))
		session := &sessionWatcher{request: &pb.ReadRequest{SessionId: id, WithTruncations: true}}
		prefix := &prefixWatcher{prefix: id}
		s.catchUp(session)
		s.catchUp(prefix)
		s.loseCommitWithFollowers()
		s.waitUntil("the recovery", func() error {
			_ = s.recoverWithoutFollowers() // It is refused if the first one has finished.
			return s.checkReplication()
		})
		replacement := s.newAppend(id)
		replacement.commit.TruncateFrom = new(uint64(1))
		s.requireWrite(replacement)
		s.catchUp(session)
		if s.catchUp(prefix); session.historyChangeCount != 1 || prefix.missingDeletesCount == 0 {
			s.fail("the watchers have had %d changed histories and %d pages with deletes_missing; expected both",
				session.historyChangeCount, prefix.missingDeletesCount)
		}
	})
}

func TestResumedWatchTellsRecreationFromTruncation(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		id := s.sessions[0].id
		replaceHistory := func() {
			replacement := s.newAppend(id)
			replacement.commit.TruncateFrom = new(uint64(0))
			s.requireWrite(replacement)
		}
		s.requireWrite(s.newAppend(id))
		w := &sessionWatcher{request: &pb.ReadRequest{SessionId: id, WithTruncations: true}}
		s.catchUp(w)
		replaceHistory()
		s.requireFlush()
		replaceHistory()
		if page := s.readAfterCursor(w); !page.GetTruncated() || page.FirstIndex != 0 {
			s.fail("the page after two replacements is {%v}; expected a truncation from index 0", page)
		}
		s.requireWrite(writeRequest{delete: &pb.DeleteRequest{SessionId: id, CommitId: "delete"}})
		for _, change := range []func(){func() { s.requireWrite(s.newAppend(id)) }, replaceHistory, s.requireFlush} {
			if change(); s.readAfterCursor(w).GetTruncated() {
				s.fail("a watch continues after a delete and a recreation")
			}
		}
	})
}
