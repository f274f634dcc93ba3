package logstore

// AppendTentative writes 2-hop commits. Replay skips the record, and it does not retain its segment.
func (s *Store) AppendTentative(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stageRecordLocked(label{kind: kindTentative}, data)
	s.appendStagedLocked()
}
