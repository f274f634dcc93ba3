package partition

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/api/backend"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	copyFormatVersion = 1
	// The copies of leaderLog stay in the entry cache, like a leader's entries. Those of followerLog do not.
	leaderLog, followerLog = 0, 1
	// A copy that no entry has resolved after minSweepAge is compared with its session's head.
	minSweepAge   = 2 * time.Second
	maxSweepCount = 2000
	// After orphanAge such a copy is dropped.
	orphanAge = time.Minute
)

// copyLocation is the position of a payload in a side log.
type copyLocation struct {
	// address is the entry's index times SideLogCount, plus the log's number.
	address                    uint64
	payloadOffset, payloadSize uint32
}

func splitAddress(address uint64) (logNumber, index uint64) {
	return address % logstore.SideLogCount, address / logstore.SideLogCount
}

// indexRange has inclusive bounds, and is empty if low is 0.
type indexRange struct{ low, high uint64 }

func (r *indexRange) addIndex(index uint64) {
	if r.low == 0 || index < r.low {
		r.low = index
	}
	r.high = max(r.high, index)
}

// fastCopy is a decoded copy whose fields point into data.
type fastCopy struct {
	rpb.FastCopy
	data     []byte
	address  uint64
	storedAt time.Duration
	// next is another unresolved copy of the same session.
	next *fastCopy
}

func decodeCopy(data []byte) (*fastCopy, error) {
	c := &fastCopy{data: data}
	if err := c.UnmarshalVTUnsafe(data); err != nil {
		return nil, fmt.Errorf("decode a copy: %w", err)
	}
	if c.FormatVersion != copyFormatVersion {
		return nil, fmt.Errorf("copy has format version %d, expected %d", c.FormatVersion, copyFormatVersion)
	}
	return c, nil
}

type copySlot struct {
	dedupKey   [16]byte
	isResolved bool
}

type copyLog struct {
	*logstore.Group
	// slots describes the entries from firstIndex on.
	slots      []copySlot
	firstIndex uint64
}

// copyStore holds the commits that clients have sent to this node as one of three replicas. A copy is
// unresolved until an applied record of its session reaches its version, and stays until no memtable refers to it.
type copyStore struct {
	manager    *Manager
	logs       [logstore.SideLogCount]copyLog
	locations  map[[16]byte]copyLocation
	unresolved map[sessionKey]*fastCopy

	ordered, fallbacks, refusals, grants, revocations, collected, fetched prometheus.Counter
}

func openCopyStore(m *Manager) *copyStore {
	events := promauto.With(m.options.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "qcommit_fast_path_events_total", Help: "Events of the experimental two-hop path.",
	}, []string{"event"})
	s := &copyStore{
		manager: m, locations: map[[16]byte]copyLocation{}, unresolved: map[sessionKey]*fastCopy{},
		ordered: events.WithLabelValues("ordered"), fallbacks: events.WithLabelValues("fallback"),
		refusals: events.WithLabelValues("refusal"), grants: events.WithLabelValues("grant"),
		revocations: events.WithLabelValues("revocation"), collected: events.WithLabelValues("collected"),
		fetched: events.WithLabelValues("fetched"),
	}
	for number := range s.logs {
		if err := s.loadLog(number); err != nil {
			m.host.Fail(err)
		}
	}
	return s
}

func (s *copyStore) loadLog(number int) error {
	log := &s.logs[number]
	log.Group = s.manager.options.Log.OpenSideLog(number)
	log.firstIndex, _ = log.FirstIndex()
	lastIndex, _ := log.LastIndex()
	entries, err := log.ReadEntries(log.firstIndex, lastIndex+1)
	for _, data := range entries {
		c, err := decodeCopy(data)
		if err != nil {
			return err
		}
		s.indexCopy(c, number)
	}
	return err
}

func (s *copyStore) indexCopy(c *fastCopy, logNumber int) (index uint64) {
	log, key := &s.logs[logNumber], getSessionKey(c.SessionId)
	index = log.firstIndex + uint64(len(log.slots))
	log.slots = append(log.slots, copySlot{dedupKey: [16]byte(c.DedupKey)})
	c.address, c.storedAt = index*logstore.SideLogCount+uint64(logNumber), s.manager.host.Now()
	c.next, s.unresolved[key] = s.unresolved[key], c
	s.locations[[16]byte(c.DedupKey)] = copyLocation{c.address, uint32(len(c.data) - len(c.Payload)), uint32(len(c.Payload))}
	return index
}

// addCopy appends c to the WAL, unless the node has it.
func (s *copyStore) addCopy(c *fastCopy, logNumber int) {
	if _, isStored := s.locations[[16]byte(c.DedupKey)]; isStored {
		return
	}
	index, term := s.indexCopy(c, logNumber), uint64(1)
	s.logs[logNumber].Append(nil, []*raftpb.Entry{{Index: &index, Term: &term, Data: c.data}})
}

// resolveCopies ends the recovery of a session's copies up to version.
func (s *copyStore) resolveCopies(key sessionKey, version uint64) {
	first := s.unresolved[key]
	if first == nil {
		return
	}
	for link := &first; *link != nil; {
		c := *link
		if c.Version > version {
			link = &c.next
			continue
		}
		number, index := splitAddress(c.address)
		s.logs[number].slots[index-s.logs[number].firstIndex].isResolved = true
		*link = c.next
	}
	if first == nil {
		delete(s.unresolved, key)
	} else {
		s.unresolved[key] = first
	}
}

// resolveRecords finds the payloads of the applied records of batch, and returns their size.
func (s *copyStore) resolveRecords(batch *recordBatch, table *memtable) (size int64) {
	for offset := range batch.count {
		r := &batch.records[offset]
		s.resolveCopies(batch.keys[offset], r.head.Version)
		if r.flags&isReference == 0 {
			continue
		}
		r.location = s.locations[r.dedupKey]
		if r.location.address == 0 {
			s.manager.host.Fail(fmt.Errorf("version %d of session %q refers to a missing copy", r.head.Version, r.sessionID))
		}
		number, index := splitAddress(r.location.address)
		table.copyRanges[number].addIndex(index)
		size += int64(r.location.payloadSize)
	}
	return size
}

// maintain resolves the copies that arrived after their entry or were loaded at the start, and discards unused ones.
func (s *copyStore) maintain() {
	m, visitedCount := s.manager, 0
	for key, c := range s.unresolved {
		if visitedCount++; visitedCount > maxSweepCount {
			break
		}
		age := m.host.Now() - max(c.storedAt, m.startedAt)
		if age < minSweepAge && c.storedAt != 0 {
			continue
		}
		p := m.findPartition(backend.HashSessionID(c.SessionId))
		if age > orphanAge && (p == nil || p.group.Leader() != nil) {
			s.resolveCopies(key, math.MaxUint64)
		} else if p != nil && p.tree != nil && !p.tree.IsDownloading() {
			if head, err := p.readHead(c.SessionId, key); err == nil {
				s.resolveCopies(key, head.Version)
			}
		}
	}
	for number := range s.logs {
		s.truncateLog(number)
	}
}

// readHead is getHead, but reads the disk on the event loop after a page miss.
func (p *partition) readHead(sessionID string, key sessionKey) (format.Head, error) {
	head, err := p.getHead(sessionID, key, nil)
	if _, isMiss := errors.AsType[*tree.PageMissError](err); isMiss {
		head, _, err = p.tree.GetHead(sessionID)
	}
	return head, err
}

func (s *copyStore) truncateLog(number int) {
	log := &s.logs[number]
	endIndex := log.firstIndex + uint64(len(log.slots))
	log.SetApplied(endIndex-1, number == leaderLog)
	endIndex = min(endIndex, log.firstIndex+uint64(max(256, len(log.slots)/128))) // This bounds one iteration.
	for _, p := range s.manager.partitions {
		for _, table := range p.memtables {
			if low := table.copyRanges[number].low; low != 0 {
				endIndex = min(endIndex, low)
			}
		}
	}
	startIndex := log.firstIndex
	for ; log.firstIndex < endIndex && log.slots[0].isResolved; log.firstIndex++ {
		delete(s.locations, log.slots[0].dedupKey)
		log.slots = log.slots[1:]
	}
	if log.firstIndex > startIndex {
		metadata := &raftpb.SnapshotMetadata{Index: new(log.firstIndex - 1), Term: new(uint64(1))}
		log.Checkpoint(&raftpb.Snapshot{Metadata: metadata})
	}
}

// locatePayload returns the log and the index of the entry that holds the payload of r.
func (v *sessionView) locatePayload(r *indexedRecord) (*logstore.Group, uint64) {
	if r.flags&isReference == 0 {
		return v.log, r.entryIndex
	}
	number, index := splitAddress(r.entryIndex)
	return v.copies.logs[number].Group, index
}

// readCopies loads the ranges of the side logs to which the memtable refers.
func (s *runSource) readCopies(store *copyStore) error {
	for number, indexes := range s.table.copyRanges {
		for low := indexes.low; low != 0 && low <= indexes.high; low += entryBatchLength {
			batch, err := store.logs[number].ReadEntries(low, min(low+entryBatchLength, indexes.high+1))
			if err != nil {
				return err
			}
			s.copies[number] = append(s.copies[number], batch...)
		}
	}
	return nil
}
