package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/partition/read"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// committedState implements session.CommittedState.
type committedState struct {
	partition *partition
	state     *replica.State
	// pages and quorumLevel belong to the write that is being evaluated.
	pages       tree.Pages
	quorumLevel buffer.Level
}

func (c *committedState) GetHead(sessionID string, key session.Key) (format.Head, error) {
	return c.state.GetHead(sessionID, key, c.pages)
}

func (c *committedState) GetMemtables() []*session.Memtable { return c.state.Memtables }

func (c *committedState) IsFirstInMemtable(key session.Key) bool {
	_, hasRecord := c.state.GetActiveMemtable().FindChain(key)
	return !hasRecord || c.partition.flushes.HasPendingSeal()
}

func (c *committedState) IsUncertainVersion(version uint64) bool {
	return format.IsUncertainVersion(c.state.Manifest, version)
}

func (c *committedState) FindIndexedDedupRecord(write *backend.Write) (format.DedupRecord, bool, error) {
	flushed := c.state.GetCachedTree(c.pages)
	earlier, isFound, err := c.state.Spilled.Index.FindDedup(flushed,
		write.SessionHash, write.DedupKey, write.CommitIDTime)
	if isFound || err != nil {
		return earlier, isFound, err
	}
	return flushed.FindDedup(write.DedupKey, write.CommitIDTime)
}

func (c *committedState) IsIndexedReplay(write *backend.Write) (bool, error) {
	return read.IsRememberedRequest(c.state.GetCachedTree(c.pages), write)
}

func (c *committedState) IsCommitIDExpired(idTime int64) bool {
	expired := format.GetExpiredCommitIDTimes(c.state.Tree.Manifest())
	if idTime > expired.Max {
		return false
	}
	// A gap admits only current IDs, so that the result for an old one does not depend on other clients' writes.
	window := c.state.Node.Settings.Get().DedupWindow
	return expired.ContainsTime(idTime) || idTime < c.state.Group.GetConfirmedTime().Add(-window).UnixMicro()
}

func (c *committedState) GetDedupLoss() *formatpb.DedupLoss { return c.state.Manifest.DedupLoss }

func (c *committedState) MeasureWriteAge(firstSendTime time.Time) (age, window time.Duration) {
	options := c.state.Node
	window = options.Settings.Get().DedupWindow
	if expiryWindow := c.state.Tree.Manifest().ExpiryWindow; expiryWindow != 0 {
		window = min(window, time.Duration(expiryWindow)*time.Microsecond)
	}
	return options.Runtime.Now().Sub(firstSendTime), window
}

func (c *committedState) AreExtensionsEnabled() bool {
	return c.state.Node.Formats.IsActive(clusterformat.SessionExtensions)
}

func (c *committedState) GetHistoryVersion() uint64 { return c.state.Manifest.HistoryVersion }

func (c *committedState) GetEpochBase() uint64 {
	return format.GetEpochBase(c.state.Node.GetOriginID())
}

func (c *committedState) AdmitWrite(write session.Request, head format.Head) *pb.Error {
	if err := c.partition.writer.checkIndexBudget(write.Write, head); err != nil {
		return err
	}
	return c.partition.writer.admitToBacklog(write, c.quorumLevel)
}
