// Package partition holds the sessions of one hash range: it evaluates writes on the leader, indexes
// the unflushed log, serves reads across the log and the bucket, and drives the flush.
//
// A partition's state is a tree of flushed data and a list of memtables with everything after it. Memtables
// whose flush is late are spilled: their indexes move to the local disk.
// Except for Manager's implementation of backend.Backend, all methods run on the event loop.
package partition

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/gen/backlogpb"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// storeRetryDelay follows a failed upload, publication or download.
const storeRetryDelay = 250 * time.Millisecond

// partition is the state machine of one replica. Its group ID is the first hash of its range.
//
// The manifests are ordered: checkpoint <= tree.Manifest() <= published <= manifest. The memtables start at
// tree.Manifest().FlushedIndex, which is also the Raft checkpoint. An unpublished snapshot of release 0.4.0 has a
// later index, but no write lies between the two.
type partition struct {
	manager *Manager
	group   *replication.Group
	logger  *slog.Logger

	// manifest has every applied edit. It is nil until a learner receives its first snapshot.
	manifest *format.Manifest
	// unpublished holds the manifests after published, oldest first.
	unpublished []*format.Manifest
	published   *format.Manifest
	// isPublicationPending is true while published is from an unpublished snapshot, and no entry has announced it.
	isPublicationPending bool
	// tree is nil until the checkpoint's small index files are on the local disk.
	tree       *tree.Tree
	cachedView tree.CachedView
	// cancelOpen is not nil while a tree is being opened.
	cancelOpen context.CancelFunc
	checkpoint *format.Manifest
	// lastOpened is the manifest of the last attempt to open a tree.
	lastOpened *format.Manifest
	backlog    partitionBacklog
	// memtables holds those that are not spilled. It is oldest first and ends with the active one.
	memtables []*session.Memtable
	// manifestEntries holds the recent entries that change or publish the manifest.
	manifestEntries []*backlogpb.BacklogEntry
	// lastReleased is nil or the newest flushed memtable. It has the heads of most active sessions, which
	// would otherwise need a lookup in the tree.
	lastReleased  *session.Memtable
	bufferedBytes int64
	lastVersion   uint64

	lineage    lineageState
	cacheFills cacheFillQueue
	warming    cacheWarming

	queue []queuedWrite
	// writer and flusher are nil unless the replica is leading.
	writer  *writer
	flusher *flusher
	// lastKeys is nil or the allocator of the newest flushTerm.
	lastKeys *tree.KeyAllocator
	// manifestAppliedAt is the monotonic time at which manifest was set.
	manifestAppliedAt time.Duration
	// retention outlives the flushers, so that elections neither postpone nor restart a scan.
	retention atomic.Pointer[retentionState]
	watches   watchTable

	commitCount, readCount, writtenBytes uint64
	lastStoreError                       string
}

func (p *partition) getActiveMemtable() *session.Memtable { return p.memtables[len(p.memtables)-1] }

func (p *partition) containsHash(hash uint64) bool {
	return p.manifest != nil && hash >= p.group.ID() && hash <= p.manifest.LastHash
}

func (p *partition) addBufferedBytes(size, spilledSize int64) {
	p.bufferedBytes += size
	p.manager.budget.AddBytes(size, spilledSize, p.flusher != nil)
}

// Restore implements replication.StateMachine. The state is an encoded manifest.
func (p *partition) Restore(index uint64, state []byte) error {
	manifest, err := format.DecodeManifest(state)
	if err != nil {
		return err
	}
	p.createSkippedHalves(manifest.Depth)
	p.releaseState()
	p.manifest, p.published, p.unpublished = manifest, manifest, nil
	p.isPublicationPending = logentry.PrecedesPublication(manifest, index)
	p.recordManifestTime()
	p.memtables, p.lastVersion = []*session.Memtable{session.NewMemtable(index, nil)}, manifest.LastVersion
	p.backlog, p.checkpoint = newPartitionBacklog(p.manager.ctx), manifest
	p.requestWarming(index)
	p.openPublishedTree()
	return nil
}

func (p *partition) releaseState() {
	if p.cancelOpen != nil {
		p.cancelOpen()
		p.cancelOpen = nil
	}
	p.cacheFills.cancelTasks()
	if p.warming.cancelStep != nil {
		p.warming.cancelStep()
	}
	p.replaceTree(nil)
	p.addBufferedBytes(-p.bufferedBytes, -p.releaseBacklog())
	p.lastReleased, p.manifestEntries = nil, nil
}

// Close implements replication.StateMachine.
func (p *partition) Close() {
	p.releaseState()
	p.manager.removePartition(p)
	p.refuseQueue(p.manager.newNotLeaderError(p.group.ID()))
}

// IsReady implements replication.StateMachine.
func (p *partition) IsReady() bool { return p.tree != nil && !p.lacksIndex() && p.mayServe() }

// IsLoading implements replication.LoadingStateMachine.
func (p *partition) IsLoading() bool { return p.tree != nil && p.lacksIndex() && p.mayServe() }

func (p *partition) lacksIndex() bool {
	return p.tree.IsDownloading() || p.backlog.findDamagedTable() != nil
}

// SetLeading implements replication.StateMachine.
func (p *partition) SetLeading(isLeading bool) {
	p.manager.leaderships.SetLeading(p.group.ID(), p.manifest.LastHash, isLeading)
	if isLeading {
		p.writer, p.flusher = newWriter(p), newFlusher(p)
		p.startHistoryAfterRecovery()
		return
	}
	p.writer.abandonProposals()
	p.flusher.stop()
	p.writer, p.flusher, p.lastStoreError = nil, nil, ""
	p.wakeAllWatches()
}

// Process implements replication.StateMachine.
func (p *partition) Process() {
	if p.flusher != nil {
		p.flusher.advance()
	}
	if p.writer == nil && !p.group.IsBlocked() {
		p.wakeAllWatches() // A blocked leader accepts watches, and loses its leadership without SetLeading.
	}
	p.advanceLineage()
	p.processWrites()
}

// Apply implements replication.StateMachine.
func (p *partition) Apply(index uint64, data []byte) error {
	kind, err := logentry.DecodeKind(data)
	if err != nil {
		return fmt.Errorf("apply index %d: %w", index, err)
	}
	body := data[logentry.HeaderSize:]
	switch kind {
	case logentry.Writes:
		err = p.applyWrites(index, data)
	case logentry.Fragment:
		p.applyFragment(index, data)
	case logentry.Seal:
		sealed := p.getActiveMemtable()
		sealed.SealIndex = index
		sealed.SealedAt = p.manager.host.Now()
		if sealed.Size == 0 { // Only a recovery seals an empty memtable.
			sealed.FirstWriteAt = sealed.SealedAt
		}
		p.memtables = append(p.memtables, session.NewMemtable(index, sealed))
		p.startEarlyCacheFill(sealed)
	case logentry.Edit:
		err = p.applyEdit(index, body)
	case logentry.Published:
		manifestIndex, _ := binary.Uvarint(body)
		p.applyPublished(manifestIndex)
	case logentry.Split:
		err = p.applySplit(index, body)
	case logentry.Recovery:
		err = p.applyRecovery(index, body)
	default:
		err = fmt.Errorf("unknown entry kind %d", kind)
	}
	if err != nil {
		return fmt.Errorf("apply index %d: %w", index, err)
	}
	if kind == logentry.Edit || kind == logentry.Published || kind == logentry.Split || kind == logentry.Recovery {
		p.recordManifestEntry(index, data)
	}
	return nil
}

func (p *partition) applyWrites(index uint64, data []byte) error {
	active := p.getActiveMemtable()
	previousSize := active.Size
	if previousSize == 0 {
		active.FirstWriteAt = p.manager.host.Now()
	}
	active.Size += session.EntryOverhead + int64(len(data))
	reader := logentry.NewRecordReader(data)
	for batch := &p.manager.appliedRecords; batch.ReadRecords(&reader); {
		active.Size += active.AddRecords(index, batch)
		records := batch.GetRecords()
		p.commitCount += uint64(len(records))
		for offset := 0; offset < len(records) && len(p.watches) > 0; offset++ {
			p.wakeWatches(string(records[offset].SessionID))
		}
	}
	p.lastVersion = max(p.lastVersion, active.LastVersion)
	p.writtenBytes += uint64(len(data))
	p.addBufferedBytes(active.Size-previousSize, 0)
	if p.writer != nil {
		p.writer.completeProposal(index, active.Size-previousSize)
	}
	return reader.Err
}

func (p *partition) setManifest(manifest *format.Manifest) {
	p.manifest, p.unpublished = manifest, append(p.unpublished, manifest)
	p.recordManifestTime()
}

// applyEdit skips an edit that the checkpoint's manifest already contains.
func (p *partition) applyEdit(index uint64, body []byte) error {
	if index <= p.manifest.LogIndex {
		return nil
	}
	edit := &formatpb.Edit{}
	if err := edit.UnmarshalVT(body); err != nil {
		return err
	}
	manifest, rejection := format.ApplyEdit(p.manifest, edit, index)
	if rejection == nil {
		p.setManifest(manifest)
	}
	if p.flusher != nil {
		p.flusher.handleAppliedEdit(index, rejection)
	}
	return nil
}

func (p *partition) applyPublished(manifestIndex uint64) {
	p.isPublicationPending = p.isPublicationPending && manifestIndex < p.published.LogIndex
	for len(p.unpublished) > 0 && p.unpublished[0].LogIndex <= manifestIndex {
		p.published = p.unpublished[0]
		p.unpublished = slices.Delete(p.unpublished, 0, 1)
	}
	p.openPublishedTree()
}

// applySplit keeps the half that contains the group ID. The right half's group starts as a copy of
// this log, so it replays the same entries and takes the other half here. Both skip the other's
// sessions in the memtables from before the split.
func (p *partition) applySplit(index uint64, body []byte) error {
	if index <= p.manifest.LogIndex {
		return nil
	}
	membership := &rpb.Membership{}
	if err := membership.UnmarshalVT(body); err != nil {
		return err
	}
	left, right := format.SplitManifest(p.manifest, index)
	if p.group.ID() >= right.FirstHash {
		p.setManifest(right)
		return nil
	}
	// The checkpoint can lag by the whole buffer, which a full disk could not hold twice.
	unpublished := p.memtables[slices.IndexFunc(p.memtables, func(table *session.Memtable) bool {
		return !p.isPublished(table)
	})]
	if err := p.group.PrepareSplit(unpublished.StartIndex, index); err != nil {
		return err
	}
	p.setManifest(left)
	p.group.Split(right.FirstHash, index, membership.Members, unpublished.StartIndex, format.EncodeManifest(p.published))
	if child := p.manager.findPartition(right.FirstHash); child != nil && child.lineage.lastNumber == 0 {
		child.inheritLineage(p)
	}
	p.group.BroadcastCommitIndex()
	if p.flusher != nil {
		p.logger.Info("split the partition", "right_half", fmt.Sprintf("%016x", right.FirstHash))
		p.manager.leaderships.SetLeading(p.group.ID(), left.LastHash, true)
		p.flusher.stop()
		p.flusher = newFlusher(p)
		p.wakeAllWatches()
	}
	return nil
}

// createSkippedHalves creates the right halves of the splits between the applied manifest and depth.
func (p *partition) createSkippedHalves(depth uint32) {
	for manifest := p.manifest; manifest != nil && manifest.Depth < depth; {
		left, right := format.SplitManifest(manifest, manifest.LogIndex)
		manifest = right
		if p.group.ID() < right.FirstHash {
			p.group.SplitEmpty(right.FirstHash, left.LogIndex+1)
			manifest = left
		}
	}
}

func (p *partition) recordStoreResult(operation string, err error) {
	if err == nil {
		p.lastStoreError = ""
		return
	}
	if p.lastStoreError == "" {
		p.logger.Warn("object store operation failed and will be retried", "operation", operation, "error", err)
	}
	p.lastStoreError = operation + ": " + compaction.FormatReportedError(err)
}

// getHead returns the committed head of a session, whose key is key. A missing session has the zero
// Head, and a deleted one may have a tombstone. The error can be a *tree.PageMissError.
func (p *partition) getHead(sessionID string, key session.Key, pages tree.Pages) (format.Head, error) {
	for _, table := range slices.Backward(p.memtables) {
		if head, isFound := table.FindHead(key); isFound {
			return head, nil
		}
	}
	flushed := p.getCachedTree(pages)
	if head, isFound, err := p.backlog.index.GetHead(flushed, sessionID); isFound || err != nil {
		return head, err
	}
	if p.lastReleased != nil {
		if head, isFound := p.lastReleased.FindHead(key); isFound {
			return head, nil
		}
	}
	head, _, err := flushed.GetHead(sessionID)
	return head, err
}

// getSessionBytes returns the size of a session's unflushed payloads.
func (p *partition) getSessionBytes(write session.Request) int64 {
	size := p.backlog.sessionBytes[uint64(write.SessionHash)]
	for _, table := range p.memtables {
		size += table.GetPayloadBytes(write.Key)
	}
	return size
}

func (p *partition) isPublished(table *session.Memtable) bool {
	return table.SealIndex != 0 && table.SealIndex <= p.published.FlushedIndex
}
