package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// These methods, and getHead, implement committedState.

func (p *partition) getMemtables() []*memtable { return p.memtables }

func (p *partition) isFirstInMemtable(key sessionKey) bool {
	_, hasRecord := p.getActiveMemtable().findChain(key)
	return !hasRecord || p.flusher.hasPendingSeal()
}

func (p *partition) isUncertainVersion(version uint64) bool {
	return format.IsUncertainVersion(p.manifest, version)
}

func (p *partition) findIndexedDedupRecord(write *backend.Write, pages tree.Pages) (format.DedupRecord, bool, error) {
	flushed := p.getCachedTree(pages)
	earlier, isFound, err := p.backlog.index.FindDedup(flushed, write.SessionHash, write.DedupKey, write.CommitIDTime)
	if isFound || err != nil {
		return earlier, isFound, err
	}
	return flushed.FindDedup(write.DedupKey, write.CommitIDTime)
}

func (p *partition) isIndexedReplay(write *backend.Write, pages tree.Pages) (bool, error) {
	return isRememberedRequest(p.getCachedTree(pages), write)
}

func (p *partition) isCommitIDExpired(idTime int64) bool {
	expired := format.GetExpiredCommitIDTimes(p.tree.Manifest())
	if idTime > expired.Max {
		return false
	}
	// A gap admits only current IDs, so that the result for an old one does not depend on other clients' writes.
	window := p.manager.options.Settings.Get().DedupWindow
	return expired.ContainsTime(idTime) || idTime < p.group.GetConfirmedTime().Add(-window).UnixMicro()
}

func (p *partition) getDedupLoss() *formatpb.DedupLoss { return p.manifest.DedupLoss }

func (p *partition) measureWriteAge(firstSendTime time.Time) (age, window time.Duration) {
	options := &p.manager.options
	window = options.Settings.Get().DedupWindow
	if expiryWindow := p.tree.Manifest().ExpiryWindow; expiryWindow != 0 {
		window = min(window, time.Duration(expiryWindow)*time.Microsecond)
	}
	return options.Runtime.Now().Sub(firstSendTime), window
}

func (p *partition) admitWrite(write queuedWrite, head format.Head, quorumFill float64) *pb.Error {
	if err := p.checkIndexBudget(write.Write, head); err != nil {
		return err
	}
	return p.admitToBacklog(&write, quorumFill)
}
