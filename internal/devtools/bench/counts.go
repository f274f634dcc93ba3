package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

const (
	// Sessions are divided into countGroupCount groups, so that an unknown outcome makes only one group uncertain.
	countGroupCount = 256
	// Each list covers the slots whose numbers, of at least seven digits, start with the same four.
	slotsPerList, maxListCount = 1000, 10_000
	listConcurrency            = 8
	// statConcurrency applies to each list.
	statConcurrency = 64
	// maxClockSkew is the assumed difference between the clocks of a run's machines.
	maxClockSkew = time.Second
)

// MessageCounts verifies every commit of a run that is too long to read back. The sum of next_index over a group
// of sessions must equal the messages that all processes have had acknowledged in them.
type MessageCounts struct {
	// The counts are complete when MergedProcessCount reaches ProcessCount.
	ProcessCount       int                    `json:"process_count"`
	MergedProcessCount int                    `json:"merged_process_count"`
	Acknowledged       [countGroupCount]int64 `json:"acknowledged"`
	// Unknown messages may or may not be stored.
	Unknown [countGroupCount]int64 `json:"unknown"`
	// Only the process with index 0 sets these.
	Stored             [countGroupCount]int64 `json:"stored"`
	StoredSessionCount int64                  `json:"stored_session_count"`
}

// addMessages is safe for concurrent use.
func (m *MessageCounts) addMessages(sessionHash uint64, acknowledgedCount, unknownCount int64) {
	atomic.AddInt64(&m.Acknowledged[sessionHash%countGroupCount], acknowledgedCount)
	atomic.AddInt64(&m.Unknown[sessionHash%countGroupCount], unknownCount)
}

// CountMessages adds MessageCounts to the report. All processes of a run call it, and the report that merges
// theirs has the violations.
func (r *Run) CountMessages(ctx context.Context) error {
	if r.options.ProcessIndex == 0 {
		if err := r.countStoredMessages(ctx); err != nil {
			return fmt.Errorf("count the stored messages: %w", err)
		}
	}
	r.totals.ProcessCount, r.totals.MergedProcessCount = r.options.ProcessCount, 1
	return nil
}

// CanCountMessages reports whether every next_index of the workload is the sum of the run's commits.
func CanCountMessages(workloadName string) bool {
	w := workloads[workloadName]
	return w.replacementShare == 0 && w.storedCommitShare == 0 && !w.hasStreams()
}

func (r *Run) countStoredMessages(ctx context.Context) error {
	if r.options.ProcessCount > 1 {
		// Another process may send its last commit one timeout late, and a delete after the response to that.
		select {
		case <-ctx.Done():
		case <-time.After(r.options.Duration + 3*r.options.Client.Timeout + maxClockSkew - r.getOffset()):
		}
	}
	clients, err := r.clients.newBulkPool()
	if err != nil {
		return err
	}
	defer clients.closeClients()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listConcurrency)
	for index := range min(maxListCount, len(r.table.slots)/slotsPerList+1) {
		prefix := fmt.Sprintf("%s%04d", r.table.prefix, index)
		group.Go(func() error { return r.totals.addStoredSessions(ctx, clients.getClient(index), prefix) })
	}
	return group.Wait()
}

func (m *MessageCounts) addStoredSessions(ctx context.Context, connection *client.Client, prefix string) error {
	stats, ctx := errgroup.WithContext(ctx)
	stats.SetLimit(statConcurrency)
	for summary, err := range connection.ListAll(ctx, prefix) {
		if err != nil {
			return cmp.Or(stats.Wait(), err)
		}
		stats.Go(func() error {
			response, err := connection.Stat(ctx, &client.StatRequest{SessionId: summary.SessionId})
			if err != nil {
				return fmt.Errorf("stat session %q: %w", summary.SessionId, err)
			}
			atomic.AddInt64(&m.Stored[xxhash.Sum64String(summary.SessionId)%countGroupCount], int64(response.NextIndex))
			atomic.AddInt64(&m.StoredSessionCount, 1)
			return nil
		})
	}
	return stats.Wait()
}

// addMessageCounts merges counts, and replaces them by the result of their comparison once they are complete.
func (f *Findings) addMessageCounts(counts *MessageCounts) {
	if counts == nil || counts.MergedProcessCount == 0 {
		return
	}
	if f.MessageCounts == nil {
		f.MessageCounts = &MessageCounts{ProcessCount: counts.ProcessCount}
	}
	sum := f.MessageCounts
	sum.MergedProcessCount += counts.MergedProcessCount
	sum.StoredSessionCount += counts.StoredSessionCount
	for group := range countGroupCount {
		sum.Acknowledged[group] += counts.Acknowledged[group]
		sum.Unknown[group] += counts.Unknown[group]
		sum.Stored[group] += counts.Stored[group]
	}
	if sum.MergedProcessCount < sum.ProcessCount {
		return
	}
	f.MessageCounts = nil
	f.CountVerification.SessionCount = sum.StoredSessionCount
	for group, storedCount := range sum.Stored {
		f.CountVerification.MessageCount += storedCount
		minimum, maximum := sum.Acknowledged[group], sum.Acknowledged[group]+sum.Unknown[group]
		if storedCount >= minimum && storedCount <= maximum {
			continue
		}
		f.ViolationCount++
		if len(f.Violations) < maxViolationMessages {
			f.Violations = append(f.Violations, fmt.Sprintf(
				"the listed sessions of group %d have %d messages; expected %d to %d",
				group, storedCount, minimum, maximum))
		}
	}
}
