package bench

import (
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ExportMessages calls visit with the live messages of each commit in the bucket whose session has prefix.
func ExportMessages(
	ctx context.Context, store objstore.Store, prefix string,
	visit func(sessionID string, version, firstIndex uint64, messages [][]byte),
) error {
	return bucket.Export(ctx, sched.NewSystemRuntime(), store,
		bucket.ExportOptions{Prefix: prefix}, func(sessionID string, commit format.Commit) error {
			messages, err := payload.Decode(commit.Payload)
			if err != nil {
				return fmt.Errorf("session %q, version %d: %w", sessionID, commit.Version, err)
			}
			visit(sessionID, commit.Version, commit.FirstIndex, messages[:commit.MessageCount])
			return nil
		})
}

// VerifyExport flushes the cluster and compares the bucket alone with the acknowledgments. It leaves
// out the stored sessions of the resume workload. Violations go to the report.
func (r *Run) VerifyExport(ctx context.Context, store objstore.Store) (err error) {
	if err := r.Flush(ctx); err != nil {
		return err
	}
	if r.streams != nil {
		r.exportVerification, err = r.streams.verifyExport(ctx, store)
		return err
	}
	checkers := map[string]*historyChecker{}
	for _, session := range r.table.sessions {
		if session.storedLength == 0 {
			checkers[session.id] = r.newHistoryChecker(session, true)
		}
	}
	err = ExportMessages(ctx, store,
		r.table.prefix, func(sessionID string, version, firstIndex uint64, messages [][]byte) {
			if checker := checkers[sessionID]; checker != nil {
				checker.addMessages(firstIndex, version, messages)
			} else if r.options.ProcessCount == 1 && r.options.UnverifiedShare == 0 {
				r.reportViolation(&session{id: sessionID}, "export",
					fmt.Errorf("version %d belongs to a session that was never written", version))
			}
		})
	if err != nil {
		return fmt.Errorf("export: %w", err)
	}
	r.exportVerification = Verification{}
	for _, checker := range checkers {
		counts, violation := checker.finishFinalCheck(true)
		r.reportViolation(checker.session, "export", violation)
		r.exportVerification.addCounts(counts)
	}
	return nil
}
