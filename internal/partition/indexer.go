package partition

import (
	"cmp"
	"sync"
)

const (
	// minDeferredEntrySize is the size from which a follower leaves an entry to its indexer.
	minDeferredEntrySize = 8 << 10
	// indexerBatchSize is the backlog that starts the indexer's task.
	indexerBatchSize = 256 << 10
)

// indexer adds a follower's entries to the active memtable on another task.
type indexer struct {
	// The event loop owns backlog and backlogSize.
	backlog     []deferredEntry
	backlogSize int
	isUsed      bool

	mutex     sync.Mutex // guards the fields below and the index of table
	table     *memtable
	batch     []deferredEntry
	records   recordBatch
	addedSize int64
	count     uint64
	err       error
}

type deferredEntry struct {
	index uint64
	data  []byte
}

func (i *indexer) indexBatchLocked() {
	for _, entry := range i.batch {
		reader := newRecordReader(entry.data)
		for i.records.readRecords(&reader) {
			i.addedSize += i.table.addRecords(entry.index, &i.records)
			i.count += uint64(i.records.count)
		}
		i.err = cmp.Or(i.err, reader.err)
	}
	clear(i.batch)
	i.batch = i.batch[:0]
}

// deferWrites returns true if the indexer takes the entry.
func (p *partition) deferWrites(index uint64, data []byte) bool {
	i := &p.indexer
	if p.writer != nil || !i.isUsed && len(data) < minDeferredEntrySize || p.getActiveMemtable().size == 0 {
		return false
	}
	i.isUsed = true
	i.backlog = append(i.backlog, deferredEntry{index, data})
	if i.backlogSize += len(data); i.backlogSize >= indexerBatchSize {
		p.submitBacklog()
		p.manager.startTask(func() {
			i.mutex.Lock()
			defer i.mutex.Unlock()
			i.indexBatchLocked()
		})
	}
	return true
}

// submitBacklog completes the indexer's batch, and makes the backlog the next one.
func (p *partition) submitBacklog() {
	i := &p.indexer
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.indexBatchLocked(); i.err != nil {
		p.manager.host.Fail(i.err)
	}
	i.table = p.getActiveMemtable()
	size := i.addedSize + int64(i.backlogSize+entryOverhead*len(i.backlog))
	i.table.size += size
	p.addBufferedBytes(size)
	p.commitCount += i.count
	p.writtenBytes += uint64(i.backlogSize)
	p.lastVersion = max(p.lastVersion, i.table.lastVersion)
	i.batch, i.backlog = i.backlog, i.batch
	i.addedSize, i.count, i.backlogSize = 0, 0, 0
}

// finishIndexing returns the active memtable to the event loop.
func (p *partition) finishIndexing() {
	if p.indexer.isUsed {
		p.submitBacklog()
		p.submitBacklog()
		p.indexer.isUsed = false
	}
}
