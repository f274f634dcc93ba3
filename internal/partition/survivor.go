package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/partition/flush"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/bucket"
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
	// appliedVersion is the last version before firstIndex.
	appliedVersion uint64
	lineage        bucket.Lineage
	// rightHalves has the lineage of each group that a split among the entries will create.
	rightHalves []bucket.Lineage
}

func (p *partition) newUnappliedLog() *unappliedLog {
	status := p.state.Group.GetStatus()
	return &unappliedLog{
		log: p.state.Group.Log(), firstIndex: status.AppliedIndex + 1, lastIndex: status.LastIndex,
		appliedVersion: p.state.LastVersion, lineage: p.state.GetLineage(),
	}
}

// CompareLogWithBucket returns nil if a replica would contain the bucket's state after applying its whole
// log, as the survivor of a recovery does. The length of the log does not decide that: a deposed leader
// has entries of its own term at the indexes of its successor's edits. That state includes the flushes
// that lack only their manifest, because a restore would adopt them. Any task may call it.
func (s *Shard) CompareLogWithBucket(ctx context.Context, firstHash uint64) error {
	unapplied, err := shard.RunOnLoop(ctx, s.host, sched.NoTimeout, func() (*unappliedLog, error) {
		p := s.findPartition(firstHash)
		if p == nil || p.state.Group.ID() != firstHash {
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
	stored, err := bucket.LoadManifestsSince(ctx, s.node.Store, unapplied.lineage[0])
	if err != nil {
		return err
	}
	for _, lineage := range append(unapplied.rightHalves, unapplied.lineage) {
		if divergence := flush.DescribeDivergence(lineage, stored); divergence != "" {
			return fmt.Errorf("%w: %s", ErrLogBehindBucket, divergence)
		}
		change, err := bucket.FindAdoptableChange(ctx, s.node.Runtime, s.node.Store, lineage)
		if err == nil {
			err = unapplied.checkHasChange(change)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkHasChange also compares the time of change, because a deposed leader has given its version to another write.
func (u *unappliedLog) checkHasChange(change bucket.AdoptableChange) error {
	if change.Version <= u.appliedVersion {
		return nil
	}
	isFound := false
	err := u.visitEntries(func(entry *raftpb.Entry) error {
		reader := logentry.ReadRecords(entry)
		for record := (session.Record{}); reader.ReadRecord(&record); {
			isFound = isFound || record.Head.Version == change.Version && record.Head.UpdateTime == change.UpdateTime
		}
		return reader.Err
	})
	if err != nil || isFound {
		return err
	}
	return fmt.Errorf("%w: the log lacks version %d of the uploaded flush %s",
		ErrLogBehindBucket, change.Version, change.Key)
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
	if !logentry.HasData(entry) {
		return nil
	}
	effect, err := logentry.Interpret(u.log.ID(), u.lineage[len(u.lineage)-1], entry.GetIndex(), entry.GetData())
	if effect.RightHalf != nil {
		u.rightHalves = append(u.rightHalves, append(slices.Clone(u.lineage), effect.RightHalf))
	}
	if effect.Manifest != nil {
		u.lineage = append(u.lineage, effect.Manifest)
	}
	return err
}
