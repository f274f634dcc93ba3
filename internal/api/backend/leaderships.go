package backend

import "sync"

// Leaderships holds the hash ranges that a node leads. The event loop writes it, and the server reads it.
type Leaderships struct {
	changes chan struct{}

	mutex      sync.Mutex // guards lastHashes, whose key is a partition's first hash
	lastHashes map[uint64]uint64
}

// NewLeaderships returns an empty set.
func NewLeaderships() *Leaderships {
	return &Leaderships{changes: make(chan struct{}, 1), lastHashes: map[uint64]uint64{}}
}

// SetLeading records whether the node leads the partition from firstHash to lastHash, inclusive. It does not block.
func (l *Leaderships) SetLeading(firstHash, lastHash uint64, isLeading bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isLeading {
		delete(l.lastHashes, firstHash)
		return
	}
	l.lastHashes[firstHash] = lastHash
	select {
	case l.changes <- struct{}{}:
	default:
	}
}

// IsLeading reports whether the node leads the partition that contains hash.
func (l *Leaderships) IsLeading(hash uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for firstHash, lastHash := range l.lastHashes {
		if hash >= firstHash && hash <= lastHash {
			return true
		}
	}
	return false
}

// GetChanges returns a channel, for one receiver, that has a value after the node has gained a leadership.
func (l *Leaderships) GetChanges() <-chan struct{} { return l.changes }
