package simulation

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func useGateways(s *settings) { s.clientRouting = routing.ModeGateway }

// requireUnknownOutcome makes a call that ends while the followers hold its entry unsynced. It then takes effect.
func (s *scenario) requireUnknownOutcome() {
	s.commitToAllSessions()
	s.b.disk.SetStalled(true)
	s.c.disk.SetStalled(true)
	_, err := s.writeSession(s.newAppend(s.sessions[0].id), 1)
	s.b.disk.SetStalled(false)
	s.c.disk.SetStalled(false)
	s.readAllSessions()
	if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN) {
		s.fail("the call returned %v, expected outcome_unknown", err)
	}
}

func TestTimeoutOfProposedWriteHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	t.Run("direct", func(t *testing.T) { runScenario(t, nil, (*scenario).requireUnknownOutcome) })
	t.Run("gateway", func(t *testing.T) { runScenario(t, useGateways, (*scenario).requireUnknownOutcome) })
	t.Run("unary", func(t *testing.T) {
		runScenario(t, nil, func(s *scenario) {
			for _, s.entryMachine = range []*machine{s.a, s.b} {
				s.requireUnknownOutcome()
			}
		})
	})
}

func TestWritesKeepTheirOrderThroughFailovers(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*settings){"direct": nil, "gateway": useGateways} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configure, func(s *scenario) {
				const writeCount = 40
				s.timeout = 30 * time.Second
				for _, inject := range []func(*machine) func(){
					s.isolateMachine, func(m *machine) func() { return m.holdDown(true) },
				} {
					s.assignRoles()
					s.startWorkloadTask(func() {
						s.sleep(100 * time.Millisecond)
						restore := inject(s.a)
						s.sleep(2 * time.Second)
						restore()
					})
					count := s.runOrderedWrites(s.sessions[0].id, writeCount, 20*time.Millisecond)
					if count < writeCount {
						s.fail("%d of %d writes succeeded during one failover", count, writeCount)
					}
					_ = s.workload.Wait() // the task returns no error
				}
			})
		})
	}
}

// The first write is refused, and the second would fit: a delete is admitted with a full buffer.
func TestDeleteDoesNotOvertakeRefusedCommit(t *testing.T) {
	t.Parallel()
	for name, mode := range map[string]routing.Mode{"direct": routing.ModeDirect, "gateway": routing.ModeGateway} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *settings) {
				s.clientRouting, s.BufferLimit, s.largeMessageProbability = mode, 128<<10, 1
			}, (*scenario).requireDeleteAfterRefusedCommit)
		})
	}
}

func (s *scenario) requireDeleteAfterRefusedCommit() {
	sessionID, writer := s.sessions[0].id, s.newClient()
	writer.retriesFullBuffer, writer.timeout = true, time.Minute
	s.store.intercept = func(call storeCall) storeOutcome {
		return storeOutcome{isFailure: call.isPut(format.ObjectPrefix)}
	}
	var refused writeRequest
	for err := error(nil); !isErrorCode(err, pb.ErrorCode_ERROR_CODE_BUFFER_FULL); {
		refused = s.newAppend(sessionID)
		_, err = s.writeSession(refused, 1)
	}
	s.scheduler.AfterFunc(time.Second, func() { s.store.intercept = nil })
	writer.startRoutedWrite(refused)
	deletion := writeRequest{delete: &pb.DeleteRequest{SessionId: sessionID, CommitId: s.generateCommitID()}}
	if _, err := writer.writeSession(deletion, 1); err != nil {
		s.fail("delete: %w", err)
	}
	if head, err := s.statSession(sessionID, 10); !isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
		s.fail("after a commit and a delete, stat returned %v and %v; expected not_found", head, err)
	}
}

func TestRoutersRecoverFromStaleNames(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		const sdkClientCount = 10
		var callers []*client
		s.network.staleNameProbability = 1
		for _, entryMachine := range append(make([]*machine, sdkClientCount), s.b, s.c) {
			c := s.newClient()
			c.entryMachine, callers = entryMachine, append(callers, c)
			_, _ = c.writeSession(s.newAppend(s.sessions[0].id), 1) // It fails if no name leads to the leader.
		}
		s.network.staleNameProbability = 0
		for _, c := range callers {
			c.timeout = 5 * time.Second
			if _, err := c.writeSession(s.newAppend(s.sessions[0].id), 1); err != nil {
				s.fail("a commit after the correction of the names: %w", err)
			}
		}
	})
}
