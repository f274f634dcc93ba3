package tree

import "time"

// SetEraseInterval bounds the time for which an unused local file remains, provided that RemoveUnused
// is called once per GetUnopenedFileLifetime.
func (s *Store) SetEraseInterval(interval time.Duration) { s.eraseInterval.Store(int64(interval)) }

// GetUnopenedFileLifetime returns how long a file that no Tree has opened waits for its manifest.
func (s *Store) GetUnopenedFileLifetime() time.Duration {
	if interval := time.Duration(s.eraseInterval.Load()); interval > 0 {
		return min(maxUnopenedFileLifetime, interval/2)
	}
	return maxUnopenedFileLifetime
}

// IsEmpty reports whether the node has no index file.
func (s *Store) IsEmpty() bool {
	names, err := s.options.FS.List(indexDirectory)
	return err == nil && len(names) == 0
}
