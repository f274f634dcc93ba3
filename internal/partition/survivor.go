package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// replayBatchSize bounds the entries that CompareLogWithBucket holds in memory.
const replayBatchSize = 4 << 20

// ErrLogBehindBucket is wrapped by the error of CompareLogWithBucket for a log that lacks published state.
var ErrLogBehindBucket = errors.New("the replica is older than the bucket")

// unappliedLog is the part of a replica's log that it does not know to be committed.
type unappliedLog struct {
	log *logstore.Group
	// firstIndex and lastIndex are inclusive.
	firstIndex, lastIndex uint64
	lineage               bucket.Lineage
	// rightHalves has the lineage of each group that a split among the entries will create.
	rightHalves []bucket.Lineage
}

func (p *partition) newUnappliedLog() *unappliedLog {
	status := p.group.GetStatus()
	return &unappliedLog{p.group.Log(), status.AppliedIndex + 1, status.LastIndex, p.getLineage(), nil}
}

// CompareLogWithBucket returns nil if a replica would contain the bucket's state after applying its whole
// log, as the survivor of a recovery does. The length of the log does not decide that: a deposed leader
// has entries of its own term at the indexes of its successor's edits. Any task may call it.
func (m *Manager) CompareLogWithBucket(ctx context.Context, firstHash uint64) error {
	unapplied, err := replication.RunOnLoop(ctx, m.host, sched.NoTimeout, func() (*unappliedLog, error) {
		p := m.findPartition(firstHash)
		if p == nil || p.group.ID() != firstHash {
			return nil, fmt.Errorf("%w: it has no state", ErrLogBehindBucket)
		}
		return p.newUnappliedLog(), nil
	})
	if err != nil {
		return err
	}
	if err := unapplied.visitEntries(unapplied.replayEntry); err != nil {
		return fmt.Errorf("read the log: %w", err)
	}
	stored, err := bucket.LoadManifestsSince(ctx, m.options.Store, unapplied.lineage[0])
	for _, lineage := range append(unapplied.rightHalves, unapplied.lineage) {
		if divergence := describeDivergence(lineage, stored); divergence != "" {
			return fmt.Errorf("%w: %s", ErrLogBehindBucket, divergence)
		}
	}
	return err
}

func (u *unappliedLog) visitEntries(visit func(*raftpb.Entry) error) error {
	for index := u.firstIndex; index <= u.lastIndex; {
		entries, err := u.log.Entries(index, u.lastIndex+1, replayBatchSize)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := visit(entry); err != nil {
				return fmt.Errorf("index %d: %w", entry.GetIndex(), err)
			}
		}
		index += uint64(len(entries))
	}
	return nil
}

// replayEntry extends the lineage if entry changes the manifest.
func (u *unappliedLog) replayEntry(entry *raftpb.Entry) error {
	manifest, data := u.lineage[len(u.lineage)-1], entry.GetData()
	if entry.GetType() != raftpb.EntryNormal || len(data) == 0 || entry.GetIndex() <= manifest.LogIndex {
		return nil
	}
	switch kind, err := logentry.DecodeKind(data); {
	case err != nil:
		return err
	case kind == logentry.Edit:
		edit := &formatpb.Edit{}
		if err := edit.UnmarshalVT(data[logentry.HeaderSize:]); err != nil {
			return err
		}
		if edited, rejection := format.ApplyEdit(manifest, edit, entry.GetIndex()); rejection == nil {
			u.lineage = append(u.lineage, edited)
		}
	case kind == logentry.Split:
		half, right := format.SplitManifest(manifest, entry.GetIndex())
		if u.log.ID() >= right.FirstHash {
			half = right
		} else {
			u.rightHalves = append(u.rightHalves, append(slices.Clone(u.lineage), right))
		}
		u.lineage = append(u.lineage, half)
	case kind == logentry.Recovery:
		generation, random, err := logentry.DecodeRecovery(data[logentry.HeaderSize:])
		u.lineage = append(u.lineage, format.StartGeneration(manifest, generation, random, entry.GetIndex()))
		return err
	}
	return nil
}
