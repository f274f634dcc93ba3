package flush

// flushSuspensionCause is reported like an error of the store.
const flushSuspensionCause = "flushes wait until all partitions have confirmed that the bucket is current"

// isSuspended is false during SuspendWrites, by which recover --from-bucket accepts the bucket as it is.
func (t *flushTerm) isSuspended() bool {
	return t.service.isSuspended.Load() && !t.node.AreWritesSuspended(t.host.Now())
}

// describeSuspension returns "" unless the suspension has made a flush late.
func (l *leaderLineage) describeSuspension() string {
	if l.isSuspended() && l.state.HasLateWrite() {
		return flushSuspensionCause
	}
	return ""
}

// SetSuspended stops or resumes the uploads, edits and deletions of all replicas. The caller wakes their groups.
func (s *Service) SetSuspended(isSuspended bool) {
	if wasSuspended := s.isSuspended.Swap(isSuspended); isSuspended && !wasSuspended {
		s.node.Logger.Warn(flushSuspensionCause)
	}
}
