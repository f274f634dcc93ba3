package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// shutdownFrameDelay lets the network send a node's last frames before its process exits.
const shutdownFrameDelay = 100 * time.Millisecond

// PositionFile is memory that outlives the process and that a rollback of the disk leaves unchanged. It is
// never synced, so it must be empty after a reboot.
type PositionFile interface {
	io.ReaderAt
	io.WriterAt
}

// positionRecord is the content of a PositionFile, little-endian.
type positionRecord struct {
	// bootID and sequence cover everything that the node has acknowledged.
	bootID, sequence uint64
	// nextBootID is 0, or a later boot that has acknowledged nothing.
	nextBootID uint64
	// baseBootID is 0, or the boot since whose end the disk has lost nothing.
	baseBootID                                         uint64
	isComplete, suspectsRollback, hasAnnouncedShutdown bool
}

const positionRecordSize = 35

func (r positionRecord) encode(data *[positionRecordSize]byte) {
	for index, value := range [...]uint64{r.bootID, r.sequence, r.nextBootID, r.baseBootID} {
		binary.LittleEndian.PutUint64(data[8*index:], value)
	}
	for index, isSet := range [...]bool{r.isComplete, r.suspectsRollback, r.hasAnnouncedShutdown} {
		data[32+index] = 0
		if isSet {
			data[32+index] = 1
		}
	}
}

func decodePositionRecord(data *[positionRecordSize]byte) positionRecord {
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(data[8*index:]) }
	return positionRecord{
		getField(0), getField(1), getField(2), getField(3), data[32] == 1, data[33] == 1, data[34] == 1,
	}
}

// DiskProof decides whether the disk holds every entry and vote that this node has acknowledged. The disk cannot
// show that itself: a snapshot is a valid state, and damage to the last batch looks like a torn write.
// Each of these is a proof:
//
//   - The node has created its identity in this boot.
//   - The PositionFile is from the disk's previous boot, and the disk contains its position and was complete then.
//   - The bucket or a peer has a shutdown record of the disk's previous boot, or of one that the PositionFile links
//     to it, and this boot has written its witness record, which keeps a snapshot of that shutdown from the same proof.
//   - Every replica has caught up with the reports of its rejoin check.
type DiskProof struct {
	// OpenFile returns the PositionFile of a node. It is nil, or returns nil, on a machine that has none.
	OpenFile func(nodeID uint64) PositionFile

	// hadIdentity is true if the disk had a node ID before this boot.
	hadIdentity bool
	// previousBootID is the disk's last boot before this one.
	previousBootID uint64

	file       PositionFile
	baseBootID atomic.Uint64
	isComplete atomic.Bool
	// hasCaughtUp is true once every replica has passed its rejoin check and caught up.
	hasCaughtUp atomic.Bool
	// hasShutdownRecord is true once a record of the end of baseBootID or previousBootID was found.
	hasShutdownRecord atomic.Bool
	// The remaining fields belong to the event loop while that runs.
	suspectsRollback bool
	// hasAnnouncedShutdown is true from announceShutdown until a later boot has written its witness record.
	hasAnnouncedShutdown bool
	// unsyncedBootCount is the sum of peer.unsyncedBootCount.
	unsyncedBootCount int
	// isSuspended withholds the proof from the next boot, from a report that precedes these records until their sync.
	isSuspended bool
	written     positionRecord
	buffer      [positionRecordSize]byte
}

func (p *DiskProof) openFile(nodeID uint64) {
	if p.OpenFile != nil && p.file == nil && nodeID != 0 {
		p.file = p.OpenFile(nodeID)
	}
}

// StartBoot is logstore.Options.BeforeBoot. It names the next boot in the file first, so that a process that
// is killed during its start keeps the proof.
func (p *DiskProof) StartBoot(log *logstore.Store, nextBootID uint64) error {
	nodeID, _, err := ReadIdentity(log)
	if err != nil {
		return err
	}
	p.hadIdentity, p.previousBootID = nodeID != 0, log.BootID()
	p.baseBootID.Store(log.BootID())
	if p.openFile(nodeID); p.file == nil {
		return nil
	}
	_, err = p.file.ReadAt(p.buffer[:], 0)
	switch record := decodePositionRecord(&p.buffer); {
	case errors.Is(err, io.EOF):
	case err != nil:
		return fmt.Errorf("read the position file: %w", err)
	case !log.ContainsPosition(record.bootID, record.sequence):
		p.recordRollback()
	case log.BootID() == record.bootID || log.BootID() == record.nextBootID:
		p.suspectsRollback, p.hasAnnouncedShutdown = record.suspectsRollback, record.hasAnnouncedShutdown
		p.baseBootID.Store(record.baseBootID)
		p.isComplete.Store(record.isComplete)
	}
	return p.recordPosition(log.BootID(), log.SyncedSequence(), nextBootID)
}

// recordRollback follows evidence that the disk has lost synced writes. Only catching up restores the proof.
func (p *DiskProof) recordRollback() {
	p.suspectsRollback = true
	p.discardProof()
}

func (p *DiskProof) discardProof() {
	p.baseBootID.Store(0)
	p.isComplete.Store(false)
}

// followsShutdown reports whether the disk has lost nothing since a recorded shutdown, if no later boot existed.
func (p *DiskProof) followsShutdown() bool {
	return p.hasShutdownRecord.Load() && p.baseBootID.Load() != 0
}

// recordPosition must precede every acknowledgment of the records up to sequence.
func (p *DiskProof) recordPosition(bootID, sequence, nextBootID uint64) error {
	record := positionRecord{
		bootID, sequence, nextBootID, p.baseBootID.Load(),
		p.isComplete.Load(), p.suspectsRollback, p.hasAnnouncedShutdown,
	}
	if p.isSuspended {
		record.baseBootID, record.isComplete = 0, false
	}
	if p.file == nil || record == p.written {
		return nil
	}
	p.written = record
	record.encode(&p.buffer)
	if _, err := p.file.WriteAt(p.buffer[:], 0); err != nil {
		return fmt.Errorf("write the position file: %w", err)
	}
	return nil
}

// getShutdownKey returns the key of the position at which the node last shut down with a complete disk. It is
// separate from the witness record, which a late PUT of an earlier position can replace.
func getShutdownKey(nodeID uint64) string { return getWitnessKey(nodeID) + ".shutdown" }

// RecordShutdown passes the proof on to the next boot, through the peers and the bucket. The peers also pass on a
// shutdown record that only lacks this boot's witness record. The event loop must have ended, and the log be closed.
func (h *Host) RecordShutdown(storeTimeout time.Duration) error {
	if h.diskProof.isSuspended {
		h.diskProof.discardProof()
	}
	isAnnounced := h.isDiskComplete() || h.diskProof.followsShutdown()
	if isAnnounced {
		h.diskProof.hasAnnouncedShutdown = true
		if err := h.recordCurrentPosition(); err != nil {
			return err
		}
		h.announceShutdown()
	}
	runtime := h.options.Runtime
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	written := sched.NewFuture[struct{}](runtime)
	runtime.Go(func() { written.Set(struct{}{}, h.writeFinalWitness(ctx)) })
	_, err := written.Wait(ctx, storeTimeout)
	if !isAnnounced {
		return err
	}
	if err != nil || !h.HasVerifiedWitness() || !h.isDiskComplete() {
		return errors.Join(err, sched.Sleep(ctx, runtime, shutdownFrameDelay))
	}
	// With a proof from the PositionFile, the next boot could acknowledge entries and leave the record valid.
	h.diskProof.isComplete.Store(false)
	h.diskProof.baseBootID.Store(h.options.Log.BootID())
	h.diskProof.hasAnnouncedShutdown = false
	return h.recordCurrentPosition()
}

func (h *Host) recordCurrentPosition() error {
	return h.diskProof.recordPosition(h.options.Log.BootID(), h.options.Log.SyncedSequence(), 0)
}

func (h *Host) writeShutdownRecord(ctx context.Context) error {
	if !h.isDiskComplete() {
		return nil
	}
	return h.options.Store.Put(ctx, getShutdownKey(h.nodeID), encodeWitness(h.getPosition()))
}

// readShutdownRecord must follow the comparison with the witness record, which reveals later boots.
func (h *Host) readShutdownRecord(ctx context.Context) error {
	if h.isDiskComplete() || h.diskProof.hasShutdownRecord.Load() {
		return nil
	}
	data, err := h.options.Store.Get(ctx, getShutdownKey(h.nodeID), 0, objstore.WholeObject)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	position, _ := decodeWitness(data) // A missing or damaged record proves nothing.
	h.noteShutdown(position)
	return nil
}

// noteShutdown takes the position of a shutdown record, or nil. Any task may call it.
func (h *Host) noteShutdown(position *rpb.Position) {
	bootIDs := []uint64{h.diskProof.baseBootID.Load(), h.diskProof.previousBootID}
	if position != nil && slices.Contains(bootIDs, position.BootId) &&
		h.options.Log.ContainsPosition(position.BootId, position.Sequence) {
		h.diskProof.hasShutdownRecord.Store(true)
	}
}

func (h *Host) isFirstBoot() bool { return !h.diskProof.hadIdentity }

func (h *Host) isDiskComplete() bool { return h.diskProof.isComplete.Load() }

// hasCurrentWitness reports whether the witness record can replace the report of a silent voter. That voter may have
// the record of an announced shutdown, which proves a snapshot of that shutdown until the bucket shows a later boot.
func (h *Host) hasCurrentWitness() bool {
	return h.HasVerifiedWitness() && !h.diskProof.hasAnnouncedShutdown
}

// tickDiskProof completes the proof from a shutdown record, or once what the replicas have regained is synced.
func (h *Host) tickDiskProof() {
	h.tickRollbackSuspicion()
	if h.witness.isWritten.Load() {
		h.diskProof.hasAnnouncedShutdown = false
	}
	if h.diskProof.followsShutdown() && h.witness.isWritten.Load() {
		h.diskProof.isComplete.Store(true)
	}
	if !h.diskProof.hasCaughtUp.Load() && !slices.ContainsFunc(h.sortedGroups, (*Group).mayLackEarlierState) {
		h.AfterSync(func() {
			h.diskProof.isComplete.Store(true)
			h.diskProof.hasCaughtUp.Store(true)
		})
	}
}

// mayLackEarlierState reports whether the replica may lack an entry that an earlier boot acknowledged, or has
// yet to apply a fork whose group may.
func (g *Group) mayLackEarlierState() bool {
	check := &g.rejoinCheck
	return check.NeedsReports() ||
		check.MayPredateBoot(g.appliedIndex+1) && g.coldStarts.appliedTerm <= check.AdoptedTerm()
}
