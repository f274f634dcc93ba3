package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/objstore"
)

// turnChecker compares the stored deltas of an ended turn with its acknowledgments.
type turnChecker struct {
	endedTurn
	deltas    deltaSequence
	violation error
}

func (s *streamLoad) newCheckers() map[string]*turnChecker {
	checkers := map[string]*turnChecker{}
	for _, turn := range s.ended {
		checkers[turn.id] = &turnChecker{endedTurn: turn, deltas: s.deltas.startSequence(turn.hash)}
	}
	return checkers
}

func (c *turnChecker) addDeltas(firstIndex uint64, deltas [][]byte) {
	c.violation = cmp.Or(c.violation, c.deltas.verifyDeltas(firstIndex, deltas, c.sentCount))
}

func (s *streamLoad) finishChecks(checkers map[string]*turnChecker, source string) (counts Verification) {
	for id, checker := range checkers {
		storedCount := checker.deltas.nextIndex
		if checker.violation == nil && storedCount < checker.acknowledgedCount {
			checker.violation = fmt.Errorf("it has %d of %d acknowledged deltas",
				storedCount, checker.acknowledgedCount)
		}
		s.run.reportViolation(&session{id: id}, source, checker.violation)
		counts.addCounts(Verification{SessionCount: 1, MessageCount: int64(storedCount)})
	}
	return counts
}

func (s *streamLoad) verifyReads(ctx context.Context, clients *clientPool, share float64) (Verification, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.run.getVerificationConcurrency())
	checkers := s.newCheckers()
	for id, checker := range checkers {
		if !isInSample(checker.hash, share) {
			delete(checkers, id)
			continue
		}
		group.Go(func() error {
			for page, err := range clients.getClient(int(checker.hash>>33)).ReadPages(ctx,
				&client.ReadRequest{SessionId: id}) {
				if err == nil {
					checker.addDeltas(page.FirstIndex, page.Messages)
				} else if !errors.Is(err, client.ErrNotFound) {
					return fmt.Errorf("verify session %q: %w", id, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return Verification{}, err
	}
	return s.finishChecks(checkers, "final read"), nil
}

func (s *streamLoad) verifyExport(ctx context.Context, store objstore.Store) (Verification, error) {
	checkers := s.newCheckers()
	err := ExportMessages(ctx, store, s.run.table.prefix, func(id string, _, firstIndex uint64, deltas [][]byte) {
		if checker := checkers[id]; checker != nil && len(deltas) > 0 {
			checker.addDeltas(firstIndex, deltas)
		}
	})
	if err != nil {
		return Verification{}, fmt.Errorf("export: %w", err)
	}
	return s.finishChecks(checkers, "export"), nil
}
